package check_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/record"
)

func TestTheTimelineDividesEachLatencyAmongThePhases(t *testing.T) {
	w := newWorld(t)
	for i, n := range w.nodes[1:] {
		for _, s := range n.Saves {
			n.Steps = append(n.Steps, record.Steps{At: s.At, Ref: s.Ref, Receiving: 50 * ms, Rebuilding: 20 * ms, Writing: 10 * ms, Pulled: i == 0})
		}
	}
	var uses []record.Use
	for tenth := range int32(400) { // stolen while a block spreads, and else idle
		use := record.Use{At: time.Duration(tenth) * 100 * ms}
		if tenth > 0 {
			use.Stolen, use.Idle = uses[tenth-1].Stolen, uses[tenth-1].Idle
		}
		if tenth%30 < 10 {
			use.Stolen += 100
		} else {
			use.Idle += 100
		}
		uses = append(uses, use)
	}
	w.record.Hosts = []record.Host{{Load: record.Load{Uses: uses}}}

	timeline := w.expect().Timeline
	want := []check.Phase{
		{Name: "on the producer's disk"}, {Name: "first word", Half: 0.32, Most: 0.62, Last: 0.62}, {Name: "enough shreds", Half: 0.37, Most: 0.67, Last: 0.67},
		{Name: "rebuilt", Half: 0.39, Most: 0.69, Last: 0.69}, {Name: "saved", Half: 0.4, Most: 0.7, Last: 0.7},
	}
	for i, phase := range want {
		if timeline.Phases[i] != phase {
			t.Errorf("got %v, want %v", timeline.Phases[i], phase)
		}
	}
	g := timeline.Most
	for name, pair := range map[string][2]float64{
		"latency": {float64(g.Latency), 0.4}, "unheard": {float64(g.Unheard), 0.32}, "receiving": {float64(g.Receiving), 0.05},
		"rebuilding": {float64(g.Rebuilding), 0.02}, "writing": {float64(g.Writing), 0.01}, "pulled": {g.Pulled, 1.0 / 7},
		"upload": {g.Upload, 4.0 / 7}, "sending": {float64(g.Sending), 0.04 / 7},
	} {
		if math.Abs(pair[0]-pair[1]) > 1e-9 {
			t.Errorf("%s is %v, want %v", name, pair[0], pair[1])
		}
	}
	if g.Machine.Stolen < 0.95 {
		t.Errorf("the machine's time is not that of the blocks' spreading: %+v", g.Machine)
	}
}

func TestLatenciesAreGroupedByWhatTheHostsTook(t *testing.T) {
	w := newWorld(t)
	for _, n := range w.nodes[1:] {
		for _, s := range n.Saves {
			n.Steps = append(n.Steps, record.Steps{At: s.At, Ref: s.Ref})
		}
	}
	w.record.Machines = 4
	for index, stolen := range []int32{9, 30, 2, 100} {
		host := record.Host{Index: index}
		for tenth := range int32(400) {
			host.Load.Uses = append(host.Load.Uses, record.Use{At: time.Duration(tenth) * 100 * ms, Stolen: tenth * stolen, Idle: tenth * (100 - stolen)})
		}
		w.record.Hosts = append(w.record.Hosts, host)
	}

	// Node i is on machine i%4, and has each block after i tenths of a second.
	want := []check.Band{{From: 0, Machines: 2, P50: 0.4, P95: 0.6}, {From: 0.3, Machines: 2, P50: 0.3, P95: 0.7}}
	if got := w.expect().Timeline.ByStolen; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

package push

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/classic"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

func TestNodesLearnTheirUplinksWhateverTheyAreTold(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if mistaken := learnUplinks(t); len(mistaken) > 1 {
		t.Error(mistaken)
	}
}

func TestEveryNodeThatIsToldTenTimesItsUplinkLearnsIt(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "takes its uplink for")
	t.Parallel()
	for seed := 1; seed <= 16; seed++ {
		if mistaken := learnUplinks(t, fmt.Sprint("seed=", seed)); len(mistaken) > 0 {
			t.Fatal(mistaken)
		}
	}
}

// learnUplinks tells 120 nodes no uplink, a wrong one or the right one, and slows some. It fails the test for a wrong estimate,
// but returns those of the nodes that were told ten times theirs.
func learnUplinks(t *testing.T, overrides ...string) (mistaken []string) {
	trial := trial(t, 120, false, append(overrides, "duration=24s")...)
	p := trial.Plan
	want := make([]float64, len(p.Nodes))
	slowed := plan.Fault{Kind: scenario.Degrade, At: 5 * time.Second, Link: link.Conditions{UpMbit: 10}}
	for i := range p.Nodes {
		n := &p.Nodes[i]
		up, told := p.Classes[n.Class].UpMbit, []float64{0, 10, 0.25, 1}[n.Key[0]%4]
		n.UpMbit, n.DownMbit, want[i] = up*told, p.Classes[n.Class].DownMbit*told, up
		switch {
		case told == 0.25:
			want[i] = n.UpMbit // a configured rate is a cap
		case told == 1 && up >= 250 && !n.Producer:
			want[i], slowed.Nodes = 10, append(slowed.Nodes, i)
		}
	}
	p.Faults = append(p.Faults, slowed)
	trial.Options.Inspect = func(n *sim.Node) {
		up, _ := n.Core().Uplink.Rates()
		if got, want := up*8/1e6, want[n.Index()]; got < want*0.6 || got > want*1.25 {
			told := p.Nodes[n.Index()].UpMbit
			mistake := fmt.Sprintf("node %d, told %v, takes its uplink for %.0f Mbit/s, not %v", n.Index(), told, got, want)
			if told > p.Classes[p.Nodes[n.Index()].Class].UpMbit {
				mistaken = append(mistaken, mistake)
			} else {
				t.Error(mistake)
			}
		}
	}
	if runClean(t, trial); len(slowed.Nodes) == 0 {
		t.Error("no uplink was slowed")
	}
	return mistaken
}

func TestClassicDeliversEveryBlockWithWholeCopies(t *testing.T) {
	t.Parallel()
	trial := trial(t, 40, false, "blocks.size=100000", "duration=9s", "drain=10s")
	trial.Options.Strategy = classic.New
	o := run(t, trial)
	if broken := o.Breaking(3); len(broken) > 0 || o.Missed > 0 || o.Upload.Mean < 3 {
		t.Fatalf("%d missed for %.2f block sizes of upload, and the violations %+v", o.Missed, o.Upload.Mean, broken)
	}
}

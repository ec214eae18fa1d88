package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/clock"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/run"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

var (
	fullCrashes = flag.Bool("crashes", false, "run TestCrashes at full size: 200 kills and a 60 s freeze, in three minutes")
	crashSeed   = flag.Uint64("crash-seed", 1, "the seed of TestCrashes")
)

// ordeal is the size of TestCrashes.
type ordeal struct {
	nodes, producers, largestBlock, kills int
	duration, freeze                      time.Duration
}

// TestCrashes kills producers, relays and a consuming application at random moments under load, and
// freezes another node. The logs of the killed application, and of the frozen node's, must end with
// each confirmed block exactly once and in order.
func TestCrashes(t *testing.T) {
	t.Parallel()
	o := ordeal{nodes: 6, producers: 2, largestBlock: 30_000, kills: 6, duration: 6 * time.Second, freeze: 3 * time.Second}
	if *fullCrashes {
		o = ordeal{nodes: 16, producers: 4, largestBlock: 1_500_000, kills: 200, duration: 150 * time.Second, freeze: time.Minute}
	}
	// If processes start slowly, the outages overlap, and so few nodes are up that nothing can be confirmed.
	untilARoundHas(t, "enough load, and a block confirmed in its freeze", o.run)
}

// run checks one round, and reports whether it confirmed enough blocks to prove anything.
func (o ordeal) run(t *testing.T) (evidence bool) {
	s, err := scenario.Parse("crashes", fmt.Appendf(nil, `
		seed = %d
		nodes = %d
		warmup = "1s"
		duration = "%v"
		drain = "10s"
		blocks = {size = [1, %d], interval = "200ms", producers = %d}
		votes = {rate = 50, voters = 0.5}
		%s`, *crashSeed, o.nodes, o.duration, o.largestBlock, o.producers, quickLinks))
	if err != nil {
		t.Fatal(err)
	}
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	watched, frozen, appKills := o.draw(p)

	lab, err := run.Open(p, run.Options{Scenario: s, Scratch: shortTempDir(t)})
	if err != nil {
		t.Fatal(err)
	}
	defer lab.Close()
	var whole *record.Record
	running, finished := context.WithCancel(t.Context())
	go func() { whole, err = lab.Run(t.Context()); finished() }()

	logs := map[int]string{watched: filepath.Join(t.TempDir(), "log"), frozen: filepath.Join(t.TempDir(), "log")}
	startApp := func(node int) *program {
		app := newProgram(t, consumeCommand, lab.Folder(node), logs[node])
		if _, err := app.StdinPipe(); err != nil {
			t.Fatal(err)
		}
		return app.start(t)
	}
	patient, victim := startApp(frozen), startApp(watched)
	for _, at := range appKills {
		for lab.Now() < at && clock.Sleep(running, min(at-lab.Now(), 100*time.Millisecond)) {
		}
		victim.kill(t)
		victim = startApp(watched)
	}
	<-running.Done()
	victim.kill(t)
	patient.kill(t)
	if err != nil {
		t.Fatal(err)
	}

	result, err := check.Run(p, whole)
	if err := errors.Join(err, whole.Write(t.ArtifactDir())); err != nil {
		t.Fatal(err)
	}
	for _, v := range result.Violations {
		t.Errorf("seed %d broke promise %d: %s", *crashSeed, v.Promise, v.Detail)
	}
	if kills := len(appKills) + steps(whole, plan.Kill); kills != o.kills || steps(whole, plan.Resume) != 1 {
		t.Errorf("there were %d kills and %d freezes", kills, steps(whole, plan.Resume))
	}
	missed := o.checkFreeze(t, whole, frozen)
	for node, path := range logs {
		checkLog(t, fmt.Sprint("the application of node ", node), path, whole)
	}
	t.Logf("%d kills, %d of them of the application; %+v", o.kills, len(appKills), result.Publishes)
	return missed > 0 && result.Publishes.Confirmed >= len(p.Slots)/5
}

// draw adds the kills of nodes to the plan. In turn they hit a producer, the application, a relay and
// the application's node. Every other kill of a producer comes in the 50 ms after one of its slots.
func (o ordeal) draw(p *plan.Plan) (watched, frozen int, appKills []time.Duration) {
	r := rand.New(plan.Source(p.Seed, "crashes"))
	producers := p.Select(func(n *plan.Node) bool { return n.Producer })
	relays := p.Select(func(n *plan.Node) bool { return !n.Producer })
	watched, frozen, relays = relays[0], relays[1], relays[2:]
	between := func(from, to time.Duration) time.Duration { return from + time.Duration(r.Int64N(int64(to-from))) }
	p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Pause, Nodes: []int{frozen}, At: between(0, o.duration-o.freeze), For: o.freeze})

	turn := o.duration / time.Duration(o.kills) // one kill falls in each, and its node is back within two more
	for i := range o.kills {
		begins := time.Duration(i) * turn
		at, node := between(begins, begins+turn), watched
		switch i % 4 {
		case 0:
			node = producers[r.IntN(len(producers))]
			if slot := p.Slots[slices.IndexFunc(p.Slots, func(s plan.Slot) bool { return s.At >= begins })]; i%8 == 0 {
				at, node = between(slot.At, slot.At+50*time.Millisecond), slot.Producer
			}
		case 1:
			appKills = append(appKills, at)
			continue
		case 2:
			node = relays[r.IntN(len(relays))]
		}
		p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Kill, Nodes: []int{node}, At: at, For: between(1, 2*turn)})
	}
	return watched, frozen, appKills
}

func steps(r *record.Record, step plan.Step) (count int) {
	for _, n := range r.Nodes {
		for _, a := range n.History {
			if a.Do == step {
				count++
			}
		}
	}
	return count
}

// checkFreeze holds that the node stood still, and that the same process got ready again.
// It returns how many of the blocks that were published meanwhile have been confirmed.
func (o ordeal) checkFreeze(t *testing.T, whole *record.Record, frozen int) (missed int) {
	n := whole.Nodes[frozen]
	if len(n.History) != 2 || n.History[0].Do != plan.Pause || n.History[1].Do != plan.Resume {
		t.Fatalf("the frozen node's history is %+v", n.History)
	}
	from, to := n.History[0].At+o.freeze/3, n.History[1].At // the signal may take a while on a busy machine
	during := func(at time.Duration) bool { return from < at && at < to }
	for _, producer := range whole.Nodes {
		for _, p := range producer.Publishes {
			if p.Confirmed && during(p.At) {
				missed++
			}
		}
	}
	if slices.ContainsFunc(n.Saves, func(s record.Save) bool { return during(s.At) }) {
		t.Error("the frozen node went on saving")
	}
	last := n.Readiness[len(n.Readiness)-1]
	if t.Logf("frozen for %v, missing at least %d blocks", to-n.History[0].At, missed); !last.Ready {
		t.Error("the frozen node is not ready in the end")
	}
	return missed
}

// checkLog compares an application's log with what the publishing clients sent and were told.
func checkLog(t *testing.T, name, path string, whole *record.Record) {
	entries, _, err := readLog(path)
	if err != nil {
		t.Fatal(err)
	}
	sent, owed := map[larkcast.Hash]bool{}, map[larkcast.BlockID]bool{}
	for _, n := range whole.Nodes {
		for _, p := range n.Publishes {
			if sent[p.Sent] = true; p.Confirmed {
				owed[larkcast.BlockID{Producer: p.Answer.Producer, Seq: p.Answer.Seq, Hash: p.Sent}] = true
			}
		}
	}
	last := map[larkcast.Key]uint64{}
	for i, e := range entries {
		if i == 0 && e.Kind == larkcast.EventStart {
			continue
		}
		if b := e.Block; e.Kind != larkcast.EventBlock || b.Seq != last[b.Producer]+1 || !sent[b.Hash] {
			t.Fatalf("%s logged %s %+v after block %d", name, e.Kind, b, last[b.Producer])
		}
		last[e.Block.Producer] = e.Block.Seq
		delete(owed, e.Block)
	}
	if len(owed) > 0 {
		t.Errorf("%s lacks %d confirmed blocks", name, len(owed))
	}
}

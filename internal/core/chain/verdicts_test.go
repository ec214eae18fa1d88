package chain_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// judgeAfter gives a node a judge that answers each question once, after a delay. It returns the count of the questions.
func (n *node) judgeAfter(delay time.Duration, verdict func(*block.Header) judge.Verdict) (questions *int) {
	due, questions := map[block.Ref]time.Duration{}, new(0)
	n.Validate = func(h *block.Header) judge.Verdict {
		now, ref := n.world.clock.Now(), h.Ref()
		if _, asked := due[ref]; !asked {
			due[ref] = now + delay
			*questions++
		}
		if now < due[ref] {
			return judge.Pending
		}
		delete(due, ref)
		return verdict(h)
	}
	return questions
}

func always(verdict judge.Verdict) func(*block.Header) judge.Verdict {
	return func(*block.Header) judge.Verdict { return verdict }
}

// stays demands that a node is ready, or is not, throughout some time.
func (n *node) stays(ready bool, d time.Duration) {
	n.world.t.Helper()
	if began := n.world.clock.Now(); n.world.clock.RunUntil(d, func() bool { return n.Ready() != ready }) {
		n.world.t.Fatalf("after %v node %d has the status %+v", n.world.clock.Now()-began, n.index, n.Status())
	}
}

var judgeDelays = []time.Duration{0, 50 * time.Millisecond, 1500 * time.Millisecond}

func TestAGrowingRunOfRejectedBlocksHoldsUpNeitherARunningNodeNorAStart(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, delay := range judgeDelays {
		for _, remembers := range []bool{true, false} {
			t.Run(fmt.Sprint(delay, remembers), func(t *testing.T) {
				w := relayWorld(t)
				relay, n := w.nodes[1], w.nodes[5]
				judging := func() *int {
					if !remembers {
						n.RememberRejections(1)
					}
					return n.judgeAfter(delay, always(judge.Reject))
				}
				questions, last := judging(), relay.branch(nil, 1)[0]
				w.clock.Every(100*time.Millisecond, func() { last = relay.branch(last, 1)[0] })
				n.stays(true, 40*time.Second)
				if remembers && *questions > int(last.Seq)+10 {
					t.Errorf("the judge was asked %d times about %d blocks", *questions, last.Seq)
				}
				n.restart(nil)
				judging()
				began := w.clock.Now()
				rounds := map[bool]time.Duration{true: 10, false: 20}[remembers]
				w.until(8*time.Second+rounds*delay, "it is ready", n.Ready)
				t.Logf("ready after %v", w.clock.Now()-began)
				n.stays(true, 15*time.Second)
			})
		}
	}
}

func TestAStartWaitsForASlowJudgeToAcceptABlockAmongRejectedOnes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, delay := range judgeDelays {
		for _, before := range []int{0, 100, 200, 299} {
			w := relayWorld(t)
			n, all := w.nodes[5], w.nodes[1].branch(nil, 300)
			w.spread(all...)
			w.run(15 * time.Second)
			n.restart(memfs.New())
			n.judgeAfter(delay, rejectHeaders(slices.Concat(all[:before], all[before+1:])...))
			w.until(10*time.Second+15*delay, "it is ready", n.Ready)
			if !n.holds(all[:before+1]...) {
				t.Errorf("with a judge of %v that accepts block %d, it is ready with %v", delay, before+1, n.Store.Ranges(all[0].Producer))
			}
		}
	}
}

// deferredWorld has three active producers. The first few have each confirmed a block with the label "bad", while the last node was down.
func deferredWorld(t *testing.T, faulty int) (*world, *node) {
	w := newWorld(t, 6, 3)
	for _, p := range w.nodes[:3] {
		w.spread(p.publish(100))
	}
	w.nodes[5].kill()
	for _, p := range w.nodes[:faulty] {
		w.confirm(p.publishBad())
	}
	return w, w.nodes[5]
}

func TestAStartSparesOneKeysDeferredBlocksAndNothingElse(t *testing.T) {
	t.Parallel()
	for _, disk := range []*memfs.FS{nil, memfs.New()} {
		w, n := deferredWorld(t, 1)
		sound := w.nodes[1].publish(2 << 20)
		w.clock.Every(time.Second, func() {
			w.nodes[0].turn(func() { w.nodes[0].Publish(chain.Request{Label: "bad", Body: w.body(100)}, func(chain.Progress) {}) })
		})
		n.restart(disk)
		n.Validate = deferLabel("bad")
		w.until(10*time.Second, "it is ready", n.Ready)
		if s := n.Status(); !n.holds(sound) || n.Store.Head(w.nodes[0].key) != 1 || len(s.Declined) != 1 || s.Spared != nil {
			t.Errorf("it is ready with the status %+v", s)
		}
		n.stays(true, 20*time.Second)
	}
}

func TestAStartSparesNothingForAJudgeThatIsDownOrBehind(t *testing.T) {
	t.Parallel()
	for faulty, verdict := range map[int]judge.Verdict{1: judge.Pending, 2: judge.NotYet} {
		w, n := deferredWorld(t, faulty)
		n.restart(nil)
		n.Validate = always(verdict)
		n.stays(false, time.Minute)
		n.Validate = nil
		if w.ready(n); n.Store.Head(w.nodes[0].key) != 2 {
			t.Errorf("after the verdict %d it is ready without the block", verdict)
		}
	}
}

func TestAStartWaitsForAJudgeThatAcceptsOneBlockAfterAnother(t *testing.T) {
	t.Parallel()
	w, n := deferredWorld(t, 0)
	var last *block.Header
	for range 8 {
		last = w.nodes[0].publish(100)
	}
	n.restart(nil)
	height := uint64(1)
	w.clock.Every(4*time.Second, func() { height++ })
	n.Validate = func(h *block.Header) judge.Verdict {
		return map[bool]judge.Verdict{true: judge.NotYet}[h.Seq > height]
	}
	if w.until(time.Minute, "it is ready", n.Ready); !n.holds(last) {
		t.Errorf("it is ready at block %d of %d", n.Store.Head(last.Producer), last.Seq)
	}
}

func TestAKeyWhoseDeferredBlockAStartSparedIsNotSignedMeanwhile(t *testing.T) {
	t.Parallel()
	for _, forced := range []bool{false, true} {
		w, _ := deferredWorld(t, 1)
		n := w.nodes[0]
		n.restart(memfs.New())
		n.Validate = deferLabel("bad")
		w.ready(n)
		n.stays(true, 30*time.Second)
		if p := n.answer(w.body(100), 0); !errors.Is(p.Err, chain.ErrNotReady) {
			t.Fatalf("a publish gives %+v", p)
		}
		if forced {
			n.turn(n.ForceReady)
		} else {
			n.Validate = nil
		}
		w.run(time.Second)
		if p := n.submit(chain.Request{Body: w.body(100)}); p.Err != nil || p.Header.Seq != 3 {
			t.Errorf("afterwards it gives %+v", p)
		}
	}
}

func TestReplacedBlocksThatAllDeferHoldUpNoStart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 4)
	for _, n := range w.nodes {
		n.Validate = deferLabel("bad")
	}
	for _, p := range w.nodes[:3] {
		p.publishBad()
		w.confirm(p.replace(1))
		p.publish(100)
	}
	n := w.nodes[3]
	n.stays(true, 15*time.Second)
	n.restart(nil)
	n.Validate = deferLabel("bad")
	w.until(3*time.Second, "it is ready", n.Ready)
}

func TestADeferredVersionThatOnePeerHoldsLeavesANodeAtACheckpointReady(t *testing.T) {
	t.Parallel()
	w := relayWorld(t)
	holder, n := w.nodes[1], w.nodes[5]
	n.kill()
	trunk := holder.branch(nil, 3)
	w.spread(append(holder.branch(nil, 1), trunk...)...)
	n.checkpoint = []store.Position{{Producer: trunk[2].Producer, Seq: 3, Hash: trunk[2].Hash}}
	w.run(window + time.Second)
	n.restart(memfs.New())
	w.ready(n)
	w.spread(holder.branch(trunk[2], 2)...)
	for _, other := range w.nodes[2:] {
		other.Validate = always(judge.NotYet)
	}
	holder.branch(trunk[2], 1)
	n.stays(true, 30*time.Second)
}

func TestAStartWaitsForItsJudgeThoughThoseThatLackTheBlockAreAQuorum(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9, 1)
	for _, n := range w.nodes[4:] {
		n.kill()
	}
	missed := w.nodes[0].publish(100)
	for _, n := range w.nodes[4:] {
		n.restart(nil)
		n.Validate = always(judge.Pending)
	}
	n := w.nodes[7]
	n.stays(false, time.Minute)
	n.Validate = nil
	if w.ready(n); !n.holds(missed) {
		t.Error("it is ready without the block")
	}
}

func TestARejectedVersionBesideADeferredOneHoldsUpNoStart(t *testing.T) {
	t.Parallel()
	w, n := deferredWorld(t, 1)
	rejected := w.confirm(w.nodes[0].replace(2))
	w.nodes[0].publish(100)
	n.restart(nil)
	n.Validate = func(h *block.Header) judge.Verdict { return max(deferLabel("bad")(h), rejectHeaders(rejected)(h)) }
	w.until(15*time.Second, "it is ready", n.Ready)
}

package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestTheStatusNamesEachProducersFirstDeclinedBlock(t *testing.T) {
	t.Parallel()
	for _, verdict := range []judge.Verdict{judge.Reject, judge.NotYet} {
		w := newWorld(t, 4, 2)
		n := w.nodes[3]
		n.Validate = func(*block.Header) judge.Verdict { return verdict }
		offer := func(producer int, count uint64) {
			for seq := range count {
				n.turn(func() { n.bulk.Admit(w.sign(producer, seq+1, ident.Hash{byte(seq)}, w.body(100))) })
			}
		}
		offer(0, 1)
		offer(1, 12)
		offer(0, 1)
		w.run(2 * time.Second)
		declined := n.Status().Declined
		if len(declined) != 2 || declined[0].Header.Producer == declined[1].Header.Producer || declined[0].Header.Seq != 1 || declined[1].Header.Seq != 1 {
			t.Errorf("with the verdict %d the status names %d blocks: %+v", verdict, len(declined), declined)
		}
	}
}

func TestAJudgeIsAskedAgainAboutABlockThatOthersHaveBuiltOn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n, verdict := w.nodes[5], judge.Reject
	n.Validate = func(*block.Header) judge.Verdict { return verdict }
	headers := []*block.Header{w.nodes[0].publish(100), w.nodes[0].publish(100), w.nodes[0].publish(100)}
	w.run(25 * time.Second)
	verdict = judge.Accept
	w.until(20*time.Second, "it takes the blocks", func() bool { return n.holds(headers...) })
	if declined := n.Status().Declined; len(declined) > 0 {
		t.Errorf("the status still names %+v", declined[0].Header)
	}
}

func TestABlockThatIsDeferredUntilItExpiresGivesAGap(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w := newWorld(t, 5, 1)
		n := w.nodes[4]
		if restarts {
			n.kill()
		}
		n.Validate = deferLabel("bad")
		w.confirm(w.nodes[0].publishBad())
		if restarts {
			n.restart(nil)
			n.Validate = deferLabel("bad")
		}
		f := stream.Follow(n.Store, nil)
		var got []stream.Event
		w.clock.Every(30*time.Second, func() { w.nodes[0].offer(w.body(100), 0) })
		w.clock.Every(time.Second, func() { got = append(got, events(f)...) })
		w.run(time.Minute)
		if n.Why() == chain.NoQuorum {
			t.Error("it blames its peers")
		}
		w.until(retention+2*time.Minute, "the stream has a gap", func() bool { return slices.ContainsFunc(got, isGap) })
		w.ready(n)
	}
}

func TestAJudgeIsAskedAgainAboutABlockBelowTheBase(t *testing.T) {
	t.Parallel()
	w, reader, _ := archiveWorld(t, 5, 1, 2, 3, 4)
	verdict := judge.Reject
	reader.Validate = func(*block.Header) judge.Verdict { return verdict }
	w.clock.After(15*time.Second, func() {
		if declined := reader.Status().Declined; len(declined) != 1 || declined[0].Header.Seq != 1 {
			t.Errorf("the status names %+v", declined)
		}
		verdict = judge.Accept
	})
	reader.wantStream(time.Minute, 6)
}

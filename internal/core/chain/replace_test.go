package chain_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func rejectBad(h *block.Header) judge.Verdict {
	if h.Label == "bad" {
		return judge.Reject
	}
	return judge.Accept
}

// judgedWorld has one confirmed block. All nodes but its producer reject the label "bad".
func judgedWorld(t *testing.T, size int) (*world, *node) {
	w := newWorld(t, size, 1)
	for _, n := range w.nodes[1:] {
		n.Validate = rejectBad
	}
	w.spread(w.nodes[0].publish(100))
	return w, w.nodes[0]
}

func (n *node) publishBad() *chain.Progress {
	return n.submit(chain.Request{Label: "bad", Body: n.world.body(100)})
}

func (n *node) replace(seq uint64) *chain.Progress {
	return n.submit(chain.Request{Seq: seq, Body: n.world.body(100), Replace: true})
}

func TestALateRetryDoesNotBringBackAReplacedBlock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n, body := w.nodes[0], w.body(5000)
	w.isolate(0)
	old := n.answer(body, 1).Header
	n.disk.Flip("0000000000000001.seg", 1000)
	if _, err := n.Store.Read(old); err == nil {
		t.Fatal("the damage was not found")
	}
	w.isolate()
	w.until(10*time.Second, "it is lost", func() bool { return n.Lost(n.key) != nil })
	replacement := w.confirm(n.replace(1))
	if err := n.answer(body, 1).Err; !errors.Is(err, chain.ErrOtherBytes) || n.holds(old) {
		t.Errorf("the retry gave %v", err)
	}
	if next := n.publish(100); next.Prev != replacement.Hash {
		t.Error("the next block does not follow the replacement")
	}
}

func TestALateRetryOfAReplacementDoesNotUndoTheNextOne(t *testing.T) {
	t.Parallel()
	w, n := judgedWorld(t, 5)
	n.publishBad()
	first := chain.Request{Seq: 2, Label: "bad", Body: w.body(100), Replace: true}
	n.submit(first)
	w.run(2 * time.Second)
	second := n.replace(2)
	if retry := n.submit(first); !slices.Contains(retry.Siblings, w.confirm(second).Hash) {
		t.Errorf("the retry gave %+v", retry)
	}
	if next := n.publish(100); !next.Follows(second.Header) {
		t.Error("the next block does not follow the last replacement")
	}
}

func TestBlocksAreConfirmedAfterAReplacementAndARestart(t *testing.T) {
	t.Parallel()
	w, n := judgedWorld(t, 5)
	n.publishBad()
	behind := n.answer(w.body(100), 3)
	w.confirm(n.replace(2))
	w.confirm(behind)
	n.restart(nil)
	w.ready(n)
	n.publish(100)
}

func TestASecondReplacementDoesNotHideTheFirst(t *testing.T) {
	t.Parallel()
	w, n := judgedWorld(t, 5)
	n.publishBad()
	behind := n.answer(w.body(100), 3)
	n.publishBad()
	fourth := n.replace(4)
	w.confirm(n.replace(2))
	w.confirm(behind)
	w.confirm(fourth)
}

func TestAKeyBuildsOnAReplacementInWhateverOrderItWasSaved(t *testing.T) {
	t.Parallel()
	w, n := judgedWorld(t, 6)
	standby := w.nodes[5]
	standby.kill()
	bad := n.publishBad().Header
	replacement := w.confirm(n.replace(2))
	body, err := n.Store.Read(bad)
	if err != nil {
		t.Fatal(err)
	}
	n.kill()
	standby.signers = []signer.Signer{signer.Of(n.private)}
	standby.restart(nil)
	w.ready(standby)
	standby.push(bad, body)
	w.until(time.Second, "it holds both", func() bool { return standby.holds(bad, replacement) })
	if next := w.confirm(standby.submit(chain.Request{Producer: n.key, Body: w.body(100)})); next.Prev != replacement.Hash {
		t.Error("the next block does not follow the replacement")
	}
}

func TestAReplacementMayChangeTheLabelAlone(t *testing.T) {
	t.Parallel()
	w, n := judgedWorld(t, 5)
	body := w.body(100)
	bad := n.submit(chain.Request{Label: "bad", Body: body})
	good := chain.Request{Seq: 2, Label: "good", Body: body, Replace: true}
	replacement := w.confirm(n.submit(good))
	if again := w.confirm(n.submit(good)); *again != *replacement {
		t.Errorf("the repeat gave %+v", again)
	}
	if bad.Confirmed || n.Status().Unconfirmed != 0 {
		t.Errorf("the replaced publish stands at %+v", bad)
	}
	if read := n.Store.FindHeader(n.key, 2, replacement.Hash); read.Label != "good" {
		t.Errorf("a read gives the label %q", read.Label)
	}
}

func TestAStandbyJudgesItsKeysBlocks(t *testing.T) {
	t.Parallel()
	w, active, standby := sharedKey(t)
	standby.Validate = rejectBad
	bad := w.confirm(active.publishBad())
	w.run(5 * time.Second)
	if standby.holds(bad) {
		t.Error("the standby has saved a block that its judge rejects")
	}
}

func TestARestoredBlockIsServedWithItsOwnLayout(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(100_000)
	w.isolate(0)
	lost := n.answer(body, 1).Header
	n.disk.Flip("0000000000000001.seg", 1000)
	if _, err := n.Store.Read(lost); err == nil {
		t.Fatal("the damage was not found")
	}
	w.setNetwork(w.nodes, func(to *network.Network) { to.Beta = 5 })
	w.run(2 * time.Second)
	again := n.answer(body, 1)
	w.isolate()
	w.confirm(again)
	for _, replica := range w.nodes[1:] {
		if replica.count("drop_forged_proof") > 0 {
			t.Errorf("node %d got false proofs", replica.index)
		}
	}
}

func TestARestartGivesAKeyNoNewBurst(t *testing.T) {
	t.Parallel()
	for name, loseDisk := range map[string]bool{"with its disk": false, "without": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4, 1)
			w.setNetwork(w.nodes, func(to *network.Network) { to.Limits.BlocksPerSecond = 2 })
			n, began, accepted := w.nodes[0], w.clock.Now(), 0
			for range 5 {
				for p := n.answer(w.body(100), 0); p.Err == nil; p = n.answer(w.body(100), 0) {
					accepted++
				}
				w.run(500 * time.Millisecond)
				if loseDisk {
					n.disk = memfs.New()
				}
				n.restart(nil)
				w.ready(n)
			}
			if allowed := 2 * (4 + (w.clock.Now() - began).Seconds()); float64(accepted) > allowed {
				t.Errorf("it accepted %d blocks, where its limit allows %.0f", accepted, allowed)
			}
		})
	}
}

func TestAConfirmedBlockIsDeliveredThoughItIsReplacedAfterARestart(t *testing.T) {
	t.Parallel()
	for name, loseDisk := range map[string]bool{"with its disk": false, "without": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4, 1)
			n := w.nodes[0]
			w.history(1, 5, 100)
			w.nodes[3].kill()
			if loseDisk {
				n.disk = memfs.New()
			}
			n.restart(nil)
			w.until(time.Minute, "it is ready", func() bool {
				n.turn(n.ForceReady) // two ready peers are no quorum for an empty disk
				return n.Ready() && n.Store.Head(n.key) == 5
			})
			n.submit(chain.Request{Body: w.body(100)})
			for _, seq := range []uint64{2, 5} {
				w.wantOnEveryStream(n.Store.Preferred(n.key, seq).Hash, n.replace(seq).Header.Hash)
			}
		})
	}
}

func TestANumberIsReplacedOnlyAsOftenAsEveryNodeTakesItsVersions(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n := w.nodes[0]
	w.isolate(5)
	confirmed := []ident.Hash{n.publish(100).Hash}
	for len(confirmed) < 16 {
		confirmed = append(confirmed, w.confirm(n.replace(1)).Hash)
	}
	if p := n.replace(1); !errors.Is(p.Err, chain.ErrOtherBytes) {
		t.Errorf("one more replacement gave %+v", p)
	}
	w.isolate()
	w.wantOnEveryStream(append(confirmed, n.publish(100).Hash)...)
}

func TestABlockThatNamesAReplacementIsNotConfirmedWithoutIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[0]
	for _, replica := range w.nodes[1:] {
		replica.alter = withoutReceipts
		replica.Validate = deferLabel("bad")
	}
	w.spread(n.answer(w.body(100), 1).Header)
	n.submit(chain.Request{Seq: 1, Label: "bad", Body: w.body(100), Replace: true}) // no replica takes it
	next := n.answer(w.body(100), 2)
	for _, replica := range w.nodes[1:] {
		replica.alter = nil
	}
	w.run(10 * time.Second)
	if next.Confirmed {
		t.Error("it is confirmed, and no other node has its predecessor")
	}
}

func TestAPendingReplacementNeitherHoldsUpALaterBlockNorIsConfirmedByIt(t *testing.T) {
	t.Parallel()
	t.Run("in one run", func(t *testing.T) { passReplacement(t, false) })
	t.Run("after a restart", func(t *testing.T) { passReplacement(t, true) })
}

func passReplacement(t *testing.T, restarts bool) {
	w := newWorld(t, 5, 1)
	n, verdict := w.nodes[0], judge.NotYet
	for _, replica := range w.nodes[1:] {
		replica.alter = withoutReceipts
		replica.Validate = func(h *block.Header) judge.Verdict {
			if h.Replaces {
				return verdict
			}
			return judge.Accept
		}
	}
	w.spread(n.answer(w.body(100), 1).Header, n.answer(w.body(100), 2).Header)
	replacement := n.replace(1)
	if restarts {
		n.restart(nil)
		w.ready(n)
	}
	last := n.answer(w.body(100), 3)
	for _, replica := range w.nodes[1:] {
		replica.alter = nil
	}
	w.run(5 * time.Second)
	if w.confirm(last); replacement.Confirmed {
		t.Fatal("the replacement is confirmed, and no other node has it")
	}
	verdict = judge.Accept
	w.wantOnEveryStream(replacement.Header.Hash, last.Header.Hash)
	if !restarts {
		w.confirm(replacement)
	}
}

func withoutReceipts(m wire.Message) wire.Message {
	if m.Type() == wire.TypeReceipt {
		return nil
	}
	return m
}

func TestAKeyThatIsListedAfterALostDiskBuildsOnItsReplacement(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := newWorld(t, 5, 2)
	producer := w.nodes[0]
	w.nodes[1].publish(100)
	w.spread(producer.publishMany(100, 200_000)...)
	for _, n := range w.nodes[1:] {
		n.alter = withoutReceipts
	}
	original := producer.answer(w.body(100), 0).Header
	w.spread(original)
	pending := producer.replace(original.Seq)
	for _, n := range w.nodes[1:] {
		n.alter = nil
	}
	replacement := w.confirm(pending)
	w.spread(replacement)
	w.run(11 * time.Second)

	listed := *w.network
	w.setNetwork(nil, func(to *network.Network) { to.Producers = []ident.Key{w.nodes[1].key} })
	w.seed = w.nodes[1]
	producer.restart(memfs.New())
	w.ready(producer)
	w.setNetwork([]*node{producer}, func(to *network.Network) { *to = listed })
	if next := producer.publish(100); next.Prev != replacement.Hash {
		t.Errorf("block %d does not name the confirmed replacement", next.Seq)
	}
}

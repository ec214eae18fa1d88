package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestAStandbyThatRestartsBehindASentryGoesOnAfterAFork(t *testing.T) {
	t.Parallel()
	w, primary, _, failed, confirmed := failedOver(t, "")
	third := w.nodes[2]
	w.isolate()
	w.spread(failed.Header)
	third.sentry, third.nat = w.nodes[3], true
	third.restart(nil)
	w.ready(third)
	w.wantOnEveryStream(crypto.Sum(confirmed.Body), w.confirm(third.submit(chain.Request{Producer: primary.key, Body: w.body(100)})).Hash)
}

func TestAKeyNamesItsSecondReplacementAfterALostDisk(t *testing.T) {
	t.Parallel()
	w, producer := judgedWorld(t, 5)
	seq := producer.publishBad().Header.Seq
	for _, n := range w.nodes {
		n.alter = withoutReceipts
	}
	w.spread(producer.replace(seq).Header)
	w.run(time.Second)
	body := w.body(100)
	second := w.sign(0, seq, producer.Store.Latest(producer.key).Prev, body)
	second.Replaces = true
	second.Sig = crypto.Sign(producer.private, second.Signed(w.network.Name))
	for _, n := range w.nodes {
		n.alter = nil
		n.push(second, body)
	}
	w.run(retention + time.Minute)
	w.seed = w.nodes[1]
	for _, n := range w.nodes[1:] {
		n.restart(nil)
		w.ready(n)
	}
	producer.restart(memfs.New())
	w.ready(producer)
	if next := producer.publish(100); next.Prev != second.Hash {
		t.Error("the next block does not name the last replacement")
	}
}

func TestReplacingTheFirstBlockAfterAHoleAtTheBaseGivesNoFalseConflict(t *testing.T) {
	t.Parallel()
	w, producer := judgedWorld(t, 5)
	expired := producer.publish(100)
	f := stream.Follow(w.nodes[1].Store, nil)
	w.spread(expired)
	events(f)
	w.run(retention + time.Minute)
	producer.publishBad()
	w.spread(producer.answer(w.body(100), 0).Header)
	w.seed = w.nodes[1]
	producer.restart(memfs.New())
	w.ready(producer)
	producer.wantLost(expired.Seq + 1)
	w.spread(w.confirm(producer.replace(expired.Seq + 1)))
	var delivered []uint64
	for _, e := range events(f) {
		if e.Kind == stream.Rejected && e.Header.Label == "bad" { // the lost block, which the node has passed by its header
			continue
		}
		if e.Kind != stream.Conflict {
			delivered = append(delivered, e.Seq)
		} else if e.Seq <= expired.Seq {
			t.Errorf("a conflict names block %d, which was signed once", e.Seq)
		}
	}
	if !slices.Equal(delivered, []uint64{expired.Seq + 1, expired.Seq + 2}) {
		t.Errorf("the stream has the blocks %v", delivered)
	}
}

func TestOnePeerCannotInventThePredecessorOfAReplacement(t *testing.T) {
	t.Parallel()
	for liar := 1; liar < 5; liar++ {
		w, producer := judgedWorld(t, 5)
		expired, invented := producer.publish(100), ident.Hash{1}
		w.spread(expired)
		w.run(retention + time.Minute)
		producer.publishBad()
		w.spread(producer.answer(w.body(100), 0).Header)
		w.seed = w.nodes[1]
		w.nodes[liar].alter = func(m wire.Message) wire.Message {
			if listed, ok := m.(*wire.Headers); ok && listed.Expired.Seq > 0 {
				listed.Expired.Hash = invented
			}
			return m
		}
		producer.restart(memfs.New())
		w.ready(producer)
		producer.wantLost(expired.Seq + 1)
		if w.confirm(producer.replace(expired.Seq+1)).Prev == invented {
			t.Errorf("node %d is believed", liar)
		}
	}
}

func TestAThirdNodeThatWasCutOffWithThePrimaryAndItsSentryGoesOn(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 8, 1)
	primary, sentry, standby, third := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[7]
	standby.signers = []signer.Signer{signer.Of(primary.private)}
	third.signers, third.sentry, third.nat = standby.signers, sentry, true
	w.walled = func(a, b int) bool { return max(a, b) == third.index && min(a, b) != sentry.index }
	w.isolate()
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.isolate(primary.index, sentry.index, third.index)
	confirmed := w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
	failed := primary.answer(w.body(100), 0).Header
	w.run(2 * time.Second)
	w.isolate()
	w.spread(confirmed, failed)
	w.nodes[6].kill()
	w.wantOnEveryStream(confirmed.Hash, w.confirm(third.submit(chain.Request{Producer: primary.key, Body: w.body(100)})).Hash)
}

func TestTheHeaderOfARejectedReplacementGivesWayToTheConfirmedOne(t *testing.T) {
	t.Parallel()
	w, producer := judgedWorld(t, 5)
	seq := producer.publishBad().Header.Seq
	rejected := producer.submit(chain.Request{Seq: seq, Label: "bad", Body: w.body(100), Replace: true}).Header
	for _, n := range w.nodes[1:] {
		n.receive(producer, &wire.Record{Header: *rejected, Bare: true})
	}
	w.run(5 * time.Second)
	confirmed := w.confirm(producer.replace(seq))
	w.run(retention + time.Minute)
	w.seed = w.nodes[1]
	producer.restart(memfs.New())
	w.ready(producer)
	if next := producer.publish(100); next.Prev != confirmed.Hash {
		t.Error("the next block does not name the confirmed one")
	}
}

func TestAPrimaryAtACheckpointDoesNotBuildOnItsFailedBlockBelowIt(t *testing.T) {
	t.Parallel()
	w, primary, _, standby := hiddenPrimaryWithStandby(t)
	w.isolate(primary.index)
	primary.answer(w.body(100), 0)
	primary.kill()
	confirmed := w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
	w.isolate()
	primary.restartAt(nil, positionOf(confirmed))
	w.ready(primary)
	if next := primary.publish(100); next.Prev != confirmed.Hash {
		t.Error("the next block does not name the confirmed one")
	}
}

func TestAValidatorAtACheckpointGoesOnBehindTheOnlyPublicNode(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 2, 1)
	validator, sentry := w.nodes[0], w.nodes[1]
	validator.sentry, validator.nat = sentry, true
	sentry.start()
	validator.start()
	w.ready(w.nodes...)
	last := validator.publish(100)
	validator.restartAt(memfs.New(), positionOf(last))
	w.ready(validator)
	if next := validator.publish(100); next.Prev != last.Hash {
		t.Error("the next block does not name the last")
	}
}

// contestedTip leaves a large confirmed block and a small failed one of the same number on the first seven of sixteen nodes.
func contestedTip(t *testing.T) (w *world, confirmed, failed *block.Header) {
	w = idleWorld(t, 16, 1)
	primary, standby := w.nodes[0], w.nodes[1]
	standby.signers = []signer.Signer{signer.Of(primary.private)}
	w.seed = w.nodes[2]
	for _, n := range w.nodes[:7] {
		n.start()
	}
	w.ready(w.nodes[:7]...)
	w.isolate(primary.index)
	failed = primary.answer(w.body(6), 0).Header
	confirmed = w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(1_500_000)}))
	w.run(2 * time.Second)
	w.isolate()
	w.spread(confirmed, failed)
	w.run(20 * time.Second)
	return w, confirmed, failed
}

func TestAJoinerGetsBothVersions(t *testing.T) {
	t.Parallel()
	w, confirmed, failed := contestedTip(t)
	w.nodes[0].kill()
	joiner := w.nodes[7]
	joiner.start()
	w.wantOnEveryStream(confirmed.Hash, failed.Hash)
}

func TestNodesThatCaughtUpFromTheOtherSideOfAForkDeliverTheConfirmedBlock(t *testing.T) {
	t.Parallel()
	w, confirmed, failed := contestedTip(t)
	w.isolate(0, 7, 8, 9, 10, 11, 12, 13, 14, 15)
	for _, n := range w.nodes[7:] {
		n.start()
	}
	w.spread(confirmed, failed)
	w.isolate()
	w.redial()
	w.ready(w.nodes...)
	w.wantOnEveryStream(confirmed.Hash, w.nodes[0].publish(100).Hash)
}

func TestAKeyGoesOnWhileAForkIsOnlyPartlyHealed(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 9, 1)
	primary, standby := w.nodes[0], w.nodes[8]
	standby.signers = []signer.Signer{signer.Of(primary.private)}
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.isolate(0, 1, 2)
	failed := primary.answer(w.body(100), 0)
	confirmed := w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
	w.run(2 * time.Second)
	w.parted = func(a, b int) bool { return min(a, b) <= 2 && max(a, b) > 3 }
	w.confirmBeside(failed, confirmed)
	next := primary.publish(100)
	w.isolate()
	w.wantOnEveryStream(confirmed.Hash, failed.Header.Hash, next.Hash)
}

func TestAConfirmedBlockIsDeliveredThoughMostPeersSavedItsSiblingFirst(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 10, 1)
	primary, standby := w.nodes[0], w.nodes[9]
	standby.signers = []signer.Signer{signer.Of(primary.private)}
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.isolate(0, 1, 2, 3, 4, 5)
	for _, n := range w.nodes[1:6] {
		n.alter = withoutReceipts
	}
	failed := primary.answer(w.body(100), 0).Header
	confirmed := w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
	w.run(2 * time.Second)
	w.isolate()
	w.spread(failed, confirmed)
	w.wantOnEveryStream(confirmed.Hash, primary.publish(100).Hash)
}

// twoBranches has a primary with two pending blocks, and a standby whose two of those numbers are confirmed. It heals the partition.
func twoBranches(t *testing.T, sameLast bool, judge func(*block.Header) judge.Verdict) (primary *node, last *block.Header) {
	w, primary, standby := sharedKey(t)
	primary.Validate = judge
	w.isolate(primary.index)
	failed, good := w.body(100), w.body(100)
	if sameLast {
		good = failed
	}
	primary.answer(w.body(100), 0)
	primary.answer(failed, 0)
	w.confirm(standby.submit(chain.Request{Producer: primary.key, Label: "first", Body: w.body(100)}))
	last = w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: good}))
	w.isolate()
	w.spread(last)
	w.run(2 * time.Second)
	return primary, last
}

func TestAPrimaryGoesOnThoughItDefersABlockOfTheOtherBranch(t *testing.T) {
	t.Parallel()
	primary, last := twoBranches(t, false, deferLabel("first"))
	primary.world.wantOnStreams(primary.world.nodes[1:], last.Prev, last.Hash, primary.publish(100).Hash)
}

func TestAConfirmedBranchIsDeliveredThoughBothEndInTheSameBytes(t *testing.T) {
	t.Parallel()
	primary, last := twoBranches(t, true, nil)
	primary.world.wantOnEveryStream(last.Prev, last.Hash, primary.publish(100).Hash)
}

func TestAReceiptDoesNotCoverAnotherBranchThatHasTheSameLastBody(t *testing.T) {
	t.Parallel()
	w, primary, standby := sharedKey(t)
	w.isolate(primary.index)
	empty := w.body(1)
	mine := primary.answer(w.body(100), 0)
	primary.answer(empty, 0)
	next := primary.answer(w.body(100), 0)
	w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
	w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: empty}))
	w.run(time.Second)
	// Only its last block gets out, and it hears nothing but receipts.
	for _, n := range w.nodes[1:] {
		n.push(next.Header, primary.read(next.Header))
		n.alter = func(m wire.Message) wire.Message {
			if m.Type() != wire.TypeReceipt {
				return nil
			}
			return m
		}
	}
	w.isolate()
	w.run(10 * time.Second)
	if mine.Confirmed {
		t.Error("a block that no other node has is confirmed")
	}
	if next.Confirmed {
		t.Error("a block is confirmed whose history no other node has")
	}
	for _, n := range w.nodes {
		n.alter = nil
	}
	w.confirm(next)
}

func (n *node) read(h *block.Header) []byte {
	n.world.t.Helper()
	body, err := n.Store.Read(h)
	if err != nil {
		n.world.t.Fatal(err)
	}
	return body
}

func TestAPrimaryGoesOnThoughItDefersABranchThatEndsInTheSameBytes(t *testing.T) {
	t.Parallel()
	w, primary, standby := sharedKey(t)
	primary.Validate = deferLabel("good")
	w.isolate(primary.index)
	empty := w.body(1)
	primary.answer(w.body(100), 0)
	primary.answer(empty, 0)
	w.confirm(standby.submit(chain.Request{Producer: primary.key, Label: "good", Body: w.body(100)}))
	last := w.confirm(standby.submit(chain.Request{Producer: primary.key, Label: "good", Body: empty}))
	w.run(time.Second)
	w.isolate()
	w.run(2 * time.Second)
	w.wantOnStreams(w.nodes[1:], last.Prev, last.Hash, primary.publish(100).Hash)
}

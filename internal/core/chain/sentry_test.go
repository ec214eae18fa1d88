package chain_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestASentryAsksTheRecordersForItsValidator(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 9, 1)
	validator, sentry, replicas, recorders := w.nodes[0], w.nodes[1], w.nodes[1:4], w.nodes[4:]
	validator.sentry = sentry
	w.parted = func(a, b int) bool { return min(a, b) == validator.index && max(a, b) != sentry.index }
	validator.nat = true
	for _, n := range append(w.nodes[1:], validator) {
		n.start()
	}
	w.ready(w.nodes...)
	w.spread(validator.publish(100))
	// The recorders take no more blocks, so all that they get is the record.
	for _, n := range recorders {
		n.alter = func(m wire.Message) wire.Message {
			if m.Type().Family() == wire.FamilyPull {
				return nil
			}
			return m
		}
	}
	validator.publish(100)
	w.run(2 * time.Second)
	for _, n := range replicas {
		n.kill()
	}
	validator.kill()
	for _, n := range recorders {
		n.alter = nil
		n.restart(nil)
	}
	sentry.restart(memfs.New())
	w.ready(sentry)
	validator.restart(memfs.New())
	w.ready(validator)
	validator.wantLost(2)
}

func TestABlockIsNotLostWhileAPeerOfTheSentryClaimsIt(t *testing.T) {
	t.Parallel()
	w, validator, _ := guardedWorld(t, 7)
	holders := w.nodes[2:]
	first := validator.publish(5000)
	w.spread(first, validator.publish(100))
	w.run(20 * time.Second)
	for _, n := range holders {
		n.alter = mute
	}
	for _, n := range w.nodes[:2] {
		n.disk.Flip("0000000000000001.seg", 1000)
		if _, err := n.Store.Read(first); err == nil {
			t.Fatal("the damage was not found")
		}
	}
	// Two of five are too few to make the sentry unready.
	for _, n := range holders[2:] {
		n.disk.Flip("0000000000000001.seg", 1000)
		_, _ = n.Store.Read(first)
	}
	if w.clock.RunUntil(time.Minute, func() bool { return validator.Lost(validator.key) != nil }) {
		t.Fatal(validator.Lost(validator.key))
	}
	for _, n := range holders {
		n.alter = nil
	}
	w.until(time.Minute, "it comes back", func() bool { return validator.holds(first) })
}

// guardedWorld has a producer, the first node, behind the second. Only those two meet it.
func guardedWorld(t *testing.T, size int) (w *world, validator, sentry *node) {
	w = idleWorld(t, size, 1)
	validator, sentry = w.nodes[0], w.nodes[1]
	validator.sentry, validator.nat = sentry, true
	w.parted = func(a, b int) bool { return min(a, b) == validator.index && max(a, b) != sentry.index }
	for _, n := range append(w.nodes[1:], validator) {
		n.start()
	}
	w.ready(w.nodes...)
	return w, validator, sentry
}

func TestAKeyDoesNotSignOnTheWordOfASentryThatDoesNotListIt(t *testing.T) {
	t.Parallel()
	for name, listedAtStart := range map[string]bool{"listed at the start": true, "listed later": false} {
		t.Run(name, func(t *testing.T) {
			w, validator, sentry := guardedWorld(t, 6)
			w.spread(validator.publish(100), validator.publish(100))
			listed := *w.network
			list := func(to *network.Network) { *to = listed }
			w.setNetwork(nil, func(to *network.Network) { to.Producers = nil })
			validator.kill()
			sentry.restart(memfs.New())
			sentry.turn(sentry.ForceReady)
			w.ready(sentry)
			if listedAtStart {
				w.setNetwork(nil, list)
			}
			validator.restart(memfs.New())
			w.until(30*time.Second, "the validator is ready", func() bool {
				sentry.turn(sentry.ForceReady) // it is behind on a producer that it does not list
				return validator.Ready()
			})
			w.setNetwork(w.nodes[:1], list)
			if p := validator.submit(chain.Request{Body: w.body(100)}); p.Err == nil {
				t.Fatalf("it signed number %d", p.Header.Seq)
			}
			w.setNetwork(w.nodes[1:2], list)
			w.until(20*time.Second, "it may publish", func() bool { return validator.MayPublish(validator.key) == nil })
			if p := validator.submit(chain.Request{Body: w.body(100)}); p.Err != nil || p.Header.Seq != 3 {
				t.Errorf("the publish gave %+v", p)
			}
		})
	}
}

func TestOneReadySentryOfTwoBringsInARemovedProducersBlocks(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 7, 1)
	producer, validator, cutOff := w.nodes[0], w.nodes[6], w.nodes[2]
	validator.sentry, validator.secondSentry, validator.nat = w.nodes[1], cutOff, true
	hidden := func(a, b int) bool { return max(a, b) == validator.index && min(a, b) != 1 && min(a, b) != 2 }
	w.parted = hidden
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.spread(producer.publish(100))
	validator.kill()
	w.parted = func(a, b int) bool { return hidden(a, b) || (a == 2 || b == 2) && max(a, b) != validator.index }
	last := producer.publish(100)
	w.setNetwork(w.nodes, removing)
	w.run(15 * time.Second)
	validator.restart(nil)
	w.until(20*time.Second, "the validator has the block", func() bool { return validator.holds(last) })
}

func TestASentryThatDoesNotListAKeyHoldsUpNoConfirmation(t *testing.T) {
	t.Parallel()
	w, validator, _ := guardedWorld(t, 7)
	second := w.nodes[2]
	validator.secondSentry = second
	w.parted = func(a, b int) bool { return min(a, b) == validator.index && max(a, b) > second.index }
	validator.meet(second)
	w.setNetwork([]*node{second}, func(to *network.Network) { to.Producers = nil })
	validator.publish(100)
}

// sentryWorld has a validator, its sentry, and three more nodes. One confirmation is enough.
func sentryWorld(t *testing.T) (w *world, validator, sentry *node) {
	w = idleWorld(t, 5, 1)
	w.network.Confirmations = 1
	validator, sentry = w.nodes[0], w.nodes[1]
	validator.sentry, validator.nat = sentry, true
	w.parted = func(a, b int) bool { return min(a, b) == validator.index && max(a, b) != sentry.index }
	for _, n := range append(w.nodes[1:], validator) {
		n.start()
	}
	w.ready(w.nodes...)
	w.run(2 * time.Second)
	return w, validator, sentry
}

func TestAValidatorThatHearsNoSentryIsNotReady(t *testing.T) {
	t.Parallel()
	w, validator, sentry := sentryWorld(t)
	sentry.kill()
	w.until(12*time.Second, "it is not ready", func() bool { return !validator.Ready() })
	sentry.restart(nil)
	w.ready(validator)
}

func TestItsOwnValidatorIsNoQuorumForASentry(t *testing.T) {
	t.Parallel()
	w, validator, sentry := sentryWorld(t)
	w.isolate(validator.index, sentry.index)
	sentry.restart(nil)
	if w.clock.RunUntil(time.Minute, sentry.Ready) {
		t.Error("it is ready, and has heard nobody but its validator")
	}
}

func TestAValidatorWhoseSessionHasEndedIsNoQuorumEither(t *testing.T) {
	t.Parallel()
	w, validator, sentry := sentryWorld(t)
	w.isolate(validator.index, sentry.index)
	sentry.restart(nil)
	w.run(time.Second)
	validator.kill()
	sentry.peers[validator.index].Gone = true
	delete(sentry.peers, validator.index)
	if w.clock.RunUntil(time.Minute, sentry.Ready) {
		t.Error("it is ready, and has heard nobody but its validator")
	}
}

func TestAValidatorWhoseSentryIsCutOffIsNotReady(t *testing.T) {
	t.Parallel()
	w, validator, sentry := sentryWorld(t)
	guarded := w.parted
	w.isolate(validator.index, sentry.index)
	w.until(12*time.Second, "the sentry is not ready", func() bool { return !sentry.Ready() })
	w.until(12*time.Second, "the validator is not ready", func() bool { return !validator.Ready() })
	w.parted = guarded
	w.ready(validator)
}

func TestAValidatorStaysReadyWhileOneOfItsSentriesIs(t *testing.T) {
	t.Parallel()
	w, validator, sentry := sentryWorld(t)
	second := w.nodes[2]
	validator.secondSentry = second
	w.parted = func(a, b int) bool {
		if min(a, b) == validator.index {
			return max(a, b) > second.index
		}
		return a == sentry.index || b == sentry.index
	}
	validator.meet(second)
	if w.clock.RunUntil(10*time.Minute, func() bool { return !validator.Ready() }) {
		t.Error("it is not ready")
	}
}

func TestASentryAsksAllItsValidatorsBeforeABlockIsCalledLost(t *testing.T) {
	t.Parallel()
	for attempt := range 8 {
		w := idleWorld(t, 19, 1)
		w.network.Confirmations = 1
		producer, sentry, holder := w.nodes[0], w.nodes[1], w.nodes[5+attempt]
		for _, n := range append(w.nodes[5:19:19], producer) {
			n.sentry, n.nat = sentry, true
		}
		guarded := func(a, b int) bool {
			return a != sentry.index && b != sentry.index && (w.nodes[a].sentry != nil || w.nodes[b].sentry != nil)
		}
		w.parted = guarded
		for _, n := range append(w.nodes[1:], producer) {
			n.start()
		}
		w.ready(w.nodes...)
		producer.kill()
		body := w.body(100)
		only := w.sign(0, 1, ident.Hash{}, body)
		holder.kill()
		if err := errors.Join(holder.Store.Save(only, body, time.Minute, w.clock.Now()), producer.Store.SaveHeaders(only)); err != nil {
			t.Fatal(err)
		}
		holder.alter = dropping(wire.TypeHint)
		holder.restart(nil)
		producer.restart(nil)
		w.until(time.Minute, "the producer has its block", func() bool {
			if producer.Lost(producer.key) != nil {
				t.Fatal("a block that another validator of its sentry holds is called lost")
			}
			return producer.holds(only)
		})
	}
}

func TestASentryThatDoesNotListAKeyGivesItsValidatorNoGap(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	validator, sentry := w.nodes[1], w.nodes[2]
	validator.sentry, validator.nat = sentry, true
	w.parted = func(a, b int) bool {
		return (a == validator.index || b == validator.index) && a != sentry.index && b != sentry.index
	}
	w.keepOnly(1, 2, 3, 4)
	listed := *w.network
	w.setNetwork(nil, func(to *network.Network) { to.Producers = nil })
	sentry.restart(memfs.New())
	w.clock.After(time.Minute, func() { w.setNetwork([]*node{sentry}, func(to *network.Network) { *to = listed }) })
	validator.wantStream(2*time.Minute, 6)
}

func TestABlockSignedJustAfterItsRemovalEndsNoStream(t *testing.T) {
	t.Parallel()
	for _, standby := range []bool{false, true} {
		w, validator, reader := sentryWorld(t)
		if standby {
			reader.signers = []signer.Signer{signer.Of(validator.private)}
			reader.restart(nil)
			w.ready(w.nodes...)
		}
		w.spread(validator.publish(100))
		w.setNetwork(w.nodes[1:], removing)
		validator.answer(w.body(100), 0)
		f := stream.Follow(reader.Store, nil)
		var got []stream.Event
		for range 60 {
			w.run(time.Second)
			got = append(got, events(f)...)
		}
		if len(got) != 1 {
			t.Errorf("with a standby %v, the stream gave %+v", standby, got)
		}
	}
}

func TestARestartDoesNotLetInWhatAKeySignedAfterItsRemoval(t *testing.T) {
	t.Parallel()
	for _, standby := range []bool{false, true} {
		w, validator, sentry := sentryWorld(t)
		if standby {
			sentry.signers = []signer.Signer{signer.Of(validator.private)}
			sentry.restart(nil)
			w.ready(w.nodes...)
		}
		w.spread(validator.publish(100))
		w.setNetwork(w.nodes[1:], removing)
		w.run(15 * time.Second)
		late := validator.answer(w.body(100), 0).Header
		w.run(5 * time.Second)
		sentry.restart(nil)
		if w.clock.RunUntil(time.Minute, func() bool { return sentry.holds(late) }) {
			t.Errorf("with a standby %v, the block is taken", standby)
		}
	}
}

func TestOneSentryThatGivesNoReceiptsHoldsUpNoConfirmation(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	w.network.Confirmations = 2
	validator, full := w.nodes[0], w.nodes[2]
	validator.sentry, validator.secondSentry, validator.nat = w.nodes[1], full, true
	w.parted = func(a, b int) bool { return min(a, b) == validator.index && max(a, b) > full.index }
	for _, n := range append(w.nodes[1:], validator) {
		n.start()
	}
	w.ready(w.nodes...)
	full.alter = withoutReceipts
	validator.publish(100)
}

func TestANewSentryDoesNotCallItsValidatorsExpiredBlocksLost(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	validator, old, joiners := w.nodes[0], w.nodes[1:4], w.nodes[4:]
	for _, n := range w.nodes[1:4] {
		n.start()
	}
	validator.start()
	w.ready(w.nodes[:4]...)
	w.history(1, 4, 100)
	validator.kill()
	listed := *w.network
	w.setNetwork(old, func(to *network.Network) { to.Producers = nil })
	w.run(window + grace + time.Minute)

	sentry := joiners[0]
	validator.sentry, validator.nat = sentry, true
	w.parted = func(a, b int) bool { return min(a, b) == validator.index && max(a, b) != sentry.index }
	for _, n := range joiners {
		n.start()
	}
	w.ready(joiners...)
	w.setNetwork(w.nodes, func(to *network.Network) { *to = listed })
	w.run(12 * time.Second)
	validator.restart(memfs.New())
	w.ready(validator)
	if h := validator.publish(100); h.Seq != 5 {
		t.Errorf("the next block is %d", h.Seq)
	}
}

func TestBlocksThatOnlyAValidatorBehindASentryKeepsAreNoGap(t *testing.T) {
	t.Parallel()
	for _, kept := range [][]uint64{{1, 2, 3, 4}, {3, 4}, nil} {
		w := idleWorld(t, 6, 1)
		reader, sentry, validator := w.nodes[1], w.nodes[4], w.nodes[5]
		validator.sentry, validator.nat = sentry, true
		w.parted = func(a, b int) bool { return max(a, b) == validator.index && min(a, b) != sentry.index }
		w.keepOnly(kept...)
		if len(kept) == 4 {
			reader.wantStream(20*time.Second, 6)
		} else {
			reader.wantStream(20*time.Second, 0, 1, uint64(4-len(kept)))
		}
	}
}

func TestAKeyQueryDoesNotHideThatASentryIsCutOff(t *testing.T) {
	t.Parallel()
	w, validator, sentry := sentryWorld(t)
	listed := *w.network
	w.setNetwork([]*node{validator}, removing)
	w.isolate(validator.index, sentry.index)
	w.run(12 * time.Second)
	w.setNetwork([]*node{validator}, func(to *network.Network) { *to = listed })
	w.until(15*time.Second, "the validator is not ready", func() bool { return !validator.Ready() })
}

func TestASentryThatNeverListedAKeyFindsOutThatItsBlocksAreGone(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	validator, sentry := w.nodes[1], w.nodes[2]
	validator.sentry, validator.nat = sentry, true
	w.walled = func(a, b int) bool {
		return (a == validator.index || b == validator.index) && a != sentry.index && b != sentry.index
	}
	w.isolate()
	w.keepOnly()
	w.setNetwork(w.nodes, func(to *network.Network) { to.Producers = nil })
	sentry.restart(memfs.New())
	validator.wantStream(time.Minute, 0, 1, 4)
}

func TestASentryThatNeverListedAKeyDoesNotDenyWhatItsValidatorKeeps(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	reader, sentry, validator := w.nodes[1], w.nodes[4], w.nodes[5]
	validator.sentry, validator.nat = sentry, true
	w.parted = func(a, b int) bool { return max(a, b) == validator.index && min(a, b) != sentry.index }
	w.keepOnly(1, 2, 3, 4)
	listed := *w.network
	w.setNetwork(nil, func(to *network.Network) { to.Producers = nil })
	sentry.restart(memfs.New())
	w.clock.After(time.Minute, func() { w.setNetwork([]*node{sentry}, func(to *network.Network) { *to = listed }) })
	reader.wantStream(2*time.Minute, 6)
}

func TestANewSentrysSearchReachesAnotherSentrysValidator(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 7, 1)
	reader, holder := w.nodes[1], w.nodes[6]
	reader.sentry, reader.nat = w.nodes[2], true
	holder.sentry, holder.nat = w.nodes[5], true
	hidden := func(a, b int) bool { return w.nodes[a].sentry != nil && w.nodes[a].sentry.index != b }
	w.parted = func(a, b int) bool { return hidden(a, b) || hidden(b, a) }
	w.keepOnly(1, 2, 3, 4)
	w.setNetwork(w.nodes, func(to *network.Network) { to.Producers = nil })
	reader.sentry.restart(memfs.New())
	f := stream.Follow(reader.Store, nil)
	if w.clock.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(events(f), isGap) }) {
		t.Error("the stream has a gap for blocks that a validator holds")
	}
}

func TestASentryRelaysReceiptsAtItsValidatorsRate(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	validator, sentry := w.nodes[0], w.nodes[1]
	validator.sentry, validator.nat = sentry, true
	w.parted = func(a, b int) bool { return min(a, b) == validator.index && max(a, b) != sentry.index }
	for _, n := range append(w.nodes[1:], validator) {
		n.start()
	}
	w.ready(w.nodes...)
	var slowest time.Duration
	for range 400 {
		body, began := w.body(100), w.clock.Now()
		validator.turn(func() {
			validator.Publish(chain.Request{Body: body}, func(chain.Progress) { slowest = max(slowest, w.clock.Now()-began) })
		})
		w.run(50 * time.Millisecond)
	}
	w.until(time.Minute, "all are confirmed", func() bool { return validator.Status().Unconfirmed == 0 })
	if slowest > 2*time.Second { // nothing is pushed here, and the two fetches take about one
		t.Errorf("a confirmation took %v", slowest)
	}
}

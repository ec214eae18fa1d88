package fetch_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/serve"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// oldBlocks returns so many blocks of 500 KB, which each of the holders saves.
func oldBlocks(count int, holders ...*node) (blocks []sample) {
	for seq := range uint64(count) {
		b := newSample(0, 1+seq, 500_000)
		for _, h := range holders {
			h.hold(b, history)
		}
		blocks = append(blocks, b)
	}
	return blocks
}

// The holders' polls find that the blocks have spread, so nothing leaves as a first copy.
func TestHoldersThatHaveRestartedStillServeTheirStores(t *testing.T) {
	r := newRig(t, 6)
	n, holders := r.nodes[0], r.nodes[1:]
	blocks := oldBlocks(60, holders...)
	for range 3 {
		r.run(2 * time.Second)
		for _, h := range holders {
			h.startServer()
		}
	}
	for _, b := range blocks {
		n.want(b, history, holders...)
	}
	n.await(6*time.Second, len(blocks))
}

func TestARestartDoesNotBringBackWhatWasSpent(t *testing.T) {
	r := newRig(t, 12)
	holder, askers := r.nodes[0], r.nodes[1:8]
	blocks := oldBlocks(40, append(r.nodes[8:], holder)...)
	for _, n := range r.nodes[1:] {
		n.alter = noChunks
	}
	for _, n := range askers {
		for _, b := range blocks {
			n.want(b, history, holder)
		}
	}
	r.run(10 * time.Second)
	stored := holder.store.Stats().Bytes
	if int64(holder.sent) < stored {
		t.Fatalf("only %d bytes were sent", holder.sent)
	}
	holder.startServer()
	holder.sent = 0
	r.run(10 * time.Second)
	if most := stored/2 + serve.Start; int64(holder.sent) > most {
		t.Errorf("%d bytes were sent after the restart, want at most %d", holder.sent, most)
	}
}

func TestASentryServesItsValidatorAtTheRateOfItsLink(t *testing.T) {
	r := newRig(t, 6)
	validator, sentry := r.nodes[0], r.nodes[1]
	sentry.Guarded = append(sentry.Guarded, sentry.peers[validator.index])
	blocks := oldBlocks(60, r.nodes[1:]...)
	sentry.startServer() // before it has recorded its balance
	for _, n := range r.nodes[2:] {
		validator.peers[n.index].Gone = true
	}
	for _, b := range blocks {
		validator.want(b, history, sentry)
	}
	validator.await(6*time.Second, len(blocks))
}

// noChunks is an alter for a node that sends no shreds.
func noChunks(m wire.Message) wire.Message {
	if m.Type() == wire.TypeChunk {
		return nil
	}
	return m
}

// The read of so large a block costs more than a holder that has earned nothing can grant.
func TestTheLastHolderServesABlockThatHadSpreadBeforeTheOthersLostIt(t *testing.T) {
	r, b := newRig(t, 6), newSample(0, 1, 16_000_000)
	n, last, others := r.nodes[0], r.nodes[1], r.nodes[2:]
	storetest.Must(t, last.store.Save(b.Header, b.body, history, r.env.Now()))
	for _, other := range others {
		other.hold(b, history)
		other.alter = noChunks
	}
	n.want(b, history, last)
	r.run(time.Second)
	for _, other := range others {
		other.disk = memfs.New()
		other.startServer()
	}
	n.await(6*time.Second, 1)
}

func TestADryHolderFillsTheGapsThatAllOthersHaveInTheirStripes(t *testing.T) {
	r, b := newRig(t, 6), newSample(0, 1, 16_000_000)
	holder, l := r.nodes[0], b.Layout()
	storetest.Must(t, holder.store.Save(b.Header, b.body, history, r.env.Now()))
	for _, n := range r.nodes[1:] {
		parts := n.fetcher.Collect(n.want(b, history, holder))
		for stripe := range l.DataStripes() {
			parts.AddProof(b.coded.Prove(b.Header, stripe))
		}
		for i, data := range b.coded.Shreds[:l.Data] {
			if i%1000 != 0 {
				parts.Add(new(peer.Peer), i, data)
			}
		}
	}
	for _, n := range r.nodes[1:] {
		n.await(time.Second, 1)
	}
}

// The history earned each of five holders two copies. Fourteen joiners come later, and cannot reach each other.
func TestJoinersThatCannotServeEachOtherCatchUpFromIdleHolders(t *testing.T) {
	r := newRig(t, 19)
	holders, joiners := r.nodes[:5], r.nodes[5:]
	blocks := oldBlocks(20, holders...)
	for _, n := range joiners {
		for _, h := range holders {
			h.peers[n.index].Reachable = false
		}
		for _, other := range joiners {
			if other != n {
				n.peers[other.index].Gone = true
			}
		}
		for _, b := range blocks {
			n.want(b, history, holders...)
		}
	}
	for _, n := range joiners {
		n.await(10*time.Second, len(blocks))
	}
}

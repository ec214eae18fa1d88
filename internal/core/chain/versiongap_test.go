package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// missedSibling has a confirmed replacement come and expire while a node is down. Only the last node keeps it.
// A chain of places parts the nodes from then on: each reaches those of its own place and the next.
func missedSibling(t *testing.T, place ...int) (w *world, f *stream.Follower, sibling *block.Header) {
	w = newWorld(t, len(place), 1)
	n, archive := w.nodes[1], w.nodes[len(place)-1]
	st.Must(t, archive.Store.Consumers.Create("archive", nil))
	w.history(1, 8, 100)
	left := stream.End(n.Store)
	st.Must(t, n.Store.Consumers.Create("app", nil))
	n.kill()
	sibling = w.confirm(w.nodes[0].replace(6))
	w.spread(sibling)
	w.run(untilPruned)
	apart := func(a, b int) bool { return max(place[a], place[b])-min(place[a], place[b]) > 1 }
	w.parted = func(a, b int) bool { return apart(a, b) || max(a, b) == archive.index } // so the search for the consumer is in vain
	n.restart(nil)
	w.ready(n)
	w.run(time.Minute)
	w.parted = apart
	w.redial()
	return w, stream.Follow(n.Store, left), sibling
}

// outcome returns the first event that hands a block over, or is a gap.
func (w *world) outcome(f *stream.Follower, h *block.Header, within time.Duration) (e stream.Event) {
	w.t.Helper()
	w.until(within, "the block or a gap comes", func() bool {
		got := events(f)
		i := slices.IndexFunc(got, func(e stream.Event) bool { return isGap(e) || e.Header != nil && e.Header.SameBlock(h) })
		if i >= 0 {
			e = got[i]
		}
		return i >= 0
	})
	return e
}

func TestVersionGap_AFarArchiveSuppliesTheSibling(t *testing.T) {
	t.Parallel()
	for _, place := range [][]int{{1, 0, 1, 1, 1, 2}, {1, 0, 1, 1, 2, 3}} {
		w, f, sibling := missedSibling(t, place...)
		w.archives = w.nodes[5:]
		if e := w.outcome(f, sibling, time.Minute); isGap(e) {
			t.Errorf("a gap, with the archive %d hops away", place[5])
		}
	}
}

func TestVersionGap_SilenceIsNoAnswer(t *testing.T) {
	t.Parallel()
	w, f, sibling := missedSibling(t, 1, 0, 1, 1, 1, 2)
	w.isolate(1)
	for range 20 {
		if w.run(time.Second); slices.ContainsFunc(events(f), isGap) {
			t.Fatal("a gap, though no peer has answered")
		}
	}
	w.isolate()
	w.redial()
	if isGap(w.outcome(f, sibling, time.Minute)) {
		t.Error("a gap, though the archive is in reach")
	}
}

func TestVersionGap_AHolderThatSendsNothingHasNoLastingVeto(t *testing.T) {
	t.Parallel()
	w, f, sibling := missedSibling(t, 1, 0, 1, 1, 1, 2)
	w.nodes[5].alter = mute
	w.isolate()
	w.redial()
	if !isGap(w.outcome(f, sibling, 12*time.Minute)) {
		t.Error("the block has come")
	}
}

func TestVersionGap_AReturnedPrimaryGetsItsStandbysBlocks(t *testing.T) {
	t.Parallel()
	if e := afterReturningFromAFork(t, true); isGap(e) {
		t.Error("a gap, though a contact's contact has the blocks")
	}
}

// The node holds the same if its blocks had spread, and only their receipts were lost.
func TestVersionGap_AReturnedPrimaryIsToldOfAForkThatNobodyKeeps(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the gap begins at 8")
	if e := afterReturningFromAFork(t, false); e.Seq > 7 {
		t.Errorf("the gap begins at %d", e.Seq)
	}
}

// afterReturningFromAFork has a node stop with blocks 5 to 7 that nobody else gets, and return once the others of those numbers have expired.
// It returns its reader's outcome for the confirmed block 5.
func afterReturningFromAFork(t *testing.T, archived bool) stream.Event {
	w := newWorld(t, 6, 1)
	n, archive := w.nodes[1], w.nodes[5]
	if archived {
		st.Must(t, archive.Store.Consumers.Create("archive", nil))
	}
	st.Must(t, n.Store.Consumers.Create("app", nil))
	w.history(1, 4, 100)
	w.isolate(n.index)
	prev := n.Store.Latest(w.nodes[0].key).Hash
	for seq := uint64(5); seq <= 7; seq++ {
		body := w.body(100)
		h := w.sign(0, seq, prev, body)
		n.push(h, body)
		prev = h.Hash
	}
	w.run(time.Second)
	n.kill()
	confirmed := w.nodes[0].publish(100)
	for range 7 {
		w.spread(w.nodes[0].publish(100))
	}
	w.run(untilPruned)
	w.spread(w.nodes[0].publish(100))
	w.parted = func(a, b int) bool { return min(a, b) == n.index && max(a, b) == archive.index }
	n.restart(nil)
	w.ready(n)
	return w.outcome(stream.Follow(n.Store, nil), confirmed, 2*time.Minute)
}

func TestVersionGap_ASentryFindsAFarSibling(t *testing.T) {
	t.Parallel()
	for _, kept := range []bool{true, false} {
		w := sharedSentryWorld(t, 3, 4)
		archive, sentry, n := w.nodes[2], w.nodes[3], w.nodes[4]
		w.setNetwork(w.nodes, func(n *network.Network) { n.Confirmations = 2 })
		if kept {
			st.Must(t, archive.Store.Consumers.Create("archive", nil))
		}
		st.Must(t, n.Store.Consumers.Create("app", nil))
		w.history(1, 8, 100)
		left := stream.End(n.Store)
		n.kill()
		sentry.kill()
		w.run(time.Minute)
		sibling := w.confirm(w.nodes[0].replace(6))
		w.run(untilPruned)
		apart := w.parted
		w.parted = func(a, b int) bool { return apart(a, b) || min(a, b) == archive.index && max(a, b) == sentry.index }
		sentry.restart(nil)
		n.restart(nil)
		w.ready(n)
		w.run(time.Minute)
		if gap := isGap(w.outcome(stream.Follow(n.Store, left), sibling, time.Minute)); gap == kept {
			t.Errorf("an archive keeps the sibling: %v, and there is a gap: %v", kept, gap)
		}
	}
}

func TestVersionGap_ASealedKeysSiblingIsNotAwaited(t *testing.T) {
	t.Parallel()
	w, f, sibling := missedSibling(t, 1, 0, 1, 1, 1, 2)
	w.setNetwork(w.nodes, sealingAt(w.nodes[1].Store.Latest(sibling.Producer)))
	w.isolate()
	w.redial()
	w.run(time.Minute)
	for range 60 {
		events(f)
		w.run(time.Second)
	}
	if wanted := w.nodes[1].Store.Leases.WantedVersions(); len(wanted) > 0 || w.nodes[1].holds(sibling) {
		t.Errorf("the node has taken the sibling, or still seeks %v", wanted)
	}
}

func TestReadByHash_SilenceIsNoAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n := w.nodes[3]
	held := w.history(1, 2, 100)[0]
	unknown := store.Position{Producer: held.Producer, Seq: held.Seq, Hash: ident.Hash{1}}
	notFound := func() bool { return n.lackingNow(unknown) == chain.OtherHash }
	w.isolate(n.index)
	for range 16 {
		if w.run(time.Second / 2); notFound() {
			t.Fatal("the read fails, though no peer has answered")
		}
	}
	w.isolate()
	w.until(30*time.Second, "the read fails", notFound)
}

package chain_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func positionOf(h *block.Header) store.Position {
	return store.Position{Producer: h.Producer, Seq: h.Seq, Hash: h.Hash}
}

// foreign returns a position of the first producer in a history that this world never had.
func (w *world) foreign(seq uint64) store.Position {
	return store.Position{Producer: w.nodes[0].key, Seq: seq, Hash: ident.Hash{1}}
}

// restartAt restarts a node with a checkpoint, and opens a stream without a cursor at once.
func (n *node) restartAt(disk *memfs.FS, checkpoint ...store.Position) *stream.Follower {
	n.checkpoint = checkpoint
	n.restart(disk)
	return stream.FollowFromStart(n.Store)
}

// origin waits for a stream's start, and returns it with the events that follow at once.
func (w *world) origin(f *stream.Follower) (stream.Cursor, []stream.Event) {
	w.t.Helper()
	var got []stream.Event
	w.until(15*time.Second, "the stream starts", func() bool {
		got = events(f)
		return got != nil
	})
	return got[0].Origin, got[1:]
}

func (n *node) wantStandings(want ...chain.Standing) {
	n.world.t.Helper()
	var got []chain.Standing
	for _, p := range n.Status().Proposals {
		got = append(got, p.Standing)
	}
	if !slices.Equal(got, want) {
		n.world.t.Errorf("the status says %q, want %q", got, want)
	}
}

// tellsAtMost fails the test if the node sends a head above a number, or one that does not begin with block 1.
func (n *node) tellsAtMost(top uint64) {
	n.alter = func(m wire.Message) wire.Message {
		if heads, ok := m.(*wire.Heads); ok && slices.ContainsFunc(heads.Heads, func(h wire.Head) bool { return h.Base != 1 || h.Top > top }) {
			n.world.t.Errorf("node %d tells its peers %+v", n.index, heads.Heads)
		}
		return m
	}
}

// awayFromHistory returns a world with so many blocks, and a stopped node that has the first of them, or none if it is wiped.
func awayFromHistory(t *testing.T, blocks int, wiped bool) (*world, *node, []*block.Header) {
	w := newWorld(t, 6, 1)
	n, first := w.nodes[5], w.history(1, 1, 100)
	n.kill()
	if wiped {
		n.disk = memfs.New()
	}
	return w, n, append(first, w.history(1, blocks-1, 100)...)
}

func TestAFalseCheckpointCostsAFollowerNoBlock(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		seq  uint64
		want chain.Standing
	}{"lower": {2, chain.Contradicted}, "equal": {5, chain.Contradicted}, "higher": {20, chain.Unreached}, "the highest": {store.MaxSeq, chain.Unreached}} {
		for _, wiped := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				w, n, headers := awayFromHistory(t, 5, wiped)
				n.tellsAtMost(6)
				f := n.restartAt(nil, w.foreign(c.seq))
				if w.ready(n); !n.holds(headers...) {
					t.Error("it was ready without the blocks")
				}
				w.spread(w.nodes[0].publish(100))
				if origin, rest := w.origin(f); len(origin) != 0 || len(rest) != 6 {
					t.Errorf("the stream began at %v, with %d events", origin, len(rest))
				}
				n.wantStandings(c.want)

				n.restartAt(nil)
				if n.wantStandings(); n.Store.Beginning() != nil {
					t.Errorf("the store begins at %v", n.Store.Beginning())
				}
			})
		}
	}
}

func TestAFalseCheckpointMakesNoProducerSkipANumber(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n := w.nodes[0]
	w.history(1, 3, 100)
	n.tellsAtMost(5)
	n.restartAt(memfs.New(), w.foreign(20))
	w.ready(n)
	for _, seq := range []uint64{0, 4, 21} {
		if err := n.answer(w.body(100), seq).Err; !errors.Is(err, chain.ErrNotReady) {
			t.Errorf("a publish of number %d gave %v", seq, err)
		}
	}
	for i, checkpoint := range [][]store.Position{nil, {w.foreign(4)}} {
		n.restartAt(nil, checkpoint...)
		w.ready(n)
		if h := n.publish(100); h.Seq != uint64(4+i) {
			t.Errorf("with the checkpoint %v it signed number %d", checkpoint, h.Seq)
		}
	}
}

func TestARightCheckpointSparesTheBlocksBeforeIt(t *testing.T) {
	t.Parallel()
	for name, at := range map[string]func([]*block.Header) store.Position{
		"in the middle":  func(all []*block.Header) store.Position { return positionOf(all[79]) },
		"at the head":    func(all []*block.Header) store.Position { return positionOf(all[99]) },
		"without a hash": func(all []*block.Header) store.Position { return store.Position{Producer: all[0].Producer, Seq: 80} },
	} {
		for _, wiped := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				w, n, headers := awayFromHistory(t, 100, wiped)
				checkpoint := at(headers)
				f := n.restartAt(nil, checkpoint)
				w.until(2*time.Second, "it is ready", n.Ready)
				want := positionOf(headers[checkpoint.Seq-1])
				if origin, _ := w.origin(f); origin.At(want.Producer) != want {
					t.Errorf("the stream began at %v", origin)
				}
				if w.run(15 * time.Second); n.count("saved_blocks") != 100-want.Seq || !n.holds(headers[want.Seq:]...) {
					t.Errorf("it fetched %d blocks", n.count("saved_blocks"))
				}
				n.wantStandings()
				for _, again := range [][]store.Position{{checkpoint}, {positionOf(headers[9])}, nil} {
					n.restartAt(nil, again...)
					if origin, settled := stream.Origin(n.Store); !settled || origin.At(want.Producer) != want {
						t.Errorf("after a restart with %v it begins at %v", again, origin)
					}
				}
			})
		}
	}
}

func TestAStoreBearsOutItsOwnCheckpointWithoutPeers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	want := positionOf(w.history(1, 5, 100)[2])
	w.isolate(4)
	if origin, rest := w.origin(w.nodes[4].restartAt(nil, want)); origin.At(want.Producer) != want || len(rest) != 2 {
		t.Errorf("the stream began at %v, with %d events", origin, len(rest))
	}
}

func TestACheckpointAMomentAheadOfThePeersHolds(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n := w.nodes[5]
	n.kill()
	w.history(1, 50, 100)
	w.run(15 * time.Second) // live blocks are always taken
	w.isolate(0)
	want := positionOf(w.nodes[0].answer(w.body(100), 0).Header)
	f := n.restartAt(memfs.New(), want)
	w.run(4 * time.Second)
	n.wantStandings(chain.Checking)
	w.isolate()
	origin, _ := w.origin(f)
	if w.ready(n); origin.At(want.Producer) != want || n.count("saved_blocks") > 1 {
		t.Errorf("the stream began at %v, and the node fetched %d blocks", origin, n.count("saved_blocks"))
	}
}

func TestACheckpointOnEitherBranchOfAForkHolds(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 5, 6)
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	var branches []*block.Header
	for i := range 2 {
		body := w.body(100)
		branches = append(branches, w.sign(5, 1, ident.Hash{}, body))
		w.nodes[i].push(branches[i], body)
	}
	w.spread(branches...)
	for _, h := range branches {
		n := w.nodes[4]
		if origin, _ := w.origin(n.restartAt(memfs.New(), positionOf(h))); origin.At(h.Producer) != positionOf(h) {
			t.Errorf("the stream began at %v", origin)
		}
		n.wantStandings()
	}
}

func TestAHeaderOfAnotherNetworkBearsNoCheckpointOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	headers, n := w.history(1, 3, 100), w.nodes[5]
	old := w.sign(0, 20, ident.Hash{}, w.body(100))
	old.Sig = crypto.Sign(keyOf(0), old.Signed("old"))
	w.nodes[1].alter = func(m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Heads:
			for i := range m.Heads {
				m.Heads[i].Through, m.Heads[i].Top = 20, 20
			}
		case *wire.Headers:
			m.Entries = []wire.Entry{{Header: *old}}
		}
		return m
	}
	n.restartAt(memfs.New(), positionOf(old))
	if w.ready(n); !n.holds(headers...) || n.Store.Base(old.Producer) != 1 || n.count("drop_block_signature") == 0 {
		t.Errorf("its history begins at %d, and it says %+v", n.Store.Base(old.Producer), n.Status())
	}
}

func TestACheckpointOlderThanRetentionEndsInAGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	old := w.history(1, 5, 100)
	w.run(window + grace + time.Minute)
	n, next := w.nodes[5], w.nodes[0].publish(100)
	f := n.restartAt(memfs.New(), positionOf(old[1]))
	w.until(3*time.Second, "it is ready", n.Ready)
	origin, got := w.origin(f)
	w.until(10*time.Second, "the stream ends", func() bool {
		got = append(got, events(f)...)
		return slices.ContainsFunc(got, isGap)
	})
	if origin.At(next.Producer).Seq != 2 || len(got) != 1 || got[0].Seq != 3 || got[0].Last != 5 || !n.holds(next) {
		t.Errorf("the stream began at %v, and gave %+v", origin, got)
	}
	n.wantStandings(chain.Outrun)
}

// Every body has expired, and the producer is silent. The header that its peers keep for good is proof enough.
func TestAPositionBeforeAnIdleProducersCheckpointGetsItsGapWithNoPublish(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	old := w.history(1, 3, 100)
	w.run(window + grace + time.Minute)
	n := w.nodes[5]
	n.restartAt(memfs.New(), positionOf(old[2]))
	f := stream.Follow(n.Store, stream.Cursor{}.Advance(positionOf(old[0])))
	w.ready(n)
	var got []stream.Event
	w.until(10*time.Second, "the stream ends", func() bool {
		got = append(got, events(f)...)
		return slices.ContainsFunc(got, isGap)
	})
	if len(got) != 1 || got[0].Seq != 2 || got[0].Last != 3 {
		t.Errorf("the stream gave %+v", got)
	}
}

func TestANetworkThatLostEveryDiskGoesOnFromACheckpointByNumber(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	last, producer := w.history(1, 3, 100)[2], w.nodes[0]
	for _, n := range w.nodes {
		n.kill()
	}
	for _, n := range w.nodes {
		n.restartAt(memfs.New(), positionOf(last))
	}
	w.ready(w.nodes...)
	if err := producer.answer(w.body(100), 0).Err; !errors.Is(err, chain.ErrNotReady) {
		t.Errorf("a publish without a number gave %v", err)
	}
	h := w.confirm(producer.offer(w.body(100), 4))
	w.spread(h, producer.publish(100))
	w.run(2 * time.Second)
	for _, n := range w.nodes {
		if n.wantStandings(); h.Prev != last.Hash || n.Store.BeginsAfter(h.Producer) != positionOf(last) {
			t.Errorf("node %d begins at %v", n.index, n.Store.Beginning())
		}
	}
}

func TestABaseThatWasStoredUncheckedIsChecked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	headers, follower, producer := w.history(1, 3, 100), w.nodes[5], w.nodes[0]
	storeBase := func(n *node, disk *memfs.FS, at store.Position) {
		n.restart(disk)
		if err := n.Store.BeginAfter(at); err != nil {
			t.Fatal(err)
		}
		w.origin(n.restartAt(nil))
		w.ready(n)
	}
	if storeBase(follower, memfs.New(), positionOf(headers[2])); follower.Store.Base(producer.key) != 4 || follower.count("saved_blocks") > 0 {
		t.Errorf("a right base became %d", follower.Store.Base(producer.key))
	}
	if storeBase(follower, memfs.New(), w.foreign(20)); !follower.holds(headers...) {
		t.Error("the follower lacks the blocks below a false base")
	}
	follower.wantStandings(chain.Unreached)
	storeBase(producer, nil, w.foreign(20))
	if h := producer.publish(100); h.Seq != 4 {
		t.Errorf("the producer signed number %d", h.Seq)
	}
	w.run(window) // the store writes its heads every five minutes
	for _, n := range []*node{follower, producer} {
		n.restart(nil)
		if n.wantStandings(); n.Store.Beginning() != nil {
			t.Errorf("node %d still begins at %v", n.index, n.Store.Beginning())
		}
	}
}

func TestACheckpointWaitsForItsProducerToBeListed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 2)
	n, listed := w.nodes[5], w.network
	last := w.history(1, 30, 100)[29]
	unlisted := *listed
	unlisted.Producers = []ident.Key{w.nodes[1].key}
	w.network = &unlisted
	n.restartAt(memfs.New(), positionOf(last))
	w.run(20 * time.Second)
	n.wantStandings(chain.Unlisted)
	n.turn(func() { n.SetNetwork(listed) })
	w.until(5*time.Second, "the checkpoint holds", func() bool { return n.Store.Base(last.Producer) == 31 })
	if n.wantStandings(); n.count("saved_blocks") > 0 {
		t.Errorf("it fetched %d blocks", n.count("saved_blocks"))
	}
}

func TestACheckpointOfManyProducersSparesTheBlocksOfAll(t *testing.T) {
	t.Parallel()
	const size, each = 9, 3
	w := idleWorld(t, size, *published)
	var (
		items      []store.Item
		checkpoint []store.Position
	)
	for i := size; i < *published; i++ {
		var at store.Position
		for range each {
			body := w.body(10)
			h := w.sign(i, at.Seq+1, at.Hash, body)
			items, at = append(items, store.Item{Header: h, Body: body, Age: time.Minute}), positionOf(h)
		}
		checkpoint = append(checkpoint, at)
	}
	running, joiner := w.nodes[:size-1], w.nodes[size-1]
	for _, n := range running {
		n.start()
		n.Store.SaveAll(items, n.env.Now())
		n.restart(nil)
	}
	w.ready(running...)

	began := w.clock.Now()
	f := joiner.restartAt(nil, checkpoint...)
	w.until(5*time.Minute, "the joiner is ready", joiner.Ready)
	t.Logf("ready after %v, having sent %d bytes", w.clock.Now()-began, joiner.sent[wire.Control])
	if origin, _ := w.origin(f); len(origin) != len(checkpoint) || joiner.count("saved_blocks") > 0 {
		t.Errorf("it begins at %d positions, and fetched %d blocks", len(origin), joiner.count("saved_blocks"))
	}
}

func TestAStreamWaitsForTheCheckpointOfAKeyThatIsListedLater(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 2)
	w.nodes[1].publish(100)
	headers := w.history(1, 6, 100)
	listed, n := *w.network, w.nodes[4]
	w.setNetwork(nil, func(to *network.Network) { to.Producers = []ident.Key{w.nodes[1].key} })
	n.restartAt(memfs.New(), positionOf(headers[4]))
	w.ready(n)
	w.run(5 * time.Second)
	w.setNetwork([]*node{n}, func(to *network.Network) { *to = listed })
	if origin, _ := w.origin(stream.FollowFromStart(n.Store)); origin.At(w.nodes[0].key).Seq != 5 {
		t.Errorf("the stream begins after %v", origin.Positions())
	}
}

// afterEveryDiskIsLost restarts all nodes empty, with a checkpoint at block 3. It returns a stream
// without a cursor, which has had the time to begin.
func afterEveryDiskIsLost(t *testing.T) (*world, *stream.Follower) {
	w := newWorld(t, 5, 1)
	last := w.history(1, 3, 100)[2]
	for _, n := range w.nodes {
		n.kill()
	}
	var f *stream.Follower
	for _, n := range w.nodes {
		f = n.restartAt(memfs.New(), positionOf(last))
	}
	w.ready(w.nodes...)
	w.run(15 * time.Second)
	events(f)
	return w, f
}

func (w *world) wantDelivered(f *stream.Follower, h *block.Header) {
	w.t.Helper()
	w.until(15*time.Second, "the stream delivers the block", func() bool {
		return slices.ContainsFunc(events(f), func(e stream.Event) bool { return e.Kind == stream.Block && e.Seq == h.Seq })
	})
}

func TestAStreamThatBeginsAfterEveryDiskIsLostGoesOnFromTheCheckpoint(t *testing.T) {
	t.Parallel()
	w, f := afterEveryDiskIsLost(t)
	w.wantDelivered(f, w.confirm(w.nodes[0].offer(w.body(100), 4)))
}

func TestACheckpointThatItsProducerGivesUpCostsAStreamNoBlock(t *testing.T) {
	t.Parallel()
	w, f := afterEveryDiskIsLost(t)
	producer := w.nodes[0]
	producer.restartAt(nil)
	w.ready(producer)
	w.wantDelivered(f, producer.publish(100))
}

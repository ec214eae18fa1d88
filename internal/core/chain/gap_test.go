package chain_test

import (
	"errors"
	"slices"
	"strings"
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

// archiveWorld has a history of six blocks, of which all nodes have pruned four. The last node still holds the given ones.
func archiveWorld(t *testing.T, size int, kept ...uint64) (w *world, reader, archive *node) {
	w = idleWorld(t, size, 1)
	return w, w.nodes[1], w.keepOnly(kept...)
}

func (w *world) keepOnly(kept ...uint64) (archive *node) {
	var items []store.Item
	var last store.Position
	for seq := uint64(1); seq <= 6; seq++ {
		body := w.body(100)
		h := w.sign(0, seq, last.Hash, body)
		items = append(items, store.Item{Header: h, Body: body})
		last = store.Position{Producer: h.Producer, Seq: seq, Hash: h.Hash}
	}
	archive = w.nodes[len(w.nodes)-1]
	for _, n := range w.nodes {
		s, err := store.Open(n.disk, store.Options{Suite: crypto, Now: w.clock.Now(), Window: window, Grace: grace})
		if err == nil {
			err = s.BeginAfter(store.Position{Producer: last.Producer, Seq: 4, Hash: items[3].Header.Hash})
		}
		for _, item := range items {
			if seq := item.Header.Seq; err == nil && (seq > 4 || n == archive && slices.Contains(kept, seq)) {
				age := map[bool]time.Duration{true: retention}[seq <= 4]
				err = s.Save(item.Header, item.Body, age, w.clock.Now())
			}
		}
		if err != nil {
			w.t.Fatal(err)
		}
		n.start()
	}
	w.ready(w.nodes...)
	w.run(5 * time.Second)
	return archive
}

// wantStream reads a stream from block 1 to its gap or to block 6. A gap is given as its first and last number.
func (n *node) wantStream(within time.Duration, blocks int, gap ...uint64) {
	n.world.t.Helper()
	f := stream.Follow(n.Store, nil)
	var got []stream.Event
	n.world.until(within, "the stream ends or reaches the head", func() bool {
		got = append(got, events(f)...)
		return len(got) == 6 || slices.ContainsFunc(got, isGap)
	})
	var named []uint64
	if end := got[len(got)-1]; isGap(end) {
		got, named = got[:len(got)-1], []uint64{end.Seq, end.Last}
		if at := f.Cursor().At(end.Producer).Seq; at != end.Seq-1 {
			n.world.t.Fatalf("the gap %v leaves the stream at block %d", named, at)
		}
	}
	if len(got) != blocks || !slices.Equal(named, gap) {
		n.world.t.Fatalf("the stream gave %d blocks and the gap %v, want %d and %v", len(got), named, blocks, gap)
	}
}

func TestOneHolderAmongManyContactsPreventsAGap(t *testing.T) {
	t.Parallel()
	w, _, _ := archiveWorld(t, 48, 1, 2, 3, 4)
	for _, reader := range w.nodes[1:6] {
		reader.wantStream(10*time.Second, 6)
		reader.kill()
	}
}

func TestAHolderThatRestartsIsWaitedFor(t *testing.T) {
	t.Parallel()
	w, reader, archive := archiveWorld(t, 5, 1, 2, 3, 4)
	archive.kill()
	reader.peers[archive.index].Gone = true
	delete(reader.peers, archive.index)
	w.clock.After(6*time.Second, archive.start)
	reader.wantStream(15*time.Second, 6)
}

func TestANewStreamAsksAgain(t *testing.T) {
	t.Parallel()
	w, reader, archive := archiveWorld(t, 5, 1, 2, 3, 4)
	archive.kill()
	reader.wantStream(15*time.Second, 0, 1, 4)
	archive.start()
	w.ready(archive)
	reader.wantStream(5*time.Second, 6)
}

func TestAGapCoversOnlyWhatNobodyHolds(t *testing.T) {
	t.Parallel()
	_, reader, _ := archiveWorld(t, 4, 1, 2)
	reader.wantStream(10*time.Second, 2, 3, 4)
	_, reader, _ = archiveWorld(t, 4, 3)
	reader.wantStream(10*time.Second, 0, 1, 2)
}

func TestAHolderWhoseAnswersAreLostIsAskedAgain(t *testing.T) {
	t.Parallel()
	w, reader, archive := archiveWorld(t, 5, 1, 2, 3, 4)
	archive.alter = dropping(wire.TypeHeaders)
	w.clock.After(20*time.Second, func() { archive.alter = nil })
	reader.wantStream(30*time.Second, 6)
}

func TestAMinorityThatDeliversNothingOnlyDelaysAGap(t *testing.T) {
	t.Parallel()
	within := map[wire.Type]time.Duration{wire.TypeHeaders: 2 * time.Minute, wire.TypeChunk: 12 * time.Minute}
	for withheld, last := range map[wire.Type]uint64{wire.TypeHeaders: 4, wire.TypeChunk: 1} {
		_, reader, archive := archiveWorld(t, 5, 1)
		archive.alter = dropping(withheld)
		reader.wantStream(within[withheld], 0, 1, last)
	}
}

func TestASentryAsksItsPeersBeforeItsValidatorGetsAGap(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	validator, sentry := w.nodes[0], w.nodes[1]
	validator.sentry, validator.nat, w.seed = sentry, true, sentry
	w.parted = func(a, b int) bool { return min(a, b) == validator.index && max(a, b) != sentry.index }
	w.keepOnly(1, 2, 4)
	validator.wantStream(20*time.Second, 2, 3, 3)
}

// dropping returns an alter that withholds one type of message.
func dropping(withheld wire.Type) func(wire.Message) wire.Message {
	return func(m wire.Message) wire.Message {
		if m.Type() == withheld {
			return nil
		}
		return m
	}
}

func TestANodeThatHearsNobodyGivesNoGapThoughItNeedsNoConfirmations(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 2, 1)
	w.network.Confirmations = 0
	w.keepOnly(1, 2, 3, 4)
	w.isolate(1)
	w.clock.After(25*time.Second, func() { w.isolate() })
	w.nodes[0].wantStream(time.Minute, 6)
}

func TestASoleNodeGivesAGap(t *testing.T) {
	t.Parallel()
	idleWorld(t, 1, 1).keepOnly().wantStream(5*time.Second, 0, 1, 4)
}

func TestANodeThatThrottlesAProducerDoesNotGiveItsBlocksUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n, late := w.nodes[1], w.nodes[4]
	strict := *w.network
	strict.Limits.BlocksPerSecond = 0.00001
	n.turn(func() { n.SetNetwork(&strict) })
	var last *block.Header
	for range 6 {
		last = w.nodes[0].publish(100)
	}
	late.checkpoint = []store.Position{{Producer: last.Producer, Seq: last.Seq, Hash: last.Hash}}
	late.restart(memfs.New())
	w.run(2 * time.Minute)
	if base := n.Store.Base(last.Producer); base != 1 || n.holds(last) {
		t.Errorf("history begins at %d, and the node holds the last block: %v", base, n.holds(last))
	}
}

func TestAKeyDeletedFromTheFileGetsAGapOnlyIfNoPeerHasItsBlocks(t *testing.T) {
	t.Parallel()
	w, reader, archive := archiveWorld(t, 5, 1, 2, 3, 4)
	w.setNetwork(w.nodes, func(n *network.Network) { n.Producers = nil })
	f := stream.Follow(reader.Store, nil)
	for range 60 {
		if got := events(f); len(got) > 0 {
			t.Fatalf("the stream gave %+v", got)
		}
		w.run(time.Second)
	}
	archive.kill()
	reader.restart(nil)
	reader.wantStream(time.Minute, 0, 1, 4)
}

func TestAMissingBlockOfADeletedKeyEndsInAGapOnceNobodyHasIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	headers := w.history(1, 2, 100)
	w.nodes[0].kill()
	for _, n := range w.nodes[1:] {
		if err := n.Store.SaveHeaders(w.sign(0, 3, headers[1].Hash, w.body(10))); err != nil {
			t.Fatal(err)
		}
	}
	w.setNetwork(w.nodes, func(n *network.Network) { n.Producers = nil })
	w.nodes[1].wantStream(time.Minute, 2, 3, 3)
}

// hideSegments moves a node's segment files away, and returns what brings them back.
func (n *node) hideSegments() (restore func()) {
	files, err := n.disk.List()
	rename := func(from, to string) {
		for name := range files {
			if strings.HasSuffix(name, ".seg") {
				err = errors.Join(err, n.disk.Rename(name+from, name+to))
			}
		}
		if err != nil {
			n.world.t.Fatal(err)
		}
	}
	rename("", ".away")
	return func() { rename(".away", "") }
}

func TestBlocksThatADiskFailsToReadForAWhileAreNoGap(t *testing.T) {
	t.Parallel()
	for _, ownDisk := range []bool{true, false} {
		w, reader, archive := archiveWorld(t, 4, 1, 2, 3, 4)
		if ownDisk {
			reader = archive
		}
		first := archive.Store.Headers(w.nodes[0].key, 1)[0]
		w.clock.After(8*time.Second, archive.hideSegments())
		if _, err := archive.Store.Read(first); err == nil {
			t.Fatal("the block still reads")
		}
		reader.wantStream(time.Minute, 6)
	}
}

func TestAPeerWhoseDiskIsAwayForAMinuteIsWaitedFor(t *testing.T) {
	t.Parallel()
	w, reader, archive := archiveWorld(t, 4, 1, 2, 3, 4)
	first := archive.Store.Headers(w.nodes[0].key, 1)[0]
	w.clock.After(time.Minute, archive.hideSegments())
	if _, err := archive.Store.Read(first); err == nil {
		t.Fatal("the block still reads")
	}
	reader.wantStream(3*time.Minute, 6)
}

func TestAMinorityThatStaysUnsureHasNoLastingVeto(t *testing.T) {
	t.Parallel()
	_, reader, liar := archiveWorld(t, 5)
	liar.alter = func(m wire.Message) wire.Message {
		if headers, ok := m.(*wire.Headers); ok {
			return &wire.Headers{Producer: headers.Producer, Nonce: headers.Nonce, Unsure: true}
		}
		return m
	}
	reader.wantStream(11*time.Minute, 0, 1, 4)
}

func TestBlocksThatStayUnreadableEndInAGap(t *testing.T) {
	t.Parallel()
	w, _, archive := archiveWorld(t, 4, 1, 2, 3, 4)
	first := archive.Store.Headers(w.nodes[0].key, 1)[0]
	archive.hideSegments()
	if _, err := archive.Store.Read(first); err == nil {
		t.Fatal("the block still reads")
	}
	archive.wantStream(3*time.Minute, 0, 1, 4)
}

func TestExpiredBlocksAreFetchedFromAContactsContact(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	reader, archive := w.nodes[1], w.nodes[5]
	w.parted = func(a, b int) bool { return min(a, b) == reader.index && max(a, b) == archive.index }
	w.keepOnly(1, 2, 3, 4)
	reader.wantStream(time.Minute, 6)
}

func TestAContactsContactThatSendsNothingDoesNotPreventAGap(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	reader, archive := w.nodes[1], w.nodes[5]
	w.parted = func(a, b int) bool { return min(a, b) == reader.index && max(a, b) == archive.index }
	w.keepOnly(1, 2, 3, 4)
	archive.alter = mute
	reader.wantStream(time.Minute, 0, 1, 4)
}

func TestAGapSkipsNothingOfAHolderThatWasNoContact(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	reader, archive := w.nodes[1], w.nodes[5]
	w.parted = func(a, b int) bool { return min(a, b) == reader.index && max(a, b) == archive.index }
	w.keepOnly(1, 2, 3, 4)
	w.isolate(archive.index)
	if err := archive.Store.Consumers.Create("archive", nil); err != nil {
		t.Fatal(err)
	}
	reader.wantStream(time.Minute, 0, 1, 4)
	w.isolate()
	w.redial()
	reader.wantStream(time.Minute, 6)
}

func TestAGapSkipsNothingOfAHolderThatSentNothingForTenMinutes(t *testing.T) {
	t.Parallel()
	w, reader, archive := archiveWorld(t, 5, 1, 2, 3, 4)
	archive.alter = mute
	if err := archive.Store.Consumers.Create("archive", nil); err != nil {
		t.Fatal(err)
	}
	asked := w.clock.Now()
	if reader.wantStream(11*time.Minute, 0, 1, 1); w.clock.Now()-asked < 10*time.Minute {
		t.Errorf("the gap came after only %v", w.clock.Now()-asked)
	}
	archive.alter = nil
	reader.wantStream(time.Minute, 6)
}

func TestAPeerThatSaidNoLongAgoIsAskedAgain(t *testing.T) { changeHolder(t, 3*time.Minute) }

func TestAPeerThatGetsTheBlocksJustAfterItSaidNoPreventsAGap(t *testing.T) {
	t.Parallel()
	changeHolder(t, 130*time.Second)
}

// changeHolder has the holder of some expired blocks send none and die, when a peer that has said no comes back with them.
func changeHolder(t *testing.T, after time.Duration) {
	w, reader, archive := archiveWorld(t, 5, 1, 2, 3, 4)
	other, kept := w.nodes[2], archive.disk.Clone()
	archive.alter = mute
	dropHeads := func(m wire.Message) wire.Message {
		if heads, ok := m.(*wire.Heads); ok {
			heads.Heads = nil // as if its blocks lay below a hole, so that only a search finds them
		}
		return m
	}
	w.clock.After(after, func() {
		other.alter = dropHeads
		other.restart(kept)
		archive.kill()
	})
	reader.wantStream(5*time.Minute, 6)
}

func TestABusyHolderIsWaitedFor(t *testing.T) {
	t.Parallel()
	for _, lossy := range []bool{false, true} {
		w, reader, archive := archiveWorld(t, 5, 1, 2, 3, 4)
		began := w.clock.Now()
		archive.alter = func(m wire.Message) wire.Message {
			waited := w.clock.Now() - began
			switch m := m.(type) {
			case *wire.Chunk:
				if waited < 3*time.Minute {
					return &wire.Lack{Block: m.Block, ID: m.ID, Why: wire.Busy}
				}
			case *wire.Headers:
				if lossy && 28*time.Second < waited && waited < 40*time.Second {
					return nil
				}
			}
			return m
		}
		reader.wantStream(5*time.Minute, 6)
	}
}

func TestAStartThatWaitsForAFullShareStillGivesAGap(t *testing.T) {
	t.Parallel()
	w, reader, _ := archiveWorld(t, 5)
	reader.kill()
	w.network = network.New(w.network.Name, w.network.Beta, []ident.Key{w.nodes[0].key, w.nodes[1].key}, nil)
	w.nodes[0].publish(3_000_000)
	reader.restart(nil)
	w.ready(reader)
	reader.kill()
	reader.disk.SetCapacity(reader.disk.Used() + 500_000)
	w.nodes[0].publish(200_000)
	reader.restart(nil)
	w.until(10*time.Second, "it is over its share", func() bool { return reader.limits(w.nodes[0], chain.OverShare) })
	reader.wantStream(time.Minute, 0, 1, 4)
	if reader.Ready() {
		t.Error("it is ready without the last block")
	}
}

func TestAStartThatWaitsForAFullDiskStillGivesAGap(t *testing.T) {
	t.Parallel()
	w, reader, _ := archiveWorld(t, 5)
	reader.kill()
	reader.disk.SetCapacity(reader.disk.Used() + 20_000)
	w.nodes[0].publish(500_000)
	reader.restart(nil)
	reader.wantStream(time.Minute, 0, 1, 4)
	if reader.Ready() {
		t.Error("it is ready without the last block")
	}
}

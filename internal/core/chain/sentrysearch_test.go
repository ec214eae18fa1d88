package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// passingWorld has a reader, and a sentry whose validator alone keeps some expired blocks.
func passingWorld(t *testing.T) (w *world, reader, sentry, validator *node) {
	w = idleWorld(t, 6, 1)
	reader, sentry, validator = w.nodes[1], w.nodes[4], w.nodes[5]
	validator.sentry, validator.nat = sentry, true
	w.parted = func(a, b int) bool { return max(a, b) == validator.index && min(a, b) != sentry.index }
	w.keepOnly(1, 2, 3, 4)
	return w, reader, sentry, validator
}

// searchOf returns a search for the first block of a producer that nobody knows.
func searchOf(producer int) *wire.List {
	return &wire.List{Producer: wire.Producer(producer), Nonce: 1, Search: true, Spans: []wire.Span{{First: 1, Last: 1}}}
}

// watchDenials returns the producers for which a node says that it has no block.
func (n *node) watchDenials() map[wire.Producer]bool {
	denied := map[wire.Producer]bool{}
	n.alter = func(m wire.Message) wire.Message {
		if h, ok := m.(*wire.Headers); ok && h.End && len(h.Entries) == 0 {
			denied[h.Producer] = true
		}
		return m
	}
	return denied
}

func TestASentryEndsMoreSearchesThanItHasRoomFor(t *testing.T) {
	t.Parallel()
	const searches = 400
	w, reader, sentry, _ := passingWorld(t)
	denied := sentry.watchDenials()
	w.clock.Every(time.Second, func() {
		for i := 1; i <= searches; i++ {
			if !denied[wire.Producer(i)] {
				w.clock.After(time.Duration(i)*time.Millisecond, func() { sentry.receive(reader, searchOf(i)) })
			}
		}
	})
	w.until(time.Minute, "every search is answered", func() bool { return len(denied) >= searches })
}

func TestASentryDoesNotAnswerForAValidatorThatItHasHardlyAsked(t *testing.T) {
	t.Parallel()
	w, reader, sentry, validator := passingWorld(t)
	denied := sentry.watchDenials()
	validator.alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeHeaders {
			return nil
		}
		return m
	}
	w.clock.Every(8*time.Second, func() { sentry.receive(reader, searchOf(1)) })
	w.run(time.Minute)
	if denied[1] {
		t.Error("the sentry says no after a few lost answers")
	}
}

func TestASentryThatHasRestartedGivesItsValidatorTheTimeToCall(t *testing.T) {
	t.Parallel()
	w, reader, sentry, validator := passingWorld(t)
	walled := w.parted
	w.parted = func(a, b int) bool { return max(a, b) == validator.index }
	sentry.restart(nil)
	w.clock.After(5*time.Second, func() { w.parted = walled })
	reader.wantStream(30*time.Second, 6)
}

func TestASentryPassesOnThatItsValidatorsDiskIsAway(t *testing.T) {
	t.Parallel()
	w, reader, _, validator := passingWorld(t)
	first := validator.Store.Headers(w.nodes[0].key, 1)[0]
	w.clock.After(8*time.Second, validator.hideSegments())
	if _, err := validator.Store.Read(first); err == nil {
		t.Fatal("the block still reads")
	}
	reader.wantStream(time.Minute, 6)
}

func TestADeletedKeysBlocksBehindASentryAreNoGapHoweverLongTheSearchLasts(t *testing.T) {
	t.Parallel()
	w, reader, _, validator := passingWorld(t)
	if err := validator.Store.Consumers.Create("archiver", nil); err != nil {
		t.Fatal(err)
	}
	w.setNetwork(w.nodes, func(n *network.Network) { n.Producers = nil })
	f := stream.Follow(reader.Store, nil)
	for range 12 * 60 {
		if got := events(f); len(got) > 0 {
			t.Fatalf("the stream gave %+v", got)
		}
		w.run(time.Second)
	}
	validator.kill()
	reader.wantStream(time.Minute, 0, 1, 6)
}

func TestAGapComesSoonThoughAllNodesSeekAtOnce(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 8, 1)
	sentry, validator := w.nodes[6], w.nodes[7]
	validator.sentry, validator.nat = sentry, true
	w.parted = func(a, b int) bool { return max(a, b) == validator.index && min(a, b) != sentry.index }
	w.keepOnly()
	var open []*stream.Follower
	for _, n := range w.nodes[:7] {
		open = append(open, stream.Follow(n.Store, nil))
	}
	// A search begins at the next tick, and lasts for a poll and a few round trips.
	const search = 3 * time.Second
	w.until(search, "every stream has its gap", func() bool {
		open = slices.DeleteFunc(open, func(f *stream.Follower) bool { return slices.ContainsFunc(events(f), isGap) })
		return len(open) == 0
	})
	validator.wantStream(search+2*time.Second, 0, 1, 4) // its own tick, and the repeat of its List
}

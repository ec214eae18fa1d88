package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// The contacts drop all that the archive says. TestExpiredBlocksAreFetchedFromAContactsContact has honest ones.
func TestMostContactsCannotForceAGap(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a gap for blocks that the archive holds")
	w := idleWorld(t, 6, 1)
	reader, archive := w.nodes[1], w.nodes[5]
	w.parted = func(a, b int) bool { return min(a, b) == reader.index && max(a, b) == archive.index }
	w.keepOnly(1, 2, 3, 4)
	w.isolate(archive.index)
	for _, contact := range w.nodes[:archive.index] {
		contact.strangers = 1
	}
	f := stream.Follow(reader.Store, nil)
	var got []stream.Event
	w.until(time.Minute, "the stream moves", func() bool {
		got = events(f)
		return len(got) > 0
	})
	if isGap(got[0]) && archive.Store.Preferred(got[0].Producer, got[0].Seq) != nil {
		t.Error("the stream has a gap for blocks that the archive holds")
	}
}

func TestMostContactsCannotConfirmABlockThatTheyWithhold(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "no honest node can get it")
	w := besideFullDisks(t)
	for _, contact := range w.nodes[1:4] {
		contact.alter = mute
	}
	p := w.nodes[0].answer(w.body(100_000), 0)
	if w.run(time.Minute); p.Confirmed && !w.nodes[4].holds(p.Header) && !w.nodes[5].holds(p.Header) {
		t.Error("the block is confirmed, and no honest node can get it")
	}
}

package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestADeadNodeDelaysAGapBehindTwoSentriesOnlyOnce(t *testing.T) {
	t.Parallel()
	all, oneDead := gapBehindTwoSentries(t, false), gapBehindTwoSentries(t, true)
	if t.Log(all, oneDead); oneDead-all >= 2*log.GoneAfter {
		t.Error("the dead node was waited for twice")
	}
}

// gapBehindTwoSentries returns how long a gap takes. One sentry first ends a search for a stream of its own, and the other is asked again.
func gapBehindTwoSentries(t *testing.T, oneDead bool) time.Duration {
	w := idleWorld(t, 8, 1)
	reader, sentries := w.nodes[1], w.nodes[2:4]
	reader.sentry, reader.secondSentry = sentries[0], sentries[1]
	w.walled = func(a, b int) bool { return (a == 1 || b == 1) && a+b != 3 && a+b != 4 || a+b == 1 }
	w.isolate()
	w.keepOnly()
	if oneDead {
		w.nodes[6].kill()
	}
	w.run(time.Minute)
	own := stream.Follow(sentries[0].Store, nil)
	events(own)
	w.run(2 * time.Second)
	f, began := stream.Follow(reader.Store, nil), w.clock.Now()
	w.until(time.Minute, "the stream has its gap", func() bool {
		events(own)
		return slices.ContainsFunc(events(f), isGap)
	})
	return w.clock.Now() - began
}

func TestANodeThatOneSearchFoundGoneCountsInTheNextIfItIsBack(t *testing.T) {
	t.Parallel()
	_, reader, archive := archiveWorld(t, 6, 1, 2, 3, 4)
	archive.kill()
	reader.wantStream(time.Minute, 0, 1, 4)
	archive.start()
	reader.wantStream(time.Minute, 6)
}

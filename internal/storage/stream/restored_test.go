package stream_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// whileWaiting has a node hold some blocks below a reader at 80, and get others that are published a minute later.
// It returns the stream as it is once those have had their Patience.
func whileWaiting(t *testing.T, held, published []store.Item) (*stream.Follower, *reader) {
	var now time.Duration
	s, r := storeWith(t, held...), readerOf(t, signed(80))
	f := stream.Follow(s, r.place())
	f.ShareWaits(stream.NewWaits(func() time.Duration { return now }, func() bool { return true }))
	expect(t, f, "")
	now = time.Minute
	st.Save(t, s, now, published...)
	r.drain(f)
	now += stream.Patience
	return f, r
}

func TestALostBlockThatIsSignedAgainShowsNoFork(t *testing.T) {
	items := signed(47)
	for name, again := range map[string][]store.Item{
		"the first of a hole": items[34:35],
		"the last":            items[36:37],
		"all":                 items[34:37],
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := whileWaiting(t, slices.Concat(items[:34], items[37:]), again)
			if expect(t, f, ""); !f.Waiting() {
				t.Error("the stream no longer waits")
			}
		})
	}
}

func TestANewBlockShowsAForkThoughOthersAreHeldAboveItOrSignedAgainBelow(t *testing.T) {
	items := signed(47)
	for name, c := range map[string]struct{ held, published []store.Item }{
		"below a block of another branch": {slices.Concat(items[:34], items[37:]), signed(37, otherBytes(35, 37))[34:]},
		"above a hole":                    {slices.Concat(items[:34], items[37:46]), signed(47, otherBytes(47, 47))[46:]},
		"above a filled one":              {slices.Concat(items[:34], items[35:46]), append(signed(47, otherBytes(47, 47))[46:], items[34])},
	} {
		t.Run(name, func(t *testing.T) {
			f, r := whileWaiting(t, c.held, c.published)
			if r.drain(f); !r.got[st.After(c.published[0])] {
				t.Error("the new block is still held back")
			}
		})
	}
}

package stream_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// trailingCursor returns the cursor that an earlier release gave a reader of over 24 blocks.
func trailingCursor(t *testing.T, took []store.Item) stream.Cursor {
	const length = 24
	last := len(took) - 1
	b := append(st.After(took[last]).Append(nil), length)
	for _, item := range took[last-length : last] {
		b = append(b, item.Header.Hash[:4]...)
	}
	marks, ok := position.ParseOldCursor("c2", b)
	if !ok {
		t.Fatal("the cursor does not parse")
	}
	return marks
}

// A new node gets the newest block before the older ones. The key has never forked.
func TestAnOldCursorWaitsForTheBlocksOfItsTrail(t *testing.T) {
	items := signed(41)
	begin := func(t *testing.T, now *time.Duration, ready *bool) (*store.Store, *stream.Follower) {
		s := storeWith(t, items[40])
		f := stream.Follow(s, trailingCursor(t, items[:40]))
		f.ShareWaits(stream.NewWaits(func() time.Duration { return *now }, func() bool { return *ready }))
		return s, f
	}
	for name, c := range map[string]struct {
		now   time.Duration
		ready bool
	}{"on a node that catches up": {now: time.Minute}, "on a ready node": {ready: true}} {
		t.Run(name, func(t *testing.T) {
			s, f := begin(t, &c.now, &c.ready)
			for _, item := range items[:40] {
				expect(t, f, "")
				st.Save(t, s, 0, item)
			}
			expect(t, f, "a41")
			expect(t, stream.Follow(s, f.Cursor()), "")
		})
	}
	t.Run("but not if they never come", func(t *testing.T) {
		now, ready := time.Duration(0), true
		_, f := begin(t, &now, &ready)
		if expect(t, f, ""); !f.Waiting() {
			t.Error("nobody would ask the stream again")
		}
		now = stream.Patience
		expect(t, f, "a41")
	})
	t.Run("nor if the history begins above them", func(t *testing.T) {
		s, f := begin(t, new(time.Duration), new(bool))
		expect(t, f, "")
		st.Must(t, s.BeginAfter(st.After(items[39])))
		expect(t, f, "a41")
	})
}

package stream_test

import (
	"testing"
	"time"

	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestPruningDoesNotHideThatAKeyHasPublishedBelowAReader(t *testing.T) {
	other, r := signed(34, otherBytes(34, 34)), readerOf(t, signed(80))
	s, now := storeWith(t, other[:33]...), st.Retention
	f := stream.Follow(s, r.place())
	f.ShareWaits(stream.NewWaits(func() time.Duration { return now }, func() bool { return true }))
	r.drain(f)
	now += time.Second
	st.Save(t, s, now, other[33])
	r.drain(f)
	now += time.Second
	if st.Must(t, s.Prune(now)); s.Has(other[32].Header) {
		t.Fatal("block 33 was not pruned")
	}
	r.drain(f)
	now += stream.Patience
	r.drain(f)
	r.want(other[33:], 0)
}

func TestTheFirstBlockBelowAReaderShowsAForkToANodeThatHeldNone(t *testing.T) {
	for name, c := range map[string]struct {
		age  time.Duration
		want bool
	}{"new": {want: true}, "from before the reader came": {age: 2 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			other, r := signed(34, otherBytes(34, 34)), readerOf(t, signed(80))
			s, now := storeWith(t, other[:33]...), st.Retention
			st.Must(t, s.Prune(now))
			waits := stream.NewWaits(func() time.Duration { return now }, func() bool { return true })
			poll := func() {
				f := stream.Follow(s, r.place())
				f.ShareWaits(waits)
				r.drain(f)
			}
			poll()
			now += time.Minute
			other[33].Age = c.age
			st.Save(t, s, now, other[33])
			poll()
			now += stream.Patience
			if poll(); r.got[st.After(other[33])] != c.want {
				t.Errorf("the reader has the block: %v", !c.want)
			}
		})
	}
}

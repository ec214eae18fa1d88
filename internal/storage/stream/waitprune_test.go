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

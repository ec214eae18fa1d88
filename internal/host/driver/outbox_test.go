package driver

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// clearSealer writes a counter and a message's type, once its gate is closed.
type clearSealer struct{ gate chan struct{} }

func (s clearSealer) AppendSealed(b []byte, h wire.Header, m wire.Message) []byte {
	<-s.gate
	return fmt.Appendf(b, "%d %T", h.Counter, m)
}

func TestJoinedRunsUseEachCounterOnceWithTheirManifestsFirst(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		s, stripe := clearSealer{make(chan struct{})}, []wire.Message{&wire.Manifest{}, &wire.Shred{}}
		close(s.gate)
		r.do(t, func() {
			for _, counter := range []uint32{0, 2, 4, 7} { // the third would lead by too much, and 6 was sealed by the core
				r.Send(wire.Datagram{Run: &wire.Run{Sealer: s, First: wire.Header{Counter: counter}, Messages: stripe, Lead: 2}})
			}
		})
		for _, want := range []string{
			"0 *wire.Manifest", "1 *wire.Manifest", "2 *wire.Shred", "3 *wire.Shred",
			"4 *wire.Manifest", "5 *wire.Shred", "7 *wire.Manifest", "8 *wire.Shred",
		} {
			if got := <-r.pipe.out; got != want {
				t.Fatalf("got %s, want %s", got, want)
			}
		}
	})
}

func TestMemoryComesBackOnlyOnceTheSenderHasSealedIt(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	scenario(t, func(t *testing.T, r *rig) {
		s, back := clearSealer{make(chan struct{})}, false
		r.do(t, func() {
			r.Send(wire.Datagram{Run: &wire.Run{Sealer: s, Messages: slices.Repeat([]wire.Message{&wire.Shred{}}, FullBatch)}})
			r.AfterSealing(func() { back = true })
		})
		r.do(t, func() {})
		if synctest.Wait(); back {
			t.Error("it came back while the sender had it")
		}
		close(s.gate)
		synctest.Wait()
		r.do(t, func() {})
		if synctest.Wait(); !back {
			t.Error("it has not come back")
		}
	})
}

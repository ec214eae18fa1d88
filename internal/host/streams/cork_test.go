package streams

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestACorkHoldsPacketsBackButNotThoseOfOtherServices(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		took := func(from, to net.Conn, size int) time.Duration {
			began := time.Now()
			go func() { _, _ = from.Write(make([]byte, size)) }()
			_, err := io.ReadFull(to, make([]byte, size))
			must(t, err)
			return time.Since(began)
		}
		const long = time.Second / 2
		near, far := a.connect(t, b, "corked")
		near.Cork(long)
		if d := took(near, far, 1); d < long || d > 2*long {
			t.Errorf("a corked byte took %v", d)
		}
		near.Cork(time.Hour)
		time.AfterFunc(long, near.Uncork)
		if d := took(near, far, 1); d < long || d > 2*long {
			t.Errorf("a byte that was uncorked took %v", d)
		}
		other, otherFar := a.connect(t, b, "other")
		near.Cork(time.Hour)
		if d := took(other, otherFar, 1); d > long/2 {
			t.Errorf("another service's byte took %v", d)
		}
	})
}

func TestAFlushThatWasDueBeforeACorkTakesNothingFromBehindIt(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		near, _ := a.connect(t, b, "corked")
		time.Sleep(time.Second)
		r := near.connection.remote
		a.mu.Lock()
		r.pending, r.unsent = append(r.pending, &wire.Packet{}), 2
		a.packetConn.release(r)
		r.pending = append(r.pending, &wire.Packet{})
		a.mu.Unlock()
		time.Sleep(time.Second)
		a.mu.Lock()
		defer a.mu.Unlock()
		if len(r.pending) != 1 {
			t.Errorf("%d packets are held, want 1", len(r.pending))
		}
	})
}

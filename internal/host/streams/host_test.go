package streams

import (
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/larkcast/larkcast/internal/core/mesh"
	"github.com/larkcast/larkcast/internal/core/mesh/meshtest"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/tunnel"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// node is a host on a real mesh.
type node struct {
	*Host
	mesh   *meshtest.Node
	tunnel *tunnel.Tunnel
	deaf   atomic.Bool // to the packets of streams
}

func (n *node) Deliver(from *tunnel.Path, data []byte) tunnel.Fate {
	if n.deaf.Load() {
		return tunnel.Dropped
	}
	return n.Host.Deliver(from, data)
}

// pair runs a test on two nodes in virtual time.
func pair(t *testing.T, test func(t *testing.T, a, b *node)) {
	synctest.Test(t, func(t *testing.T) {
		var owner sync.Mutex
		w, nodes := meshtest.New(), []*node{{}, {}}
		for _, n := range nodes {
			w.Add(func(m *meshtest.Node) {
				do := func(f func()) error {
					owner.Lock()
					defer owner.Unlock()
					m.Do(f)
					return nil
				}
				n.mesh, n.Host = m, New(Config{Self: m.Key, Do: do, Tunnel: func() *tunnel.Tunnel { return n.tunnel }, Count: m.Env.Add, Offer: func([]string) {}})
				n.tunnel = tunnel.New(tunnel.Config{Env: m.Env, Overlay: m.Overlay, Uplink: m.Uplink, Busy: func() bool { return false }, Host: n})
				m.Register(mesh.Service{
					Families: []wire.Family{wire.FamilyStreams}, Renewed: n.tunnel.Renewed, Closed: n.tunnel.Closed, Flush: n.tunnel.Flush,
					Handle: func(from *peer.Peer, m wire.Message, _ time.Duration) { n.tunnel.Handle(from, m) },
				})
			})
			defer n.Close()
		}
		w.Run(time.Second)
		go func() {
			for step := 5 * time.Millisecond; t.Context().Err() == nil; {
				select {
				case <-time.After(step):
				case <-t.Context().Done():
				}
				owner.Lock()
				w.Run(step)
				owner.Unlock()
			}
		}()
		test(t, nodes[0], nodes[1])
	})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (n *node) connect(t *testing.T, to *node, service string) (near *Stream, far net.Conn) {
	t.Helper()
	l, err := to.Listen(service)
	must(t, err)
	defer l.Close()
	near, err = n.Dial(t.Context(), to.mesh.Key, service)
	must(t, err)
	far, err = l.Accept()
	must(t, err)
	return near, far
}

func (n *node) connections() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.limits.open) + len(n.dialed)
}

func (n *node) counted(name string) (count uint64) {
	_ = n.config.Do(func() {
		for counter, value := range n.mesh.Env.Counts() {
			if string(counter) == name {
				count = value
			}
		}
	})
	return count
}

func TestAConnectionLastsForAsLongAsEitherEndHasAStream(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		near, far := a.connect(t, b, "quiet")
		time.Sleep(2 * idleLimit)
		_, err := near.Write([]byte("late"))
		must(t, errors.Join(err, near.Close()))
		time.Sleep(2 * idleLimit)
		if got, err := io.ReadAll(far); string(got) != "late" || err != nil {
			t.Errorf("read %q, %v", got, err)
		}
		must(t, far.Close())
		if time.Sleep(idleLimit + time.Second); a.connections()+b.connections() > 0 {
			t.Errorf("%d and %d connections are left", a.connections(), b.connections())
		}
	})
}

func TestACallerThatWasPausedIsServedAgainAtOnce(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		old, _ := a.connect(t, b, "echo")
		time.Sleep(time.Second)
		_ = b.config.Do(func() { b.tunnel.Closed(b.mesh.Peer(a.mesh)) }) // as when it evicts a silent peer, which only gets new keys
		time.Sleep(2 * time.Second)
		began := time.Now()
		a.connect(t, b, "echo")
		if _, err := old.Read(make([]byte, 1)); !errors.Is(err, ErrUnreachable) || time.Since(began) > time.Second {
			t.Errorf("after %v, the old stream gives %v", time.Since(began), err)
		}
	})
}

func TestAPeerCannotKeepAConnectionOrItsPlaceForGood(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		near, _ := a.connect(t, b, "clingy")
		must(t, near.Close())
		if time.Sleep(lingerFor + 2*keepEvery); a.connections() > 0 {
			t.Error("the connection is still open")
		}
		near, _ = a.connect(t, b, "clingy")
		a.mu.Lock()
		for i := range maxDialed - 1 {
			a.dialed[target{service: fmt.Sprint(i)}] = &attempt{}
		}
		a.mu.Unlock()
		if _, err := a.Dial(t.Context(), b.mesh.Key, "more"); !errors.Is(err, ErrTooMany) {
			t.Errorf("with every connection in use a dial gave %v", err)
		}
		must(t, near.Close())
		a.connect(t, b, "more")
	})
}

func TestADialWorksAfterAnyPause(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		for pause := idleLimit - 1200*time.Millisecond; pause < idleLimit+200*time.Millisecond; pause += meshtest.OneWay {
			near, far := a.connect(t, b, "rare")
			must(t, far.Close())
			time.Sleep(time.Second)
			must(t, near.Close())
			time.Sleep(pause)
		}
	})
}

func TestAPeerOverItsLimitsIsToldThatTheNodeIsBusy(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		for i := range peerAccepted {
			a.connect(t, b, fmt.Sprint("held", i))
		}
		_, err := b.Listen("more")
		must(t, err)
		if _, err := a.Dial(t.Context(), b.mesh.Key, "more"); !errors.Is(err, ErrPeerBusy) {
			t.Errorf("one more connection gave %v", err)
		}
		var flood sync.WaitGroup
		// These end at once, so few may be under way together. Their rate is over the limit in any order.
		for i := range originBurst + 1 {
			flood.Go(func() {
				if _, err := a.Dial(t.Context(), b.mesh.Key, fmt.Sprint("absent", i)); !errors.Is(err, ErrPeerBusy) && !errors.Is(err, ErrNoService) {
					t.Errorf("a dial gave %v", err)
				}
			})
		}
		flood.Wait()
		if b.connections() != peerAccepted || b.counted("drop_stream_connection") == 0 || b.counted("drop_stream_handshake") == 0 {
			t.Errorf("%d connections are open, and %d handshakes were refused", b.connections(), b.counted("drop_stream_handshake"))
		}
	})
}

func (n *node) memory() (use int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.limits.open {
		use += c.meter.use()
	}
	return use
}

func TestTinyFramesThatNobodyReadsTakeBoundedMemory(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		for i := range peerAccepted {
			service := fmt.Sprint("unread", i)
			_, err := b.Listen(service)
			must(t, err)
			for range MaxStreams {
				s, err := a.Dial(t.Context(), b.mesh.Key, service)
				must(t, err)
				go func() {
					for rest := make([]byte, streamWindow); err == nil || errors.Is(err, quic.ErrWriteLimitReached); {
						_, err = s.stream.WriteWithLimit(rest, func(most int) int { return min(most, 8) })
					}
				}()
			}
		}
		time.Sleep(idleLimit)
		runtime.GC()
		runtime.ReadMemStats(&after)
		grown := int(after.HeapAlloc - before.HeapAlloc)
		t.Logf("the heap grew by %d bytes, and the meters say %d", grown, b.memory())
		if b.counted("drop_stream_memory") == 0 || grown > originMemory+5<<20 { // with what the sender and the test hold
			t.Errorf("%d connections were closed", b.counted("drop_stream_memory"))
		}
	})
}

func TestMemoryIsGivenBackAsStreamsAreReadOrClosed(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		for _, size := range []int64{1 << 20, 10, 0} {
			near, far := a.connect(t, b, "bulk")
			go func() {
				_, _ = near.Write(make([]byte, 1<<20))
				near.Close()
			}()
			_, err := io.CopyN(io.Discard, far, size)
			must(t, err)
			if time.Sleep(time.Second); size == 1<<20 && b.memory() > 4*span {
				t.Errorf("%d bytes are counted after all were read", b.memory())
			}
			must(t, far.Close())
		}
		if time.Sleep(time.Second); b.memory() > 4*span {
			t.Errorf("%d bytes are counted after all streams were closed", b.memory())
		}
	})
}

func TestANodeThatHasNeverListenedStartsNoQUIC(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		began := time.Now()
		if _, err := a.Dial(t.Context(), b.mesh.Key, "any"); !errors.Is(err, ErrNoService) || time.Since(began) > 3*meshtest.OneWay {
			t.Errorf("a dial gave %v after %v", err, time.Since(began))
		}
		if b.transport != nil || len(b.remotes) > 0 {
			t.Error("the node has state for the caller")
		}
	})
}

// FuzzMessages sends one message of any kind, and then its bytes as a packet, to a node with an open stream.
func FuzzMessages(f *testing.F) {
	initial := append([]byte{0xc0, 0, 0, 0, 1, 8}, make([]byte, wire.MaxPacket-6)...)
	for _, m := range []wire.Message{&wire.Packet{}, &wire.Packet{Data: initial}, &wire.Grant{}, &wire.Grant{Kbit: 1<<32 - 1}, &wire.NotListening{}} {
		f.Add(wire.Append(nil, m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		pair(t, func(t *testing.T, a, b *node) {
			near, far := a.connect(t, b, "fuzz")
			_ = a.config.Do(func() {
				if m, err := new(wire.Parser).Parse(data); err == nil && m.Type().Family() == wire.FamilyStreams {
					a.mesh.Uplink.Send(a.mesh.Peer(b.mesh), wire.Control, m)
				}
				a.mesh.Uplink.Send(a.mesh.Peer(b.mesh), wire.Control, &wire.Packet{Data: data[:min(len(data), wire.MaxPacket)]})
			})
			time.Sleep(2 * meshtest.OneWay)
			_, err := far.Write([]byte("whole"))
			must(t, errors.Join(err, far.Close()))
			if got, err := io.ReadAll(near); string(got) != "whole" || err != nil {
				t.Errorf("read %q, %v", got, err)
			}
		})
	})
}

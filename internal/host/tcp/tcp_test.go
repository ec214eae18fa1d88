package tcp_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/host/tcp"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/host/udp/udptest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const greeting = "larkcast tcp 1\r\n"

// rig is a Socket whose UDP port and network are the test's. Its connections have no buffers.
type rig struct {
	*tcp.Socket
	t      *testing.T
	port   *port
	calls  chan net.Conn
	dialed atomic.Int32
	// answer, if set, takes the far end of each call that the Socket makes.
	answer func(net.Conn)
}

type port struct {
	*udptest.Inbox
	written int
}

func (p *port) Write(batch []wire.Datagram) { p.written += len(batch) }
func (*port) Addr() netip.AddrPort          { return netip.MustParseAddrPort("192.0.2.1:7400") }
func (*port) Stats() udp.Stats              { return udp.Stats{} }
func (*port) Close() error                  { return nil }

type listener chan net.Conn

func (l listener) Addr() net.Addr { return nil }
func (l listener) Close() error   { close(l); return nil }
func (l listener) Accept() (net.Conn, error) {
	if c, open := <-l; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (r *rig) Listen(netip.AddrPort) (net.Listener, error) { return listener(r.calls), nil }
func (r *rig) Dial(context.Context, netip.Addr, netip.AddrPort) (net.Conn, error) {
	if r.dialed.Add(1); r.answer == nil {
		return nil, syscall.ECONNREFUSED
	}
	near, far := net.Pipe()
	go r.answer(far)
	return near, nil
}

func run(t *testing.T, limits tcp.Limits, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, port: &port{Inbox: udptest.NewInbox()}, calls: make(chan net.Conn)}
		r.Socket = tcp.Beside(r.port, r, limits)
		if err := r.Serve(); err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		test(t, r)
	})
}

var roomy = tcp.Limits{Strangers: 100, Callers: 100, Dialed: 100}

type from struct {
	net.Conn
	source netip.AddrPort
}

func (f from) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(f.source) }

// caller is the far end of a connection.
type caller struct {
	net.Conn
	addr    netip.AddrPort
	greeted bool
}

func (r *rig) call(subnet, host byte) *caller {
	near, far := net.Pipe()
	source := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, subnet, host}), 7400)
	r.calls <- from{far, source}
	synctest.Wait()
	return &caller{Conn: near, addr: wire.TCPCaller(source)}
}

// join is call for a peer that gets a session.
func (r *rig) join(subnet, host byte) *caller {
	c := r.call(subnet, host)
	_, _ = io.WriteString(c, greeting) // the test looks whether it is open
	r.send(c, wire.Control, 1, 30)
	_, _ = c.next()
	return c
}

// send writes datagrams of a session. Their second byte is their class.
func (r *rig) send(to *caller, class wire.Class, count, size int) {
	b := append([]byte{4, byte(class)}, make([]byte, size-2)...)
	r.Write(slices.Repeat([]wire.Datagram{{Addr: to.addr, TCP: true, Size: size, Bytes: b, Tag: wire.Tag{Class: class}}}, count))
}

func (c *caller) next() ([]byte, error) {
	if !c.greeted {
		c.greeted = true
		_, _ = io.CopyN(io.Discard, c, int64(len(greeting))) // the next read fails too
	}
	var size uint16
	if err := binary.Read(c, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	b := make([]byte, size)
	_, err := io.ReadFull(c, b)
	return b, err
}

func (c *caller) open() bool {
	synctest.Wait()
	return c.SetDeadline(time.Time{}) == nil
}

func frame(b []byte) []byte { return append(binary.BigEndian.AppendUint16(nil, uint16(len(b))), b...) }

func TestFramesArriveWholeHoweverTheyAreCut(t *testing.T) {
	run(t, roomy, func(t *testing.T, r *rig) {
		want := [][]byte{{1}, bytes.Repeat([]byte{2}, wire.MaxDatagram), {3, 3}}
		for piece := 1; piece < 2000; piece *= 3 {
			c := r.call(1, 1)
			for part := range slices.Chunk(slices.Concat([]byte(greeting), frame(want[0]), frame(want[1]), frame(want[2])), piece) {
				_, _ = c.Write(part) // a failure shows in the batch
			}
			synctest.Wait()
			got, _ := r.Read()
			same := func(d wire.Datagram, b []byte) bool {
				return bytes.Equal(d.Bytes, b) && d.TCP && d.Addr == c.addr && wire.Canonical(d.Addr) != wire.Plain(c.addr)
			}
			if !slices.EqualFunc(got, want, same) {
				t.Errorf("in pieces of %d: %v", piece, got)
			}
		}
	})
}

func TestAnotherProtocolEndsTheConnection(t *testing.T) {
	run(t, roomy, func(t *testing.T, r *rig) {
		inputs := []string{"GET / HTTP/1.1\r\nHost: x\r\n\r\n", greeting + "\x00\x00", greeting + "\x04\xd1"}
		for _, input := range inputs {
			c := r.call(1, 1)
			if _, _ = io.WriteString(c, input); c.open() {
				t.Errorf("%q was taken", input)
			}
		}
		if got, _ := r.Read(); len(got) > 0 || r.Connections() != (tcp.Stats{Malformed: uint64(len(inputs))}) {
			t.Errorf("%v, %+v", got, r.Connections())
		}
	})
}

func TestOnlyASessionKeepsAConnection(t *testing.T) {
	run(t, roomy, func(t *testing.T, r *rig) {
		mute, dribbling, quiet, lively := r.call(1, 1), r.call(1, 2), r.join(1, 3), r.join(1, 4)
		_, _ = io.WriteString(dribbling, greeting)
		for second := 1; second <= 11*60; second++ {
			_, _ = dribbling.Write(frame([]byte{4}))
			_, _ = lively.Write(frame([]byte{4}))
			time.Sleep(time.Second)
			r.Read()
			got := [...]bool{mute.open(), dribbling.open(), quiet.open(), lively.open()}
			if got != [...]bool{second < 10, second < 10, second < 60, second < 600} {
				t.Fatalf("after %d s these are open: %v", second, got)
			}
		}
	})
}

func TestACrowdFromOneSubnetDisplacesOnlyItself(t *testing.T) {
	run(t, tcp.Limits{Strangers: 8, Callers: 8, Dialed: 1}, func(t *testing.T, r *rig) {
		served, waiting := r.join(1, 1), r.call(2, 1)
		for host := range byte(50) {
			r.join(9, host)
			r.call(9, 100+host)
		}
		late := r.join(3, 1)
		if s := r.Connections(); !served.open() || !waiting.open() || !late.open() || s.Accepted > 16 || s.Evicted < 84 {
			t.Errorf("open: %v, %v, %v; %+v", served.open(), waiting.open(), late.open(), s)
		}
	})
}

func TestAVoteOvertakesBlockData(t *testing.T) {
	run(t, roomy, func(t *testing.T, r *rig) {
		c := r.join(1, 1)
		r.send(c, wire.CatchUp, 1000, wire.MaxDatagram)
		synctest.Wait()
		r.send(c, wire.Live, 1000, wire.MaxDatagram)
		r.send(c, wire.Votes, 1, 200)
		var classes []wire.Class
		for range 2001 {
			b, err := c.next()
			if err != nil {
				t.Fatal(err)
			}
			classes = append(classes, wire.Class(b[1]))
		}
		if at := slices.Index(classes, wire.Votes); at > 7 || classes[at+1000] != wire.Live || classes[at+1001] != wire.CatchUp {
			t.Errorf("the vote came at %d, and then %v", at, classes[at+1])
		}
	})
}

func TestStalledPeersHoldUpNoOtherAndTakeBoundedMemory(t *testing.T) {
	run(t, roomy, func(t *testing.T, r *rig) {
		var stalled []*caller
		for host := range byte(10) {
			stalled = append(stalled, r.join(1, host))
		}
		healthy, began := r.join(2, 1), time.Now()
		for range 100 {
			for _, c := range stalled {
				r.send(c, wire.Live, 100, wire.MaxDatagram)
			}
			r.send(healthy, wire.Live, 100, wire.MaxDatagram)
			for range 100 {
				if _, err := healthy.next(); err != nil {
					t.Fatal(err)
				}
			}
			if s := r.Connections(); s.QueuedBytes > 32<<20 {
				t.Fatalf("%+v", s)
			}
		}
		if time.Since(began) > 0 || r.Connections().QueueDrops == 0 {
			t.Errorf("it took %v: %+v", time.Since(began), r.Connections())
		}
		time.Sleep(11 * time.Second)
		got, _ := r.Read()
		if s := r.Connections(); s.Accepted != 1 || s.QueuedBytes != 0 || len(got) != len(stalled) || !got[0].IsHangup() {
			t.Errorf("%+v, and %d hangups", s, len(got))
		}
	})
}

func TestAFloodWaitsAtItsSource(t *testing.T) {
	run(t, roomy, func(t *testing.T, r *rig) {
		for host := range byte(50) {
			go func(c *caller) {
				for err := error(nil); !errors.Is(err, io.ErrClosedPipe); {
					_, err = c.Write(bytes.Repeat(frame([]byte{4}), 1000))
				}
			}(r.join(1, host))
		}
		other := r.join(2, 1)
		for range 3 {
			synctest.Wait()
			_, _ = other.Write(frame([]byte{4, 1}))
			synctest.Wait()
			got, _ := r.Read()
			if len(got) > 17_000 || !slices.ContainsFunc(got, func(d wire.Datagram) bool { return d.Addr == other.addr }) {
				t.Fatalf("%d datagrams came", len(got))
			}
		}
	})
}

func TestDialsAreFewAndNeverToACaller(t *testing.T) {
	run(t, roomy, func(t *testing.T, r *rig) {
		to := netip.MustParseAddrPort("198.51.100.1:7400")
		for range 100 {
			r.Write([]wire.Datagram{{Addr: to, Bytes: []byte{1}}, {Addr: to, TCP: true, Bytes: []byte{1}}, {Addr: wire.TCPCaller(to), TCP: true, Bytes: []byte{1}}})
			time.Sleep(21 * time.Millisecond)
		}
		if r.dialed.Load() != 5 || r.port.written != 100 {
			t.Errorf("%d dials, and %d datagrams by UDP", r.dialed.Load(), r.port.written)
		}
	})
}

// A load balancer takes the bytes for a machine that has died.
func TestACallThatAnswersNoHelloIsMadeAgain(t *testing.T) {
	for _, answers := range []bool{false, true} {
		run(t, roomy, func(t *testing.T, r *rig) {
			r.answer = func(c net.Conn) {
				_, _ = io.WriteString(c, greeting) // a failure ends the loop too
				for far := (caller{Conn: c}); ; {
					if b, err := far.next(); err != nil {
						return
					} else if answers {
						_, _ = c.Write(frame(b))
					}
				}
			}
			far := &caller{addr: netip.MustParseAddrPort("198.51.100.1:7400")}
			r.send(far, wire.Control, 1, 30)
			time.Sleep(25 * time.Second)
			for _, wait := range []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second} {
				r.Write([]wire.Datagram{{Addr: far.addr, TCP: true, Size: 1, Bytes: []byte{1}}})
				time.Sleep(wait)
			}
			if calls := r.dialed.Load(); (calls == 1) != answers {
				t.Errorf("with answers %v, it has called %d times", answers, calls)
			}
		})
	}
}

func TestACallOnASlowPathGetsItsAnswer(t *testing.T) {
	run(t, roomy, func(t *testing.T, r *rig) {
		r.answer = func(c net.Conn) {
			go func() { _, _ = io.Copy(io.Discard, c) }() // until it is closed
			time.Sleep(3 * time.Second)
			_, _ = c.Write(append([]byte(greeting), frame([]byte{2})...)) // a failure shows in the mail
		}
		for range 40 {
			r.Write([]wire.Datagram{{Addr: netip.MustParseAddrPort("198.51.100.1:7400"), TCP: true, Size: 1, Bytes: []byte{1}}})
			time.Sleep(200 * time.Millisecond)
		}
		if got, _ := r.Read(); len(got) == 0 {
			t.Errorf("no answer has come in %d calls", r.dialed.Load())
		}
		time.Sleep(3 * time.Second) // for the last far end
	})
}

func TestAFullPortHasAPlaceForANamedPeer(t *testing.T) {
	run(t, tcp.Limits{Strangers: 4, Callers: 2, Dialed: 1}, func(t *testing.T, r *rig) {
		first, second, named := r.join(1, 1), r.join(2, 1), r.call(3, 1)
		r.Write([]wire.Datagram{{Addr: named.addr, TCP: true, Named: true, Size: 1, Bytes: []byte{4}}})
		late := r.join(3, 2)
		if !named.open() || !first.open() || second.open() || late.open() {
			t.Errorf("open are the named one: %v, and the others: %v, %v, %v", named.open(), first.open(), second.open(), late.open())
		}
	})
}

// slowToClose is a connection whose descriptor is free only a while after it is closed.
type slowToClose struct {
	from
	open *atomic.Int32
	once sync.Once
}

func (c *slowToClose) Close() error {
	err := c.from.Close()
	c.once.Do(func() { time.AfterFunc(time.Millisecond, func() { c.open.Add(-1) }) })
	time.Sleep(2 * time.Millisecond)
	return err
}

func TestABurstOfCallsTakesNoMoreDescriptorsThanTheLimits(t *testing.T) {
	limits := tcp.Limits{Strangers: 4, Callers: 4, Dialed: 4}
	run(t, limits, func(t *testing.T, r *rig) {
		var open atomic.Int32
		for port := range uint16(200) {
			_, far := net.Pipe()
			r.calls <- &slowToClose{from: from{far, netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), 1000+port)}, open: &open}
			if now := int(open.Add(1)); now > limits.Descriptors() {
				t.Fatalf("%d connections are open", now)
			}
		}
	})
}

func TestUDPAloneAllocatesNothing(t *testing.T) {
	s := tcp.Beside(&port{Inbox: udptest.NewInbox()}, tcp.System{}, roomy)
	defer s.Close()
	batch := make([]wire.Datagram, 48)
	if n := testing.AllocsPerRun(10, func() { s.Write(batch); s.Read() }); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

package shaper

import (
	"bytes"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/host/udp/udptest"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	near, far, slow = 0, 1, 2 // the nodes; far is 50 ms from the others
	// full is a datagram that takes 1 ms at slow's 10 Mbit/s.
	full = 1250 - wire.IPOverhead
)

var topology = &link.Topology{
	Classes: []scenario.Link{
		{UpMbit: 1000, DownMbit: 1000, QueueMs: 100, MTU: 1500},
		{UpMbit: 10, DownMbit: 10, QueueMs: 100, MTU: 1500},
	},
	Regions: []scenario.Region{{RTTMs: []float64{20, 100}}, {RTTMs: []float64{100, 20}}},
	Places:  []link.Place{near: {}, far: {Region: 1}, slow: {Class: 1}},
}

type ports struct{}

func (ports) Address(node int) netip.AddrPort {
	return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(node))
}
func (ports) Node(a netip.AddrPort) (int, bool) { return int(a.Port()), a.Port() <= slow }

// hosts is the real network under three shapers, in virtual time.
type hosts struct {
	began   time.Time
	sockets [3]*fakeSocket
	shapers [3]*Socket
	transit time.Duration
	lose    int   // this many of the next packets
	sizes   []int // of every packet sent
}

type fakeSocket struct {
	*udptest.Inbox
	hosts *hosts
}

func (*fakeSocket) Addr() netip.AddrPort { return netip.AddrPort{} }
func (*fakeSocket) Stats() udp.Stats     { return udp.Stats{} }

func (f *fakeSocket) Write(batch []wire.Datagram) {
	h := f.hosts
	for _, d := range batch {
		h.sizes = append(h.sizes, len(d.Bytes))
		if h.lose--; h.lose < 0 {
			d.Bytes = bytes.Clone(d.Bytes)
			if in := h.sockets[d.Addr.Port()]; h.transit == 0 {
				in.Put(d)
			} else {
				time.AfterFunc(h.transit, func() { in.Put(d) })
			}
		}
	}
}

func (f *fakeSocket) Close() error { return nil }

func inHosts(t *testing.T, maxPacket int, test func(*testing.T, *hosts)) {
	synctest.Test(t, func(t *testing.T) {
		h := &hosts{began: time.Now()}
		for node := range h.shapers {
			h.start(t, node, maxPacket)
		}
		test(t, h)
	})
}

func (h *hosts) start(t *testing.T, node, maxPacket int) {
	s := New(Config{Topology: topology, Node: node, Directory: ports{}, Run: 7, Now: h.now, MaxPacket: maxPacket})
	h.shapers[node], h.sockets[node] = s, &fakeSocket{hosts: h, Inbox: udptest.NewInbox()}
	s.Wrap(h.sockets[node])
	t.Cleanup(func() { s.Close() })
}

func (h *hosts) now() time.Duration { return time.Since(h.began) }

// send sends n full datagrams, each filled with its number.
func (h *hosts) send(from, to, n int) {
	var batch []wire.Datagram
	for i := range n {
		batch = append(batch, wire.Datagram{Addr: ports{}.Address(to), Bytes: bytes.Repeat([]byte{byte(i)}, full), Tag: wire.Tag{Class: wire.Live}})
	}
	h.shapers[from].Write(batch)
}

type arrival struct {
	at           time.Duration
	from, number int
}

func (h *hosts) receive(t *testing.T, node, n int) (got []arrival) {
	t.Helper()
	for len(got) < n {
		h.shapers[node].Wait(time.Hour, tick)
		batch, _ := h.shapers[node].Read()
		for _, d := range batch {
			if !bytes.Equal(d.Bytes, bytes.Repeat(d.Bytes[:1], full)) {
				t.Fatal("a datagram was altered")
			}
			got = append(got, arrival{h.now(), int(d.Addr.Port()), int(d.Bytes[0])})
		}
	}
	return got
}

func wantAbout(t *testing.T, got arrival, at time.Duration) {
	t.Helper()
	if (got.at - at).Abs() > tick {
		t.Errorf("datagram %d came at %v, want %v", got.number, got.at, at)
	}
}

func TestRealTransitHidesInsideTheModelledDelay(t *testing.T) {
	for _, transit := range []time.Duration{0, 40 * time.Millisecond} {
		inHosts(t, MinPacket, func(t *testing.T, h *hosts) {
			h.transit = transit
			h.send(slow, far, 30)
			for i, got := range h.receive(t, far, 30) {
				if wantAbout(t, got, time.Duration(50+i+1)*time.Millisecond); got.number != i || got.from != slow {
					t.Errorf("in place %d came %+v", i, got)
				}
			}
			if _, health := h.shapers[far].Take(); health.Overdue != 0 || health.Lost != 0 || health.Lateness.Rank(30) > tick {
				t.Errorf("a host that kept up reports %+v", health)
			}
			if counts, _ := h.shapers[slow].Take(); counts.Sent.Wire[wire.Live] != 30*1250 {
				t.Errorf("counted %v; the envelopes must not count", counts.Sent.Wire)
			}
		})
	}
}

func TestDownlinkTakesPacketsInModelledOrder(t *testing.T) {
	inHosts(t, MinPacket, func(t *testing.T, h *hosts) {
		h.send(far, slow, 10) // really first, but 40 ms further away
		synctest.Wait()
		h.send(near, slow, 60) // keeps the downlink busy until 70 ms
		got := h.receive(t, slow, 70)
		if got[59].from != near || got[60].from != far {
			t.Errorf("the far node's packets did not queue behind the near one's: %v", got)
		}
		wantAbout(t, got[0], 11*time.Millisecond)
		wantAbout(t, got[69], 80*time.Millisecond)
	})
}

func TestSlowHostsAreReported(t *testing.T) {
	inHosts(t, MinPacket, func(t *testing.T, h *hosts) {
		h.transit = 35 * time.Millisecond
		h.send(near, slow, 1)
		wantAbout(t, h.receive(t, slow, 1)[0], h.transit)
		_, health := h.shapers[slow].Take()
		if late := health.Lateness.Rank(1); health.Overdue != 1 || late != 24*time.Millisecond {
			t.Errorf("overdue %d and late by under %v, want 1 and 24ms", health.Overdue, late)
		}
	})
}

func TestRealLossIsCountedButARestartIsNot(t *testing.T) {
	inHosts(t, MinPacket, func(t *testing.T, h *hosts) {
		h.send(near, far, 1)
		h.lose = 3
		h.send(near, far, 5)
		h.receive(t, far, 3)
		old := h.shapers[near].out.base
		h.start(t, near, MinPacket)
		h.shapers[near].out.base = old + 1<<30
		h.send(near, far, 2)
		h.receive(t, far, 2)
		if _, health := h.shapers[far].Take(); health.Received != 5 || health.Lost != 3 {
			t.Errorf("received %d and lost %d, want 5 and 3", health.Received, health.Lost)
		}
	})
}

func TestDatagramsSharePacketsUpToTheHostsLimit(t *testing.T) {
	inHosts(t, 9000, func(t *testing.T, h *hosts) {
		h.send(near, far, 16)
		h.receive(t, far, 16)
		if seven := headerSize + 7*(stampSize+full); len(h.sizes) != 3 || h.sizes[0] != seven || h.sizes[1] != seven {
			t.Errorf("16 datagrams left as packets of %v bytes", h.sizes)
		}
	})
}

func TestNothingLeavesTheRunAndNoStrayEnters(t *testing.T) {
	inHosts(t, MinPacket, func(t *testing.T, h *hosts) {
		if h.send(near, 99, 1); len(h.sizes) != 0 {
			t.Error("a packet went to an address that is not a node's")
		}
		for _, stray := range []header{{run: 8, from: far}, {run: 7, from: 99}} {
			h.sockets[slow].Put(wire.Datagram{Bytes: appendFrame(stray.append(nil), stamp{}, make([]byte, full))})
		}
		h.send(near, slow, 1)
		if got := h.receive(t, slow, 1); got[0].from != near {
			t.Errorf("got %v", got)
		}
	})
}

func FuzzEnvelope(f *testing.F) {
	good := appendFrame(appendFrame(header{run: 7, from: far}.append(nil), stamp{at: 5}, []byte("one")), stamp{at: -1 << 63}, nil)
	f.Add(good)
	f.Add(good[:len(good)-4])
	f.Fuzz(func(t *testing.T, envelope []byte) {
		s := New(Config{Topology: topology, Directory: ports{}, Run: 7})
		s.open(0, &wire.Datagram{Bytes: envelope})
		size := 0
		for _, d := range s.release(time.Hour) {
			size += stampSize + len(d.Bytes)
		}
		if size > len(envelope) {
			t.Errorf("%d bytes gave %d", len(envelope), size)
		}
	})
}

func TestASendIsAllThatOneWriteHasForOneNode(t *testing.T) {
	inHosts(t, MinPacket, func(t *testing.T, h *hosts) {
		var batch []wire.Datagram
		for _, to := range []int{far, far, slow, far} {
			batch = append(batch, wire.Datagram{Addr: ports{}.Address(to), Bytes: make([]byte, full)})
		}
		h.shapers[near].Write(batch)
		h.send(near, far, 3)
		counts, _ := h.shapers[near].Take()
		if counts.Sends != 3 || counts.Packets != 7 {
			t.Errorf("%d sends of %d datagrams, want 3 of 7", counts.Sends, counts.Packets)
		}
	})
}

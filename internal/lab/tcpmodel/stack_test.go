package tcpmodel_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/host/tcp"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/tcpmodel"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const roundTrip = 80 * time.Millisecond

// pair is a caller and a callee on links of one class.
type pair struct {
	now            time.Duration
	agenda         []event
	caller, callee *machine
}

type event struct {
	at time.Duration
	do func()
}

type machine struct {
	*tcpmodel.Stack
	addr   netip.AddrPort
	port   *link.Port
	got    []uint32
	from   netip.AddrPort
	hungUp time.Duration
}

func newPair(mbit, loss float64) *pair {
	topology := &link.Topology{
		Seed: 1, Classes: []scenario.Link{{UpMbit: mbit, DownMbit: mbit, Loss: loss, LossBurst: 1, QueueMs: 50, MTU: scenario.MaxMTU}},
		Regions: []scenario.Region{{RTTMs: []float64{float64(roundTrip.Milliseconds())}}}, Places: make([]link.Place, 2),
	}
	p, both := new(pair), [2]*machine{}
	for i := range both {
		both[i] = &machine{addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(1 + i)}), 7400), port: link.NewPort(topology, i)}
	}
	p.caller, p.callee = both[0], both[1]
	p.boot(p.caller, p.callee, 1)
	p.boot(p.callee, p.caller, 0)
	return p
}

// boot gives a machine a new process.
func (p *pair) boot(m, far *machine, farIndex int) {
	m.Stack = tcpmodel.New(tcpmodel.Config{
		Now: func() time.Duration { return p.now }, After: func(d time.Duration, f func()) { p.at(p.now+d, f) }, Listens: true,
		Transmit: func(_ netip.AddrPort, s *tcpmodel.Segment) {
			if flight := m.port.SendSegment(p.now, farIndex, s.Size(), s.Sure()); flight.Drop == link.Passed {
				p.at(flight.At, func() {
					if at, drop := far.port.ReceiveSegment(p.now, s.Size(), s.Sure()); drop == link.Passed {
						p.at(at, func() { far.Receive(m.addr, s) })
					}
				})
			}
		},
		Deliver: func(d wire.Datagram) {
			if d.IsHangup() {
				m.hungUp = p.now
			} else {
				m.got, m.from = append(m.got, binary.BigEndian.Uint32(d.Bytes)), d.Addr
			}
		},
	})
}

func (p *pair) at(at time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(p.agenda, at+1, func(e event, at time.Duration) int { return cmp.Compare(e.at, at) })
	p.agenda = slices.Insert(p.agenda, i, event{at, do})
}

func (p *pair) run(d time.Duration) {
	end := p.now + d
	for len(p.agenda) > 0 && p.agenda[0].at <= end {
		e := p.agenda[0]
		p.now, p.agenda = e.at, p.agenda[1:]
		e.do()
	}
	p.now = end
}

func (m *machine) send(to netip.AddrPort, class wire.Class, number uint32) {
	m.Send(wire.Datagram{Addr: to, TCP: true, Size: wire.MaxDatagram, Bytes: binary.BigEndian.AppendUint32(nil, number), Tag: wire.Tag{Class: class}}, true)
}

// push has the caller send all that its connection has room for, numbered from 0.
func (p *pair) push(d time.Duration) (sent uint32) {
	for end := p.now + d; p.now < end; p.run(time.Millisecond) {
		for ; p.caller.RoomFor(p.callee.addr, wire.Live) > 0; sent++ {
			p.caller.send(p.callee.addr, wire.Live, sent)
		}
	}
	return sent
}

// connected returns a pair whose connection has carried a datagram each way.
func connected(mbit, loss float64) *pair {
	p := newPair(mbit, loss)
	p.caller.send(p.callee.addr, wire.Control, 0)
	p.run(time.Second)
	p.callee.send(p.callee.from, wire.Control, 0)
	p.run(time.Second)
	p.callee.got = nil
	return p
}

func TestAConnectionFillsALossyLinkInOrder(t *testing.T) {
	for _, c := range []struct{ mbit, loss, least float64 }{{2, 0, 0.85}, {20, 0, 0.85}, {100, 0.0025, 0.85}, {20, 0.05, 0.6}} {
		t.Run(fmt.Sprint(c.mbit, c.loss), func(t *testing.T) {
			p := connected(c.mbit, c.loss)
			sent := p.push(10 * time.Second)
			share := float64(len(p.callee.got)*wire.MaxDatagram) / 10 / (c.mbit * wire.Mbit)
			if share < c.least {
				t.Errorf("it used %.2f of the link", share)
			}
			if p.run(5 * time.Second); len(p.callee.got) != int(sent) || !slices.IsSorted(p.callee.got) {
				t.Errorf("%d of %d came, or not in order", len(p.callee.got), sent)
			}
		})
	}
}

func TestANewConnectionTakesARoundTripAndOpensItsWindowSlowly(t *testing.T) {
	p := newPair(1000, 0)
	if p.push(3*roundTrip/2 - time.Millisecond); len(p.callee.got) > 0 {
		t.Error("a datagram came before the handshake had ended")
	}
	if p.push(2 * roundTrip); len(p.callee.got) < 20 || len(p.callee.got) > 40 {
		t.Errorf("%d datagrams came in two round trips", len(p.callee.got))
	}
	if from := p.callee.from; !wire.IsTCPCaller(from) || from.Port() == p.caller.addr.Port() || p.callee.Origin(from) != p.caller.addr {
		t.Errorf("the caller is at %s", from)
	}
}

func TestAVoteOvertakesWhatWaitsInTheTable(t *testing.T) {
	const sent = 300
	p := connected(2, 0)
	for number := range uint32(sent) {
		p.caller.send(p.callee.addr, wire.Live, number)
	}
	p.run(500 * time.Millisecond)
	p.caller.send(p.callee.addr, wire.Votes, sent)
	if p.run(2 * time.Second); len(p.callee.got) != sent+1 || slices.Index(p.callee.got, sent) > sent/2 {
		t.Errorf("the vote was number %d of %d", slices.Index(p.callee.got, sent), len(p.callee.got))
	}
}

func TestAConnectionEnds(t *testing.T) {
	for name, c := range map[string]struct {
		harm  func(*pair)
		after time.Duration
	}{
		"with the far process":    {func(p *pair) { p.callee.Close() }, roundTrip / 2},
		"after a reboot":          {func(p *pair) { p.boot(p.callee, p.caller, 0) }, time.Second + roundTrip},
		"when its NAT forgets":    {func(p *pair) { p.caller.Sever() }, time.Second + tcp.StallLimit},
		"when the far end sleeps": {func(p *pair) { p.callee.SetState(tcpmodel.Suspended) }, time.Second + tcp.StallLimit},
	} {
		t.Run(name, func(t *testing.T) {
			p := connected(100, 0)
			harmed := p.now
			c.harm(p)
			p.run(time.Second)
			if p.caller.hungUp == 0 {
				p.caller.send(p.callee.addr, wire.Control, 1)
			}
			if p.run(15 * time.Second); (p.caller.hungUp - harmed - c.after).Abs() > time.Millisecond {
				t.Errorf("the caller heard of it after %s", p.caller.hungUp-harmed)
			}
		})
	}
}

func TestAPausedProcessHoldsItsSenderBackAndLosesNothing(t *testing.T) {
	p := connected(100, 0)
	p.callee.SetState(tcpmodel.Paused)
	sent := p.push(3 * time.Second)
	if len(p.callee.got) > 0 || sent*wire.MaxDatagram > 1<<20 {
		t.Errorf("%d of %d datagrams came in the pause", len(p.callee.got), sent)
	}
	p.callee.SetState(tcpmodel.Running)
	if p.run(time.Second); len(p.callee.got) != int(sent) || !slices.IsSorted(p.callee.got) {
		t.Errorf("%d of %d came, or not in order", len(p.callee.got), sent)
	}
}

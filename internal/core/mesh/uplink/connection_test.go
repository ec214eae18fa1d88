package uplink_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestPushesWaitForRoomInTheirConnection(t *testing.T) {
	l, room, ended := newLink(), 0, map[bool]int{}
	l.up, l.to.TCP, l.RoomFor = 1e12, true, func(netip.AddrPort, wire.Class) int { return room }
	for ref := range block.Ref(10) {
		l.Queue(uplink.Run{To: l.to, Class: wire.Live, Block: ref + 1, Messages: []wire.Message{full}, Left: func(sent bool) { ended[sent]++ }})
	}
	check := func(when string, after time.Duration, sent, discarded int) {
		t.Helper()
		l.Env.SetClock(l.Env.Now()+after, time.Time{})
		l.Env.FireTimers()
		if l.Pump(); ended[true] != sent || ended[false] != discarded {
			t.Errorf("%s, %d runs have left and %d are discarded", when, ended[true], ended[false])
		}
	}
	l.Send(l.to, wire.Votes, full)
	l.Send(new(peer.Peer), wire.Live, full)
	if check("with no room", 0, 0, 0); len(l.out) != 2 {
		t.Errorf("of a vote and a push by UDP, %d have left", len(l.out))
	}
	room = 3000
	check("with room for three", time.Second, 3, 0)
	room = 0
	l.Withdraw(10)
	check("after a withdrawal", time.Second, 3, 1)
	check("after 4 s", 2*time.Second, 3, 7)
}

func TestCatchUpWaitsForRoomAndHoldsUpNoPush(t *testing.T) {
	l, room := newLink(), map[wire.Class]int{wire.Live: 1}
	l.up, l.to.TCP, l.RoomFor = 1e12, true, func(_ netip.AddrPort, class wire.Class) int { return room[class] }
	l.Send(l.to, wire.CatchUp, full)
	l.Pump()
	l.Send(l.to, wire.Live, full)
	if l.Pump(); len(l.out) != 1 || l.Sent()[wire.Live] == 0 {
		t.Errorf("with room for a push alone, %v bytes of each class have left", l.Sent())
	}
	room[wire.CatchUp] = 1
	l.Env.SetClock(l.Env.Now()+time.Second, time.Time{})
	l.Env.FireTimers()
	if l.Pump(); len(l.out) != 2 {
		t.Errorf("with room for both, %d have left", len(l.out))
	}
}

func TestUDPLeavesRoomForAConnectionThatStaysFull(t *testing.T) {
	l, udp := newLink(), new(peer.Peer)
	l.to.TCP, l.RoomFor = true, func(netip.AddrPort, wire.Class) int { return 0 }
	l.Send(l.to, wire.Live, full)
	for range 8000 {
		l.Send(udp, wire.Live, full)
	}
	for second, want := range []int{880, 850, 850, 850, 850, 1000} { // the run is given up after 4 s
		l.out = nil
		for range 1000 {
			l.Env.FireTimers()
			l.Pump()
			l.Env.SetClock(l.Env.Now()+time.Millisecond, time.Time{})
		}
		if len(l.out) < want-5 || len(l.out) > want+5 {
			t.Errorf("%d datagrams have left in second %d, want %d", len(l.out), second, want)
		}
	}
}

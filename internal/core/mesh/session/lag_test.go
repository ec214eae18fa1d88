package session_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// stall makes the timers of a node fire a second late, several times in a row.
func (n *node) stall(times int) {
	for range times {
		n.env.After(0, func() {})
		n.world.now += time.Second
		n.env.SetClock(n.world.now, time.Time{})
		n.env.FireTimers()
	}
}

func TestOnlyANodeThatLagsPassesOverAHelloThatHasWaited(t *testing.T) {
	for name, c := range map[string]struct {
		stalls   int
		waited   time.Duration
		answered bool
	}{
		"an old Hello after one stall": {1, time.Second, true},
		"a fresh Hello while it lags":  {3, time.Millisecond, true},
		"an old Hello while it lags":   {3, time.Second, false},
	} {
		w, a, b := newPair()
		a.dial(b)
		hello := w.flying[0].Bytes
		w.flying = nil
		b.stall(c.stalls)
		b.Open(wire.Datagram{Addr: a.addr, Size: len(hello), Bytes: hello, Waited: c.waited})
		answered, dropped := len(w.flying) == 1, b.env.Counts()["drop_handshake_no_time"] == 1
		if answered != c.answered || dropped == answered {
			t.Errorf("%s: answered is %v, and dropped is %v", name, answered, dropped)
		}
	}
}

func TestANodeThatLagsWaitsLongerForAFinish(t *testing.T) {
	w, a, b := newPair()
	a.dial(b)
	w.run(20 * time.Millisecond)
	finish := w.flying[0].Bytes
	b.stall(8)
	b.receive(a.addr, finish)
	if len(b.sessions) != 1 {
		t.Errorf("it has no session: %v", b.env.Counts())
	}
}

func TestARestartedNodeThatLagsInvitesItsOldPeersAFewAtATime(t *testing.T) {
	const peers = 40
	for stalls, atOnce := range map[int]int{0: peers, 3: 8} {
		w, restarted, _ := newPair()
		var old []*node
		for i := range peers {
			old = append(old, w.add(fmt.Sprintf("10.1.0.%d:7000", i+1), "test"))
			old[i].dial(restarted)
		}
		w.run(time.Second)
		restarted.start("test")
		restarted.stall(stalls)
		for round := 1; round <= peers/atOnce; round++ {
			for _, n := range old {
				n.emit(n.seal())
			}
			if w.run(1200 * time.Millisecond); len(restarted.sessions) != round*atOnce {
				t.Fatalf("after %d stalls, round %d ended with %d sessions", stalls, round, len(restarted.sessions))
			}
		}
	}
}

func TestACrowdOfOldHellosGetsFewKeyExchangesBeforeAnyLagShows(t *testing.T) {
	const callers = 150
	w, b, _ := newPair()
	for i := range callers {
		a := w.add(fmt.Sprintf("10.1.0.%d:7000", i+1), "test")
		a.dial(b)
		hello := w.flying[0].Bytes
		b.Open(wire.Datagram{Addr: a.addr, Size: len(hello), Bytes: hello, Waited: time.Second})
		w.flying = nil
	}
	if dropped := b.env.Counts()["drop_handshake_no_time"]; dropped < callers/2 || dropped == callers {
		t.Errorf("it has passed over %d of %d", dropped, callers)
	}
}

func TestReset_ADialUnderWayMakesTheOnlyHandshake(t *testing.T) {
	w, a, b := connectedPair()
	w.run(time.Second)
	a.start("test")
	b.emit(b.seal())
	a.dial(b)
	w.run(time.Second)
	if shaken := a.env.Counts()["handshakes"]; shaken != 1 {
		t.Errorf("they shook hands %d times", shaken)
	}
	mustTalk(t, a, b)
}

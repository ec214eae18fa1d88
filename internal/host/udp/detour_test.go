package udp

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

var beyondGateway = netip.MustParseAddrPort("192.0.2.1:7400")

// echoPort is a Socket whose datagrams come back, unless its flow is stale.
type echoPort struct {
	Socket
	stale, closed bool
	sent          int
	in            chan wire.Datagram
	wake          chan struct{}
}

func newEchoPort(stale bool) *echoPort {
	return &echoPort{stale: stale, in: make(chan wire.Datagram, 16), wake: make(chan struct{}, 1)}
}

func (p *echoPort) Write(batch []wire.Datagram) {
	for _, d := range batch {
		if p.sent++; !p.stale {
			p.in <- d
			p.Wake()
		}
	}
}

func (p *echoPort) Read() (batch []wire.Datagram, more bool) {
	for len(p.in) > 0 {
		batch = append(batch, <-p.in)
	}
	return batch, false
}

func (p *echoPort) Wait(limit, _ time.Duration) {
	select {
	case <-p.wake:
	case <-time.After(limit):
	}
}

func (p *echoPort) Wake() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

func (p *echoPort) Close() error {
	p.closed = true
	return nil
}

// detourRig is a socket whose own flow is stale, as are those of the ports that it opens while the gateway is down.
type detourRig struct {
	Socket
	own    *echoPort
	opened []*echoPort
	down   bool
}

func withDetourRig(t *testing.T, test func(*testing.T, *detourRig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &detourRig{own: newEchoPort(true)}
		r.Socket = WithDetours(r.own, func() (Socket, error) {
			r.opened = append(r.opened, newEchoPort(r.down))
			return r.opened[len(r.opened)-1], nil
		})
		test(t, r)
		r.Close()
		for i, p := range r.opened {
			if !p.closed {
				t.Errorf("port %d stays open", i)
			}
		}
	})
}

// answered sends a datagram, and reports whether it came back.
func (r *detourRig) answered(detour bool) bool {
	r.Write([]wire.Datagram{{Addr: beyondGateway, Detour: detour}})
	synctest.Wait()
	got, _ := r.Read()
	synctest.Wait()
	return len(got) > 0
}

func TestADetourCarriesAFlowUntilTheGatewayHasForgottenIt(t *testing.T) {
	withDetourRig(t, func(t *testing.T, r *detourRig) {
		if r.down = true; r.answered(false) || r.answered(true) {
			t.Fatal("a stale flow was answered")
		}
		if r.down = false; !r.answered(true) {
			t.Fatal("a new port was not answered")
		}
		before := r.own.sent
		if time.Sleep(3 * time.Minute); !r.answered(false) || r.own.sent != before {
			t.Fatalf("the detour has ended, or %d datagrams kept the stale flow alive", r.own.sent-before)
		}
		if time.Sleep(2 * time.Minute); r.answered(false) || r.own.sent != before+1 {
			t.Error("the detour has not ended")
		}
	})
}

func TestADetourEndsOnceTheOwnPortIsAnswered(t *testing.T) {
	withDetourRig(t, func(t *testing.T, r *detourRig) {
		r.own.stale = false
		if !r.answered(true) || !r.answered(false) || r.own.sent != 2 || !r.opened[0].closed {
			t.Errorf("%d of 2 left from the own port, and the other is closed: %v", r.own.sent, r.opened[0].closed)
		}
	})
}

func TestAnUnansweredDetourEndsSoon(t *testing.T) {
	withDetourRig(t, func(t *testing.T, r *detourRig) {
		r.down = true
		r.answered(true)
		time.Sleep(2 * detourTrial)
		if synctest.Wait(); !r.opened[0].closed {
			t.Error("its port is still open")
		}
	})
}

func TestDetour_LastsWhileTheOwnFlowIsStale(t *testing.T) {
	knownbug.Expect(t, "the peer is lost")
	withDetourRig(t, func(t *testing.T, r *detourRig) {
		if !r.answered(true) {
			t.Fatal("a new port was not answered")
		}
		for minute := 1; minute <= 6; minute++ {
			if time.Sleep(time.Minute); !r.answered(false) {
				t.Errorf("after %d minutes the peer is lost", minute)
				return
			}
		}
	})
}

package peer

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/env/envtest"
)

// telling returns neighbours that have just told the given lags.
func telling(clock envtest.Clock, lags ...time.Duration) (peers []*Peer) {
	neighbourLag := NewNeighbourLag(clock.Env, func() []*Peer { return peers })
	for _, lag := range lags {
		p := &Peer{NeighbourLag: neighbourLag, RTT: 100 * ms, Heard: clock.Now()}
		p.SetLag(lag)
		peers = append(peers, p)
	}
	return peers
}

func TestOverstatingALagShedsWorkAndBuysABoundedWaitForTheLiarAlone(t *testing.T) {
	peers := telling(envtest.NewClock(time.Hour), 0, 0, 0, 0, time.Hour, time.Hour, time.Hour)
	honest, liar := peers[0], peers[6]
	if honest.SchedDelay() != 0 || honest.Promptness() != 1 {
		t.Errorf("an honest peer has a scheduling delay of %v and a promptness of %v", honest.SchedDelay(), honest.Promptness())
	}
	if bought := liar.Timeout() - honest.Timeout(); bought != 2*env.MaxLag || liar.Promptness() > 0.01 {
		t.Errorf("the liar bought %v, and has a promptness of %v", bought, liar.Promptness())
	}
}

func TestUnderstatingALagDrawsNoMoreWorkThanTheUsualPeerGets(t *testing.T) {
	peers := telling(envtest.NewClock(time.Hour), 0, 0, 200*ms, 200*ms, 200*ms, 200*ms, 650*ms)
	liar, usual, slow := peers[0], peers[2], peers[6]
	if liar.Promptness() != 1 || usual.Promptness() != 1 || slow.Promptness() != 0.125 {
		t.Errorf("the liar, a usual peer and a slow one have %v, %v and %v", liar.Promptness(), usual.Promptness(), slow.Promptness())
	}
}

func TestTheLagOfASilentPeerFades(t *testing.T) {
	clock := envtest.NewClock(time.Hour)
	p := telling(clock, 400*ms)[0]
	clock.Run(2 * toldHalfLife)
	if p.Lag() != 100*ms {
		t.Errorf("%v are left", p.Lag())
	}
}

func TestTheTimeoutFallsWithTheLag(t *testing.T) {
	p := telling(envtest.NewClock(time.Hour), 300*ms, 0, 0)[0]
	for range 20 {
		p.ObserveRTT(600 * ms)
	}
	loaded := p.Timeout()
	p.SetLag(0)
	if loaded < 600*ms || p.Timeout() > 150*ms {
		t.Errorf("the timeout was %v with the lag, and is %v without", loaded, p.Timeout())
	}
}

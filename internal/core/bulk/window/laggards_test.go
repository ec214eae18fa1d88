package window

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

// The path carries 2,000 blocks a second, and is offered twice as many.
const smallBlock, smallRate, twice = 20_000, 40e6, 250 * time.Microsecond

func starvedPath(lag time.Duration) *path {
	p := newPath(smallRate, 5*time.Millisecond)
	p.lag = peer.NewNeighbourLag(p.env, func() []*peer.Peer { return p.sample })
	for _, neighbour := range p.sample {
		neighbour.SetLag(lag)
	}
	return p
}

// slowDown gives the minority a share of the others' speed. The result is the most that it has been behind since the load settled.
func (p *path) slowDown(speed float64) (behind *time.Duration) {
	var freeAt env.Time
	behind = new(time.Duration)
	settled := p.env.Now() + 10*time.Second
	p.minority = func(bytes int, _ env.Time) env.Time {
		now := p.env.Now()
		if freeAt = max(freeAt, now) + uplink.Duration(bytes, speed*p.rate); now > settled {
			*behind = max(*behind, freeAt-now)
		}
		return freeAt
	}
	return behind
}

func TestANodeThatIsALittleSlowerThanMostKeepsUp(t *testing.T) {
	for _, speed := range []float64{0.95, 0.9, 0.85} {
		p := starvedPath(30 * time.Millisecond)
		behind := p.slowDown(speed)
		if carried := 2 * p.offer(smallBlock, twice); carried < 0.95*speed || *behind > 400*time.Millisecond {
			t.Errorf("at %.2f of the speed it was %v behind, and the network carried %.2f of what most can", speed, *behind, carried)
		}
	}
}

func TestAVerySlowNodeIsNotWaitedFor(t *testing.T) {
	for _, speed := range []float64{0.5, 0.01} {
		p := starvedPath(30 * time.Millisecond)
		p.slowDown(speed)
		if carried := 2 * p.offer(smallBlock, twice); carried < 0.97 {
			t.Errorf("beside one at %.2f of the speed, the network carried %.2f of what most can", speed, carried)
		}
	}
}

func TestALiarTakesAThirdAtMostAndOnlyOfANetworkThatIsOverloaded(t *testing.T) {
	for delay := 50 * time.Millisecond; delay < time.Second; delay += 100 * time.Millisecond {
		for name, c := range map[string]struct {
			lag, interval time.Duration
			least         float64
		}{
			"full processors":   {30 * time.Millisecond, twice, 0.5 * 2 / 3},
			"full links":        {0, twice, 0.5},
			"room for the load": {30 * time.Millisecond, 5 * twice / 2, 1},
		} {
			p := starvedPath(c.lag)
			p.minority = func(_ int, saved env.Time) env.Time { return saved + delay }
			if share := p.offer(smallBlock, c.interval); share < 0.98*c.least {
				t.Errorf("%s: with its receipts %v late, %.2f of the blocks got through", name, delay, share)
			}
		}
	}
}

func TestNoWallClockMakesPausesTakeOverAThird(t *testing.T) {
	const ms, years = time.Millisecond, 365 * 24 * time.Hour
	for name, c := range map[string]struct{ skew, step, every time.Duration }{
		"ahead":                 {170 * ms, 0, time.Second},
		"before 1970":           {-60 * years, 0, time.Second},
		"standing":              {0, -ms, ms},
		"running backwards":     {0, -2 * ms, ms},
		"set back within pause": {0, -90 * ms, 90 * ms},
		"skipping the rest":     {0, pauseEvery - pauseFor, pauseFor},
		"set back by hours":     {0, -time.Hour - 70*ms, time.Second},
	} {
		for _, delay := range []time.Duration{250 * ms, 450 * ms} {
			p := starvedPath(30 * ms)
			p.host.Skew = c.skew
			p.env.Every(c.every, func() { p.host.Skew += c.step })
			p.minority = func(_ int, saved env.Time) env.Time { return saved + delay }
			if carried := 2 * p.offer(smallBlock, twice); carried < 0.98*2/3 {
				t.Errorf("%s: with receipts %v late, the network carried %.2f of what it can", name, delay, carried)
			}
		}
	}
}

func TestLaggards_ALiarSlowsNoOverloadedNetwork(t *testing.T) {
	knownbug.Expect(t, "of what it can")
	p := starvedPath(30 * time.Millisecond)
	p.minority = func(_ int, saved env.Time) env.Time { return saved + 250*time.Millisecond }
	if carried := 2 * p.offer(smallBlock, twice); carried < 0.9 {
		t.Errorf("the network carried %.2f of what it can", carried)
	}
}

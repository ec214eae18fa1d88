package window

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// path is a network that reports no queue, and saves one block after another.
type path struct {
	*rig
	rate     float64 // bytes a second
	delay    time.Duration
	answers  int // how many of the five that are asked ever do
	sample   []*peer.Peer
	seq      uint64
	freeAt   env.Time
	mostWait time.Duration // in its queue
	// minority, if set, returns when the first that is asked answers, for a block that the others have saved at some time.
	minority func(bytes int, saved env.Time) env.Time
}

func newPath(rate float64, delay time.Duration) *path {
	p := &path{rig: newRig(0), rate: rate, delay: delay, answers: 5}
	for range p.answers {
		p.sample = append(p.sample, new(peer.Peer))
	}
	return p
}

// offer has a block wanted at each interval, and returns the share that got through in the second half of 20 s. Up to 256 wait.
func (p *path) offer(bytes int, interval time.Duration) (share float64) {
	const step, half = time.Millisecond, 10 * time.Second
	waiting, pushed := 0, 0
	for at := time.Duration(0); at < 2*half; at += step {
		if at == half {
			pushed, p.mostWait = 0, 0
		}
		waiting = min(256, waiting+int((at+step)/interval-at/interval))
		for ; waiting > 0 && !p.Full(Load{}); waiting, pushed = waiting-1, pushed+1 {
			p.push(bytes)
		}
		p.host.Drive(step, func() bool { return false })
	}
	return float64(pushed) / float64(half/interval)
}

func (p *path) push(bytes int) {
	p.seq++
	h, now := &block.Header{Producer: ident.Key{byte(p.seq % 3)}, Seq: p.seq}, p.env.Now()
	p.Pushed(h, bytes)
	p.Asked(h.Ref(), p.sample)
	p.mostWait = max(p.mostWait, p.freeAt-now)
	p.freeAt = max(p.freeAt, now) + uplink.Duration(bytes, p.rate)
	for i, from := range p.sample[:p.answers] {
		saved := p.freeAt
		if i == 0 && p.minority != nil {
			saved = p.minority(bytes, saved)
		}
		p.env.After(saved+p.delay-now, func() { p.Receipt(from, h.Ref()) })
	}
}

func TestTwiceTheCapacityFillsThePathAndQueuesLittle(t *testing.T) {
	for name, c := range map[string]struct {
		bytes int
		rate  float64
		delay time.Duration
	}{
		"a site":       {1_500_000, 300e6, 2 * time.Millisecond},
		"small blocks": {20_000, 10e6, 20 * time.Millisecond},
		"a long path":  {1_500_000, 30e6, 900 * time.Millisecond},
		"wide blocks":  {32 << 20, 64 << 20, 300 * time.Millisecond},
	} {
		p, each := newPath(c.rate, c.delay), uplink.Duration(c.bytes, c.rate)
		if share := p.offer(c.bytes, each/2); share < 0.45 || p.mostWait > slack+max(slack, c.delay)+2*each {
			t.Errorf("%s: %.2f of the blocks got through, and queued for up to %v", name, share, p.mostWait)
		}
	}
}

func TestAWideChainOnLongPathsIsNotHeldBack(t *testing.T) {
	if share := newPath(110e6, 1500*time.Millisecond).offer(32<<20, 800*time.Millisecond); share < 1 {
		t.Errorf("%.2f of the blocks got through", share)
	}
}

func TestTheWindowFollowsAPathThatHasGrownLonger(t *testing.T) {
	p := newPath(1e9, 10*time.Millisecond)
	p.offer(size, 50*time.Millisecond)
	p.delay = 800 * time.Millisecond // as when all disks have become slow
	if share := p.offer(size, 50*time.Millisecond); share < 1 {
		t.Errorf("%.2f of the blocks got through", share)
	}
}

func TestNeitherSilenceNorAMinorityKeepsTheWindowShut(t *testing.T) {
	for answers := range 4 {
		p := newPath(1e9, 10*time.Millisecond)
		p.offer(size, 50*time.Millisecond)
		if p.answers = answers; p.offer(size, 50*time.Millisecond) < 1 {
			t.Errorf("it is held back while %d of 5 answer", answers)
		}
	}
}

package window

import (
	"testing"
	"time"
)

// flood pushes blocks as fast as the window lets it, and returns the longest that one took.
func (p *path) flood(bytes int, lasts time.Duration) (longest time.Duration) {
	for end := p.env.Now() + lasts; p.env.Now() < end; p.wait(10 * time.Millisecond) {
		for range 20 {
			if !p.Full(Load{Draft: bytes}) {
				p.push(bytes)
				longest = max(longest, p.freeAt+p.delay-p.env.Now())
			}
		}
	}
	return longest
}

func (p *path) wait(d time.Duration) { p.host.Drive(d, func() bool { return false }) }

func TestBurstsOfLargeBlocksArriveInTime(t *testing.T) {
	const rate, lasts = 6e6, 30 * time.Second
	for name, before := range map[string]func(*path){
		"at first":           func(*path) {},
		"after a burst":      func(p *path) { p.flood(8<<20, lasts); p.wait(lasts) },
		"after small blocks": func(p *path) { p.offer(100, 10*time.Millisecond) },
		"after lost receipts": func(p *path) {
			p.answers = 0
			p.push(100)
			p.answers = 5
			p.wait(lasts)
		},
		"long after a faster time": func(p *path) {
			p.rate = 1e9
			p.offer(32<<20, time.Second)
			p.rate = rate
			p.wait(2 * rateLasts)
		},
	} {
		for _, bytes := range []int{1_500_000, 4 << 20, 8 << 20, 16 << 20, 32 << 20} {
			p := newPath(rate, 20*time.Millisecond)
			before(p)
			first := p.seq
			longest := p.flood(bytes, lasts)
			if used := float64(int(p.seq-first)*bytes) / (rate * lasts.Seconds()); longest > 8*time.Second || used < 0.9 {
				t.Errorf("%s, blocks of %d bytes took up to %v, and used %.2f of the path", name, bytes, longest, used)
			}
		}
	}
}

func TestSmallBlocksPassBesideAnUnmeasuredWideOne(t *testing.T) {
	p := newPath(1e9, 100*time.Millisecond)
	p.push(32 << 20)
	for i := range 80 {
		if p.Full(Load{Draft: 100}) {
			t.Fatalf("small block %d is held back", i)
		}
		p.push(100)
	}
}

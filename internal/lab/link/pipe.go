package link

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/larkcast/larkcast/internal/lab/scenario"
)

const minQueueBytes = 64_000

// pipe is one direction of an access link: any policers, a drop-tail queue, then a lossy wire.
type pipe struct {
	nanosPerByte float64
	depth        time.Duration // how long a full queue takes to empty
	freeAt       time.Duration // when the last queued packet has left
	limiter      *limiter      // nil if the provider sets no limits

	// Loss is a two-state chain: a packet is lost with one chance after a loss, another otherwise.
	lossStarts, lossGoesOn float64
	losing                 bool
	rand                   rand.PCG
}

func (p *pipe) configure(class *scenario.Link, mbit, loss float64) {
	p.nanosPerByte = nanosPerByte(mbit)
	p.depth = max(scenario.Milliseconds(class.QueueMs), time.Duration(minQueueBytes*p.nanosPerByte))
	// Runs of the stated length cannot make up a loss above burst/(burst+1). There they get longer.
	ends := min(1/max(1, class.LossBurst), (1-loss)/loss)
	p.lossStarts, p.lossGoesOn = 1, 1-ends
	if loss < 1 {
		p.lossStarts = ends * loss / (1 - loss)
	}
	p.losing = p.losing && loss > 0
}

// enqueue returns when the packet's last byte has left, or false if the queue has no room for it.
func (p *pipe) enqueue(now time.Duration, size int) (time.Duration, bool) {
	done := max(now, p.freeAt) + time.Duration(math.Ceil(float64(size)*p.nanosPerByte))
	depth := p.depth
	if l := p.limiter; l != nil && done < l.shaper.readyAt(size) {
		done, depth = l.shaper.readyAt(size), max(depth, time.Duration(minQueueBytes*l.shaper.nanosPerToken))
	}
	if done-now > depth {
		return 0, false
	}
	if p.limiter != nil {
		p.limiter.shaper.take(done, size)
	}
	p.freeAt = done
	return done, true
}

func (p *pipe) lose() bool {
	if p.losing {
		p.losing = p.chance(p.lossGoesOn)
	} else {
		p.losing = p.chance(p.lossStarts)
	}
	return p.losing
}

func (p *pipe) chance(share float64) bool { return share > 0 && p.uniform() < share }

func (p *pipe) uniform() float64 { return float64(p.rand.Uint64()>>11) / (1 << 53) }

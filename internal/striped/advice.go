package striped

import (
	"maps"
	"math"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// spareStripes are pushed on top of the share, for with few stripes one loss is a large part.
	spareStripes = 2
	leastBurst   = 48_000
	// overflowLoss is more than a link loses unless its buffer overflows, and calmLoss shows that it does not.
	overflowLoss, calmLoss = 0.10, 0.04
	// lessonStripes is the least that a block must have for its losses to mean anything.
	lessonStripes = 32
	maxAdvised    = 512
)

// advice is how a node wants the last hop. It learns that from each block for the next.
type advice struct {
	push  float64 // block sizes
	burst float64 // bytes
}

func (a advice) wire() wire.Advice {
	return wire.Advice{PushPercent: uint16(math.Round(a.push * 100)), BurstKB: uint16(a.burst / 1000)}
}

// stripes returns how many of a block's stripes are pushed.
func (a advice) stripes(l block.Layout) int {
	return min(l.Stripes(), int(math.Ceil(a.push*float64(l.Data)/float64(l.StripeLen)))+spareStripes)
}

func (s *strategy) heed(from *peer.Peer, a wire.Advice) {
	if len(s.advised) >= maxAdvised {
		maps.DeleteFunc(s.advised, func(p *peer.Peer, _ wire.Advice) bool {
			return p.Gone || s.id.Shared(p.ID) < s.Table.Depth()
		})
	}
	if _, known := s.advised[from]; known || len(s.advised) < maxAdvised {
		s.advised[from] = a
	}
}

// adviceOf returns what a peer has asked for. Until it has, it is taken to fare as this node does.
func (s *strategy) adviceOf(p *peer.Peer) advice {
	a, known := s.advised[p]
	if !known {
		return advice{push: max(s.FirstPush, s.advice.push), burst: s.Burst}
	}
	return advice{push: max(1, float64(a.PushPercent)/100), burst: float64(a.BurstKB) * 1000}
}

// learn adjusts the advice once a block has arrived.
func (f *flight) learn() {
	if f.layout.Data < lessonStripes*f.layout.StripeLen {
		return
	}
	sent, arrived := 0, 0
	for i := range f.layout.Stripes() {
		if s := f.parts.Stripe(i); s != nil && f.seen[i] != unseen {
			sent, arrived = sent+f.parts.Whole(i).Count(), arrived+s.Have.Count()
		}
	}
	a := &f.advice
	loss := 1 - float64(arrived)/float64(max(1, sent))
	switch {
	case loss > overflowLoss:
		a.burst = max(leastBurst, a.burst/2)
	case loss < calmLoss:
		a.burst = min(f.Burst, a.burst*1.25)
	}
	// More would only overflow a buffer further, or take more of a processor that is short.
	if f.shortfall > 0 && loss <= overflowLoss && f.Env.Late() < tick {
		a.push = min(float64(f.header.Beta), a.push*(1+0.75*float64(f.shortfall)/float64(f.layout.Data))+0.01)
	} else {
		a.push -= 0.01 + (a.push-f.LeastPush)/10
	}
	a.push = max(a.push, f.LeastPush)
}

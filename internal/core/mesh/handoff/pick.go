package handoff

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/env"
)

// minWeight keeps a peer with no score in the draw, for when there is no better one.
const minWeight = 1e-6

// Draw is one choice of a delegate.
type Draw struct {
	// Among are the candidates. Those in Tried are left out.
	Among, Tried []*peer.Peer
	// Point, in [0, 1), and Lanes are as for route.Cell.Pick. A random point and one lane make a plain
	// weighted draw.
	Point float64
	Lanes int
	// Weight is how well a peer suits the work if it does it. Zero leaves it out.
	Weight func(*peer.Peer) float64
}

// Pick draws a delegate by weight, score and promptness, or returns nil. It takes one that is suspect or banned only
// for want of any other.
func Pick(now env.Time, d Draw) *peer.Peer {
	among := func(fit func(*peer.Peer) bool) *peer.Peer {
		return route.Cell{Relays: d.Among}.Pick(d.Point, max(d.Lanes, 1), func(p *peer.Peer) float64 {
			if !fit(p) || slices.Contains(d.Tried, p) {
				return 0
			}
			score := p.Score(now)
			return d.Weight(p) * max(score*score, minWeight) * p.Promptness()
		})
	}
	if p := among(func(p *peer.Peer) bool { return p.Usable(now) }); p != nil {
		return p
	}
	return among(func(p *peer.Peer) bool { return !p.Gone })
}

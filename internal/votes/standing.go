package votes

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/route"
)

const (
	// benchAt is how many strikes in a row bench a peer. One may be a lost packet.
	benchAt = 2
	// benchFor is how long a peer is then avoided. Each further strike doubles it, up to maxStrikes.
	benchFor   = 30 * time.Second
	maxStrikes = benchAt + 4
)

// strained reports whether votes are so many that honest peers may be holding some back, for the
// network's sake or for that of this node's downlink.
func (r *relay) strained() bool {
	const near = 0.75
	_, down := r.Uplink.Rates()
	return r.load.shedding() || r.load.rate() > near*Capacity || r.load.bytesPerSecond > near*downlinkShare*down
}

// strike notes that a peer did not send votes that it said it had.
func (r *relay) strike(p *peer.Peer, strikes uint8) {
	if p.Gone || r.strained() {
		return
	}
	s, now := r.state(p), r.Env.Now()
	if now < s.benchedUntil {
		return
	}
	if s.strikes = min(s.strikes+strikes, maxStrikes); s.strikes >= benchAt {
		s.benchedUntil = now + benchFor<<(s.strikes-benchAt)
		r.Env.Count("vote_relays_benched")
		clear(r.crews)
	}
}

// acquit notes that a peer sent the votes that it owed.
func (r *relay) acquit(p *peer.Peer) {
	if s := r.peers[p]; s != nil {
		s.strikes, s.benchedUntil = 0, 0
	}
}

// eligible reports whether a peer is in good standing.
func (r *relay) eligible(p *peer.Peer) bool {
	s := r.peers[p]
	return p.Usable(r.Env.Now()) && (s == nil || r.Env.Now() >= s.benchedUntil)
}

// pick draws one of some peers, favouring the fast, the near and the trusted. It takes a suspect, or
// one that has been tried, only for want of any other.
func (r *relay) pick(peers, tried []*peer.Peer) *peer.Peer {
	const lastResort, nearEnough = 1e-6, 40 * time.Millisecond
	return route.Cell{Relays: peers}.Pick(r.Env.Rand.Float64(), 1, func(p *peer.Peer) float64 {
		if p.Gone || p.Shunned(r.Env.Now()) {
			return 0
		}
		distance := (p.RTT + nearEnough).Seconds()
		weight := route.Uplink(p) * max(p.Trust(), 0.01) / (distance * distance)
		if !r.eligible(p) {
			weight *= lastResort
		}
		if slices.Contains(tried, p) {
			weight *= lastResort
		}
		return weight
	})
}

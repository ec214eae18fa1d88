package serve

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
)

// A holder cannot tell a node that catches up from one that asks everybody for the same block, and
// holders do not confer. So each decides alone which askers it sponsors, that is serves in full, by
// rules that give any asker about the same few sponsors in a network of any size.
const (
	// The closest servers to an asker's ID sponsor it, so that chance leaves nobody without.
	closest = 2
	// So many more in its neighbourhood draw it by lot, on average. The lots are secret, so nobody can
	// choose IDs that take these sponsors from another.
	drawnBy = 2
	// The odds fall by this factor for each level further off, where there are twice as many nodes.
	// Those sponsors are drawnBy again at most, and carry a block to a neighbourhood that lacks it.
	furtherOff = 3

	// What was sent may never have arrived, or the asker may have lost its disk. So the closest server
	// starts over after leastWait, and then after 16 times as long each time. The next closest, which
	// stands in for one that is hostile, begins laterSteps further on.
	leastWait, mostWait = 10 * time.Second, 50 * time.Minute
	laterSteps          = 2

	// With fewServers or fewer, getting blocks out comes first: each sponsors everybody, again and again.
	fewServers = 3
	// A neighbour does not count as a server for wantingFor after the ration has refused it. Hostile
	// peers can take only themselves out of the count, and a block that has not spread takes out all.
	wantingFor = 20 * time.Second
)

// lot is a secret number for an identity.
type lot uint32

// standing is how this node is placed towards an asker.
type standing struct {
	lot     lot
	sponsor bool
	few     bool
	rank    int // how many servers are closer to the asker, up to closest
}

func (s *Server) standing(p *peer.Peer) standing {
	now, depth := s.Env.Now(), s.Table.Depth()
	servers, closer := 1, 0
	for _, near := range s.Table.Within(s.Self.Subtree(depth)) {
		if near.Reachable && near != p && near.Usable(now) && !s.clients[near].wanting(now) {
			if servers++; near.ID.Top()^p.ID.Top() < s.Self.Top()^p.ID.Top() {
				closer++
			}
		}
	}
	st, levels := standing{lot: s.lot(p), few: servers <= fewServers, rank: closest}, max(0, depth-s.Self.Shared(p.ID))
	if levels == 0 && s.Table.Reachable() {
		st.rank = min(closer, closest)
	}
	st.sponsor = st.few || st.rank < closest || float64(st.lot)/(1<<32) < drawnBy/float64(servers)/math.Pow(furtherOff, float64(levels))
	return st
}

// wait returns how long a grant stands that has been renewed so many times.
func (st standing) wait(renewals int) time.Duration {
	switch {
	case st.few:
		return leastWait
	case st.rank < closest:
		return min(leastWait<<(4*min(renewals+laterSteps*st.rank, 4)), mostWait)
	}
	return env.Never
}

func (s *Server) lot(p *peer.Peer) lot {
	if s.secret == 0 {
		s.secret = s.Env.Rand.Uint64()
	}
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(p.Key[:], s.secret))
	return lot(binary.BigEndian.Uint32(sum[:]))
}

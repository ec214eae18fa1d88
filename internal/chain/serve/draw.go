package serve

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/peer"
)

// A holder cannot tell a node that catches up from one that asks everybody for the same block, and
// holders do not confer. So each decides alone which askers it sponsors, that is serves in full, by
// rules that give any asker about the same few sponsors in a network of any size.
const (
	// The closest reachable nodes to an asker's ID sponsor it, so that chance leaves nobody without.
	closest = 2
	// So many more in its neighbourhood draw it by lot, on average. The lots are secret, so nobody can
	// choose IDs that take these sponsors from another.
	drawnBy = 4
	// The odds fall by this factor for each level further off, where there are twice as many nodes.
	// Those sponsors are drawnBy again at most, and carry a block to a neighbourhood that lacks it.
	furtherOff = 3
	// dueCopies is one copy, with what a lossy link needs again.
	dueCopies = 1.25
	// A lot stands for a term, and each asker's terms begin at another time. Where there are few
	// nodes to ask, the term is shorter: leastTerm, doubled for each of them.
	leastTerm, mostTerm = time.Minute, 3 * time.Hour
)

// lot names an asker for one term.
type lot uint32

// draw returns an asker's lot, the copies of each block that a sponsor owes it, and whether this node is one.
func (s *Server) draw(p *peer.Peer) (drawn lot, due float64, sponsor bool) {
	depth, servers, closer := s.Table.Depth(), 1, 0
	for _, near := range s.Table.Within(s.Self.Subtree(depth)) {
		if near.Reachable && near != p && near.Usable(s.Env.Now()) {
			if servers++; near.ID.Top()^p.ID.Top() < s.Self.Top()^p.ID.Top() {
				closer++
			}
		}
	}
	term := min(leastTerm<<min(servers, 16), mostTerm)
	terms := (s.Env.Now() + time.Duration(s.hash(p, math.MaxUint64)%uint64(term))) / term
	drawn = lot(s.hash(p, uint64(terms)))

	share, levels := drawnBy/float64(servers), max(0, depth-s.Self.Shared(p.ID))
	won := float64(drawn)/(1<<32) < share/math.Pow(furtherOff, float64(levels))
	return drawn, dueCopies * max(1, share), won || levels == 0 && closer < closest
}

func (s *Server) hash(p *peer.Peer, n uint64) uint64 {
	if s.secret == 0 {
		s.secret = s.Env.Rand.Uint64()
	}
	input := make([]byte, 0, 16+len(p.Key))
	input = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(input, s.secret), n)
	sum := sha256.Sum256(append(input, p.Key[:]...))
	return binary.BigEndian.Uint64(sum[:])
}

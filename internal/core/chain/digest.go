package chain

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// cachedDepth is the depth down to which the sums of ranges are kept. Below it are 25 of 100,000 producers.
	cachedDepth = 3 * wire.PartBits
	// maxListed is the most heads sent for one part of a digest. More saves a round trip, and sends
	// more heads that do not differ.
	maxListed = 8
	// headsRoom is what is left of a datagram after the fixed fields of Heads.
	headsRoom = wire.MaxMessage - 16
)

// part returns one of the wire.Parts parts of a range.
func part(names ident.Subtree, i int) ident.Subtree {
	depth := names.Depth + wire.PartBits
	return ident.Subtree{Bits: names.Bits | uint64(i)<<(ident.MaxDepth-depth), Depth: depth}
}

// sums is what some logs add to a digest. A closed producer of which no block is kept counts only in all:
// a node that joined later may never have heard of it, and would differ from its peers for ever.
type sums struct{ usual, all uint32 }

func (s sums) plus(other sums) sums { return sums{s.usual ^ other.usual, s.all ^ other.all} }

func (s sums) pick(all bool) uint32 {
	if all {
		return s.all
	}
	return s.usual
}

func (c *Chain) setSum(l *log, sum sums) {
	for depth := wire.PartBits; depth <= cachedDepth && sum != l.sum; depth += wire.PartBits {
		names := ident.SubtreeAt(uint64(l.name), depth)
		c.producers.sums[names] = c.producers.sums[names].plus(l.sum).plus(sum)
	}
	l.sum = sum
}

// sumsOf returns the sum of each part of a range.
func (ps *producers) sumsOf(names ident.Subtree, all bool) (parts [wire.Parts]uint32) {
	if names.Depth < cachedDepth {
		for i := range parts {
			parts[i] = ps.sums[part(names, i)].pick(all)
		}
		return parts
	}
	for _, l := range ps.within(names) {
		parts[uint64(l.name)<<names.Depth>>(ident.MaxDepth-wire.PartBits)] ^= l.sum.pick(all)
	}
	return parts
}

func (c *Chain) onDigest(from *peer.Peer, m *wire.Digest) {
	c.showOwnTop(from, m)
	ready := c.Ready() && (m.Errand == nil || m.Errand.Start == 0 || c.runErrand(from, m.Errand))
	reply, room := &wire.Heads{Nonce: m.Nonce, Ready: ready, Blind: c.blindTo(m.Errand), OnErrand: c.Ready() && !ready}, headsRoom
	reply.PeersLost = c.PeersLost
	for i, sum := range c.producers.sumsOf(m.Range, m.All) {
		if sum == m.Sums[i] {
			continue
		}
		logs, more := c.producers.within(part(m.Range, i)), &wire.Heads{}
		if len(logs) > maxListed {
			reply.Split |= 1 << i
			continue
		}
		for _, l := range logs {
			more.Heads = append(more.Heads, c.head(l))
			if latest := c.latest(l); latest != nil && signsFor(from, m, l) {
				more.Tops = append(more.Tops, *latest)
			}
		}
		if size := wire.Size(more) - wire.Size(&wire.Heads{}); size > room {
			reply.Split |= 1 << i
		} else {
			reply.Listed, room = reply.Listed|1<<i, room-size
			reply.Heads, reply.Tops = append(reply.Heads, more.Heads...), append(reply.Tops, more.Tops...)
		}
	}
	c.answer(from, reply)
}

// signsFor reports whether a Digest is from a node that asks where one of its own keys stands.
func signsFor(from *peer.Peer, m *wire.Digest, l *log) bool {
	return m.All && (from.Key == l.key || m.Errand != nil && slices.Contains(m.Errand.Producers, l.name))
}

// ahead reports whether this node holds something in the listed parts of a range that their heads lack.
func (c *Chain) ahead(names ident.Subtree, m *wire.Heads) bool {
	for i := range wire.Parts {
		if m.Listed&(1<<i) == 0 {
			continue
		}
	logs:
		for _, l := range c.producers.within(part(names, i)) {
			for _, h := range m.Heads {
				if h.Producer == l.name && l.through <= h.Through && l.top <= h.Top && (l.beyond == 0 || h.Gapped || l.top <= h.Through) &&
					(l.top < h.Top || l.tip == h.Tip) && (l.forkSum == 0 || l.forkSum == h.Forks) {
					continue logs
				}
			}
			if !l.unlisted && l.sum.usual != 0 {
				return true
			}
		}
	}
	return false
}

package chain

import (
	"math/bits"
	"slices"

	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// A digest has a sum for about every groupSize producers, and at most maxGroups.
	groupSize = 4
	maxGroups = 64
	// headsRoom is what is left of a datagram after the fixed fields of Heads.
	headsRoom = wire.MaxMessage - 24
)

// fold returns the sums of n groups, where n is a power of two up to maxGroups.
func (c *Chain) fold(n int) []uint32 {
	sums := make([]uint32, n)
	for group, sum := range c.sums {
		sums[group%n] ^= sum
	}
	return sums
}

// sendDigests compares heads with one neighbour and one contact further off.
func (c *Chain) sendDigests() {
	groups := min(1<<bits.Len(uint(len(c.logs)/groupSize)), maxGroups)
	digest := &wire.Digest{Crowd: c.statedCrowd(), Sums: c.fold(groups)}
	near, far := c.pick(c.neighbours()), c.farContact()
	if far == nil {
		far = c.pick(c.contacts())
	}
	for _, p := range slices.Compact([]*peer.Peer{near, far}) {
		if p != nil {
			c.Uplink.Send(p, wire.Control, digest)
		}
	}
}

func (c *Chain) onDigest(from *peer.Peer, m *wire.Digest) {
	n := len(m.Sums)
	if n > maxGroups || bits.OnesCount(uint(n)) != 1 {
		c.Env.Count("drop_digest_malformed")
		return
	}
	c.noteCrowd(int(m.Crowd))
	sums := c.fold(n)
	if slices.Equal(sums, m.Sums) || len(c.logs) == 0 {
		return
	}
	// When more differs than a datagram holds, a random start gives every producer its turn.
	reply, start := c.newHeads(), c.Env.Rand.IntN(len(c.logs))
	for i := range c.logs {
		l := c.logs[(start+i)%len(c.logs)]
		if g := l.group(n); sums[g] != m.Sums[g] && !reply.add(c.head(l)) {
			break
		}
	}
	c.answer(from, &reply.Heads)
}

func (c *Chain) onSurvey(from *peer.Peer, m *wire.Survey) {
	reply := c.newHeads()
	reply.Nonce, reply.Final = m.Nonce, true
	first, _ := slices.BinarySearchFunc(c.logs, m.From, compareName)
	for _, l := range c.logs[first:] {
		if l.top > 0 && !reply.add(c.head(l)) {
			reply.Next = l.name
			break
		}
	}
	c.answer(from, &reply.Heads)
}

// page is a Heads being filled.
type page struct {
	wire.Heads
	size int
}

func (c *Chain) newHeads() *page {
	return &page{Heads: wire.Heads{Ready: c.Ready(), Crowd: c.statedCrowd()}}
}

// add reports whether there was room.
func (p *page) add(h wire.Head) bool {
	if p.size += wire.Size(&wire.Heads{Heads: []wire.Head{h}}) - wire.Size(&wire.Heads{}); p.size > headsRoom {
		return false
	}
	p.Heads.Heads = append(p.Heads.Heads, h)
	return true
}

func (c *Chain) onHeads(from *peer.Peer, m *wire.Heads) {
	if k := c.checkWith(from); (k == nil || k.survey == nil || k.survey.Nonce != m.Nonce) && !c.mayCompare(from) {
		c.Env.Count("drop_heads_too_many")
		return
	}
	c.noteHeads(from, m)
	var ahead []*log
	for _, h := range m.Heads {
		l := c.logNamed(h.Producer)
		if l == nil || h.Through > h.Top || h.Top > maxSeq {
			continue
		}
		c.pursue(l, from, h)
		if l.through > h.Through || l.top > h.Top || l.top == h.Top && l.tip != h.Tip || l.forkSum != h.Forks {
			ahead = append(ahead, l)
		}
	}
	if m.Nonce != 0 {
		c.onSurveyed(from, m)
	}
	if m.Final || len(ahead) == 0 {
		return
	}
	reply := c.newHeads()
	reply.Final = true
	for _, l := range ahead {
		if !reply.add(c.head(l)) {
			break
		}
	}
	c.answer(from, &reply.Heads)
}

// pursue acts on a peer's head, and reports whether it asked the peer for headers. A head is only a
// claim: it costs one request, and nothing is believed of it without a signed header and a body.
func (c *Chain) pursue(l *log, p *peer.Peer, h wire.Head) bool {
	first := uint64(0)
	if !c.Store.Begun() {
		first = h.Start
	}
	// A number says nothing about versions, but a peer that lacks this one will say so.
	held, _ := l.wantsOf(first, h.Through)
	atTop, _ := l.wantsOf(h.Top, h.Top)
	for _, w := range slices.Concat(held, atTop) {
		if w.Offered() || w.Header.Seq == h.Top && uint32(w.Ref) == h.Tip {
			c.offer(w, p)
		}
	}
	if h.Start > l.through+1 {
		c.inquire(l, l.through+1, p)
	}
	if h.Start <= h.Top {
		c.requestHeaders(l, p, c.newest(l, h.Top), false)
	}
	spans := c.missing(l, first, h.Top)
	if h.Tip != 0 && h.Top >= l.floor && h.Tip != c.fingerprint(l, h.Top) &&
		!slices.ContainsFunc(atTop, func(w *want) bool { return uint32(w.Ref) == h.Tip }) &&
		!slices.ContainsFunc(spans, func(s wire.Span) bool { return s.Last == h.Top }) {
		spans = append(spans, wire.Span{First: h.Top, Last: h.Top})
	}
	return c.requestHeaders(l, p, spans, h.Forks != 0 && h.Forks != l.forkSum)
}

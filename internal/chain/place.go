package chain

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/store"
)

// holeWait is how long peers get to supply a missing block of this node's key, below ones that
// it holds, before the number is used again.
const holeWait = 5 * time.Second

// tip returns the block that this node's next must follow: the last before the first hole. A hole
// that nobody can fill is thus published over, and a number that is held is never used again.
func (c *Chain) tip(l *log) store.Position {
	if last := c.publisher.last; last != nil && last.Seq >= l.through {
		return store.Position{Producer: l.key, Seq: last.Seq, Hash: last.Hash}
	}
	if versions := c.Store.Versions(l.key, l.through); len(versions) > 0 {
		h := slices.MinFunc(versions, func(a, b *block.Header) int { return cmp.Compare(c.linked(l, a), c.linked(l, b)) })
		return store.Position{Producer: l.key, Seq: h.Seq, Hash: h.Hash}
	}
	if latest := c.Store.Latest(l.key); latest != nil && latest.Seq+1 == l.floor {
		return store.Position{Producer: l.key, Seq: latest.Seq, Hash: latest.Hash}
	}
	if l.newFloor != nil {
		return l.newFloor.Position
	}
	return c.Store.Base(l.key)
}

// signed returns the header of this node's last block, or of an unconfirmed one, that has the given
// number and body. If the disk held the only copy and damaged it, a repeated publish restores it.
func (c *Chain) signed(seq uint64, hash ident.Hash) *block.Header {
	for _, b := range c.publisher.pending {
		if h := b.header; h.Seq == seq && h.Hash == hash {
			return h
		}
	}
	if h := c.publisher.last; h != nil && h.Seq == seq && h.Hash == hash {
		return h
	}
	return nil
}

// noteForeign notes that peers have changed a log, which matters if it is this node's own.
func (c *Chain) noteForeign(l *log) {
	if l.key == c.self {
		c.publisher.foreign = c.Env.Now()
	}
}

// seekingPlace reports whether peers may serve the number that this node would use next.
func (c *Chain) seekingPlace() bool {
	l, p := c.log(c.self), &c.publisher
	if l == nil || l.retired != nil || len(l.wants) == 0 && p.last != nil && p.last.Seq == l.top {
		return false
	}
	tip := c.tip(l).Seq
	return l.owes(tip+1, maxSeq) ||
		l.top > tip && (l.poll != nil || c.Env.Now()-max(p.foreign, c.readiness.since) < holeWait)
}

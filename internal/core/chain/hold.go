package chain

import (
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A caller that was told "pending" finds out by repeating the publish, and that needs the block. So a block is kept
// for a window after its first confirmation, if its age would not keep it that long. The store remembers these
// holds, and where the pending blocks begin, since a restart asks again only about the last of them.

// longPending is the age from which the store is told that a block is pending. Less would cost a healthy producer syncs.
const longPending = 5 * time.Second

// loadHolds takes over a key's holds from the last run.
func (c *Chain) loadHolds(p *publisher) {
	for _, hold := range c.Store.Holds() {
		switch {
		case hold.Producer != p.Key:
		case hold.Pending:
			p.firstPending = hold.First
		default:
			p.holds = append(p.holds, hold)
		}
	}
}

// notePending notes a block that awaits its confirmation. A repeat has a block confirmed again, which must not keep it for ever.
func (c *Chain) notePending(p *publisher, h *block.Header) {
	if h.Seq > c.confirmedThrough(p) && (p.firstPending == 0 || h.Seq < p.firstPending) {
		p.firstPending = h.Seq
	}
}

// renewHolds brings the holds of all keys up to date before a pruning, and returns what the store is to remember.
func (c *Chain) renewHolds() (all []store.Hold) {
	now := c.Env.Now()
	for _, p := range c.publishing.keys {
		for len(p.holds) > 0 && p.holds[0].Deadline <= now {
			p.holds = p.holds[1:]
		}
		confirmed := p.firstPending <= c.confirmedThrough(p)
		if confirmed && c.ageOfFirstPending(p) > c.Store.Grace() {
			p.holds = append(p.holds, store.Hold{Producer: p.Key, First: p.firstPending, Deadline: now + c.Store.Window()})
		}
		if confirmed || p.firstPending < c.Store.Base(p.Key) {
			p.firstPending = 0
			for _, b := range p.pending {
				c.notePending(p, b.header)
			}
		}
		all = append(all, p.holds...)
		if c.ageOfFirstPending(p) >= longPending {
			all = append(all, store.Hold{Producer: p.Key, First: p.firstPending, Pending: true})
		}
	}
	return all
}

// ageOfFirstPending returns zero if no such block is held.
func (c *Chain) ageOfFirstPending(p *publisher) (oldest time.Duration) {
	for _, h := range c.Store.Versions(p.Key, p.firstPending) {
		age, _ := c.Store.Age(h, c.Env.Now())
		oldest = max(oldest, age)
	}
	return oldest
}

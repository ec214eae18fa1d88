package chain

import (
	"time"

	"github.com/larkcast/larkcast/internal/ident"
)

// Status is what an operator or an API wants to know of the chain.
type Status struct {
	Ready bool
	Why   Reason // empty when ready
	Heads []Head // in order of producer

	// BacklogBlocks counts the blocks known to be missing, and BacklogBytes estimates their size.
	BacklogBlocks, BacklogBytes uint64
	// Rate is the bytes a second that are being fetched.
	Rate float64
	// Fetched counts the blocks that came by fetch since the start.
	Fetched uint64

	// Unconfirmed counts this node's blocks that wait for other nodes to save them.
	Unconfirmed int
	// Anew says that the node started anew after a lost disk, and needs beta witnesses however small its network.
	Anew bool
	// SaveErr is why blocks cannot be saved, or nil.
	SaveErr error
}

// Head is how far the node has come with one producer.
type Head struct {
	Producer ident.Key
	Known    uint64 // the highest number that it holds or is fetching
}

// Status describes the chain now.
func (c *Chain) Status() Status {
	s := Status{
		Why: c.why(), Rate: c.fetcher.Rate(), Fetched: c.fetched,
		Unconfirmed: len(c.publisher.pending), Anew: c.footing == anew, SaveErr: c.saver.err,
	}
	s.Ready = s.Why == ""
	for _, l := range c.logs {
		head, blocks, bytes := c.backlog(l)
		s.Heads = append(s.Heads, head)
		s.BacklogBlocks, s.BacklogBytes = s.BacklogBlocks+blocks, s.BacklogBytes+bytes
	}
	switch {
	case s.Ready || s.Why == OwnBlocks:
	case s.SaveErr != nil:
		s.Why = CannotSave
	case c.footing == inDoubt && (c.Alone || len(c.contacts()) > 0):
		s.Why = InDoubt
	case len(c.contacts()) == 0:
		s.Why = NoPeers
	case s.BacklogBlocks > 0:
		s.Why = Behind
	}
	return s
}

// TimeLeft estimates how long catching up will take. It is zero if there is no telling.
func (s Status) TimeLeft() time.Duration {
	if s.Rate < 1<<10 {
		return 0
	}
	return time.Duration(min(float64(s.BacklogBytes)/s.Rate, 1e9) * float64(time.Second))
}

// backlog counts what is missing of one producer while something of it is being served. Blocks that
// have not been listed yet are taken to be like those that have.
func (c *Chain) backlog(l *log) (head Head, blocks, bytes uint64) {
	head = Head{Producer: l.key, Known: l.top}
	var owed uint64
	for _, w := range l.wants {
		if w.owed() {
			owed, bytes, head.Known = owed+1, bytes+uint64(w.Header.Size), max(head.Known, w.Header.Seq)
		}
	}
	if owed == 0 {
		return head, 0, 0
	}
	last := head.Known
	for _, k := range c.readiness.checks {
		for _, claim := range k.claims {
			if claim.log == l {
				last = max(last, min(claim.head.Through, c.horizon(l)))
			}
		}
	}
	blocks = last - l.through
	for _, r := range c.Store.Ranges(l.key) {
		if r.First > l.through {
			blocks -= min(blocks, r.Last-r.First+1)
		}
	}
	blocks = max(blocks, owed)
	return head, blocks, bytes / owed * blocks
}

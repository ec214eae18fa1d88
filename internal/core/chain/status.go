package chain

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/catchup"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/publish"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

const (
	// In a list of up to maxSilent, producers that have never published have a head too.
	maxSilent = 256
)

// Status is what an operator or an API wants to know of the chain.
type Status struct {
	Ready bool
	Why   catchup.Reason // empty when ready
	// InMinority says that the node may be cut off from most of the network.
	InMinority bool
	// Awaited is what an initial sync waits for, or empty if none is under way.
	Awaited catchup.Awaited

	// BacklogBlocks counts the blocks known to be missing, and BacklogBytes estimates their size.
	BacklogBlocks, BacklogBytes uint64
	// Rate is the bytes a second that are being fetched.
	Rate float64
	// Fetched counts the blocks that came by fetch since the start.
	Fetched uint64
	// Lagging has some of the producers of which the node lacks blocks that most peers have long held.
	Lagging []ident.Key
	// Spared has the producer whose backlog the initial sync did not wait for, while that is being fetched.
	Spared []ident.Key
	// Unlisted has some of the producers whose blocks peers carry, and that this node's lists lack.
	Unlisted []ident.Key
	// Departed has some of the keys that peers have removed and whose blocks they hold, and that this node's lists lack.
	Departed []ident.Key
	// Overruled has some of the node's own producers that most trusted nodes have sealed.
	Overruled []ident.Key
	// Omitted counts the keys with seals or retained blocks for which this trusted node's statement has no room.
	Omitted  int
	Declined []catchup.Declined
	Excluded []catchup.Exclusion
	// Evicted has the last of some runs of blocks that peers know of and no longer hold, though they have not expired.
	Evicted []store.Position
	// Unsupplied has some blocks that streams wait for, and that every peer in reach has passed without the body.
	Unsupplied []*block.Header
	// Capped has a version of some of the numbers whose further versions are left out, confirmed or not.
	Capped []*block.Header
	// Proposals has some of the checkpoint's positions at which history does not begin, and Proposed counts them all.
	Proposals []catchup.Proposal
	Proposed  int

	publish.Status
}

// Head is how far the node has come with one producer.
type Head struct {
	Producer ident.Key
	Known    uint64 // the highest number that it holds or is fetching
}

// Status describes the chain now. Its cost follows the backlog, not the number of producers.
func (c *Chain) Status() Status {
	s := Status{
		Why: c.catchup.Tracker.Why(), Awaited: c.catchup.Tracker.Awaited(), Rate: c.node.Bulk.PullRate(), Fetched: c.catchup.Saver.Fetched(),
		Unlisted: c.heads.UnlistedKeys(), Declined: c.catchup.Wants.Declined(),
	}
	s.Ready, s.InMinority = s.Why == "", c.memory.InMinority()
	s.Excluded, s.Departed, s.Capped = c.catchup.Endings.Exclusions(), c.heads.DepartedKeys(), c.logs.Capped()
	s.Overruled, s.Evicted, s.Unsupplied = c.catchup.Agreement.Overruled(), c.catchup.Endings.Evictions(), c.catchup.Wants.Unsupplied()
	s.Omitted = c.catchup.Agreement.Omitted()
	s.Proposals, s.Proposed = c.catchup.Bases.Proposals()
	for _, l := range c.heads.Claimed() {
		blocks, bytes := c.backlog(l)
		s.BacklogBlocks, s.BacklogBytes = s.BacklogBlocks+blocks, s.BacklogBytes+bytes
	}
	missed := func(w *catchup.Want) bool { return w.Missed && w.Owed() }
	if l, cause := c.catchup.Tracker.Spared(); cause == catchup.LargeBacklog && slices.ContainsFunc(c.catchup.Wants.Of(l), missed) {
		s.Spared = []ident.Key{l.Key}
	}
	for _, found := range c.catchup.Pursuer.CurrentLags() {
		if found.Producer != (ident.Key{}) && len(s.Lagging) < log.MaxNamed {
			s.Lagging = append(s.Lagging, found.Producer)
		}
	}
	s.Status = c.keys.Status()
	return s
}

// PublishObstacles is the part of Status that says what keeps the node's blocks from being signed or confirmed.
func (c *Chain) PublishObstacles() publish.Status { return c.keys.Obstacles() }

// Arrears returns how many blocks the node lacks, if most peers have long held some of them and it could save them. Else it is 0.
// A producer's blocks do not count while a limit keeps them out or the application defers one, since no link would bring them sooner.
func (c *Chain) Arrears() (blocks uint64) {
	lags := func(found catchup.Lag) bool { return !found.Greedy }
	deferred := func(w *catchup.Want) bool { return w.Owed() && w.Deferred && c.node.Now()-w.Noted >= log.LateAfter }
	if c.catchup.Tracker.Why() == CannotSave || !slices.ContainsFunc(c.catchup.Pursuer.CurrentLags(), lags) {
		return 0
	}
	for _, l := range c.heads.Claimed() {
		if lacked, _ := c.backlog(l); c.limiter.LimitOf(l) == "" && !slices.ContainsFunc(c.catchup.Wants.Of(l), deferred) {
			blocks += lacked
		}
	}
	return blocks
}

// Heads returns the heads in order of producer.
func (c *Chain) Heads() (all []Head) {
	keys := slices.Clone(c.node.Network.Producers[:min(len(c.node.Network.Producers), maxSilent+1)])
	if len(keys) > maxSilent {
		keys = nil
	}
	for _, l := range slices.Concat(c.logs.Within(ident.Subtree{}), c.heads.Claimed()) {
		if !l.Unlisted {
			keys = append(keys, l.Key)
		}
	}
	slices.SortFunc(keys, ident.Key.Compare)
	for _, key := range slices.Compact(keys) {
		head := Head{Producer: key}
		if l := c.logs.Find(wire.ProducerOf(key)); l != nil {
			head.Known = c.catchup.Wants.Known(l)
		}
		all = append(all, head)
	}
	return all
}

// TimeLeft estimates how long catching up will take. It is zero if there is no telling.
func (s Status) TimeLeft() time.Duration {
	if s.Rate < 1<<10 {
		return 0
	}
	return time.Duration(min(float64(s.BacklogBytes)/s.Rate, 1e9) * float64(time.Second))
}

// backlog counts what is missing of one producer while something of it is being served, or waits for a limit. Blocks that
// have not been listed yet are taken to be like those that have.
func (c *Chain) backlog(l *log.Log) (blocks, bytes uint64) {
	var owed uint64
	for _, w := range c.catchup.Wants.Of(l) {
		if w.Owed() {
			owed, bytes = owed+1, bytes+uint64(w.Header.Size)
		}
	}
	if owed == 0 && c.limiter.LimitOf(l) == "" {
		return 0, 0
	}
	last := c.catchup.Wants.Known(l)
	for _, cl := range c.heads.Claims(l) {
		if cl.Row.HasSay() && !cl.Expired() {
			last = max(last, min(cl.Through, c.catchup.Wants.Horizon(l)))
		}
	}
	blocks = max(owed, last-l.Held())
	return blocks, bytes / max(owed, 1) * blocks
}

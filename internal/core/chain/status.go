package chain

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// maxNamed is how many lagging producers the status names.
	maxNamed = 8
	// In a list of up to maxSilent, producers that have never published have a head too.
	maxSilent = 256
)

// Status is what an operator or an API wants to know of the chain.
type Status struct {
	Ready bool
	Why   Reason // empty when ready

	// BacklogBlocks counts the blocks known to be missing, and BacklogBytes estimates their size.
	BacklogBlocks, BacklogBytes uint64
	// Rate is the bytes a second that are being fetched.
	Rate float64
	// Fetched counts the blocks that came by fetch since the start.
	Fetched uint64
	// Lagging has some of the producers of which the node lacks blocks that most peers have long held.
	Lagging []ident.Key
	// Spared has the producer whose backlog the start did not wait for, while that is being fetched.
	Spared []ident.Key
	// Unlisted has some of the producers whose blocks peers carry, and that this node's lists lack.
	Unlisted []ident.Key
	Declined []Declined
	Excluded []Exclusion
	// Proposals has some of the checkpoint's positions at which history does not begin, and Proposed counts them all.
	Proposals []Proposal
	Proposed  int

	// Producer says that one of the node's keys is listed.
	Producer bool
	// Unconfirmed counts this node's blocks that wait for other nodes to save them.
	Unconfirmed int
	// ShortOfReceipts says that one of them is overdue, and that no objection or missing block explains it.
	ShortOfReceipts bool
	Lost            []LostError
	Withheld        []Withheld
	// Uncorroborated says that one of them would be confirmed on the word of a single relay, which the operator has not named.
	Uncorroborated bool
	// Stranded has each key's lowest block that cannot spread, since its number has left the peers' retention.
	Stranded []*block.Header
	// Objected has a block of each key that an application does not take, confirmed or not.
	Objected []*block.Header
}

// Head is how far the node has come with one producer.
type Head struct {
	Producer ident.Key
	Known    uint64 // the highest number that it holds or is fetching
}

// Status describes the chain now. Its cost follows the backlog, not the number of producers.
func (c *Chain) Status() Status {
	s := Status{
		Why: c.Why(), Rate: c.Bulk.PullRate(), Fetched: c.fetched, Unlisted: c.unlistedKeys(), Declined: c.declined(),
	}
	s.Ready = s.Why == ""
	s.Excluded = c.exclusions()
	s.Proposals, s.Proposed = c.proposals()
	for _, l := range c.table.claimed {
		blocks, bytes := c.backlog(l)
		s.BacklogBlocks, s.BacklogBytes = s.BacklogBlocks+blocks, s.BacklogBytes+bytes
	}
	if l := c.readiness.spared; l != nil && slices.ContainsFunc(l.wants, func(w *want) bool { return w.Missed && w.owed() }) {
		s.Spared = []ident.Key{l.key}
	}
	for _, found := range c.currentLags() {
		if found.producer != (ident.Key{}) && len(s.Lagging) < maxNamed {
			s.Lagging = append(s.Lagging, found.producer)
		}
	}
	for _, p := range c.publishing.keys {
		c.describeKey(p, &s)
	}
	return s
}

// Heads returns the heads in order of producer.
func (c *Chain) Heads() (heads []Head) {
	keys := slices.Clone(c.Network.Producers[:min(len(c.Network.Producers), maxSilent+1)])
	if len(keys) > maxSilent {
		keys = nil
	}
	for _, l := range slices.Concat(c.producers.published, c.table.claimed) {
		if !l.unlisted {
			keys = append(keys, l.key)
		}
	}
	slices.SortFunc(keys, ident.Key.Compare)
	for _, key := range slices.Compact(keys) {
		head := Head{Producer: key}
		if l := c.producers.byName[wire.ProducerOf(key)]; l != nil {
			head.Known = l.known()
		}
		heads = append(heads, head)
	}
	return heads
}

// TimeLeft estimates how long catching up will take. It is zero if there is no telling.
func (s Status) TimeLeft() time.Duration {
	if s.Rate < 1<<10 {
		return 0
	}
	return time.Duration(min(float64(s.BacklogBytes)/s.Rate, 1e9) * float64(time.Second))
}

// known returns the highest number that the node holds or is fetching.
func (l *log) known() uint64 {
	for _, w := range slices.Backward(l.wants) {
		if w.owed() {
			return max(l.top, w.Header.Seq)
		}
	}
	return l.top
}

// backlog counts what is missing of one producer while something of it is being served, or waits for a limit. Blocks that
// have not been listed yet are taken to be like those that have.
func (c *Chain) backlog(l *log) (blocks, bytes uint64) {
	var owed uint64
	for _, w := range l.wants {
		if w.owed() {
			owed, bytes = owed+1, bytes+uint64(w.Header.Size)
		}
	}
	if owed == 0 && c.limited(l) == "" {
		return 0, 0
	}
	last := l.known()
	for _, cl := range l.claims {
		if cl.row.hasSay() && !cl.expired() {
			last = max(last, min(cl.Through, c.horizon(l)))
		}
	}
	blocks = max(owed, last-l.held())
	return blocks, bytes / max(owed, 1) * blocks
}

// describeKey adds one of the node's keys to its status.
func (c *Chain) describeKey(p *publisher, s *Status) {
	s.Producer = s.Producer || c.Network.IsProducer(p.Key)
	s.Unconfirmed += c.countUnconfirmed(p)
	l := c.log(p.Key)
	if l == nil {
		return
	}
	objected := c.objected(p, l)
	if objected != nil {
		s.Objected = append(s.Objected, objected)
	}
	if stranded := c.stranded(p); stranded != nil {
		s.Stranded = append(s.Stranded, stranded)
	}
	explained := p.place.hole.seq != 0 || objected != nil && objected.Seq > c.confirmedThrough(p)
	for _, b := range p.pending {
		if b.overdue(c.Env.Now()) && b.header.Seq > c.confirmedThrough(p) {
			s.ShortOfReceipts = s.ShortOfReceipts || !explained
			s.Uncorroborated = s.Uncorroborated || b.receipts.claimed() >= c.Network.Confirmations
		}
	}
	if c.starting() {
		return
	}
	if lost := c.lost(p, l); lost != nil {
		s.Lost = append(s.Lost, *lost)
	}
	if withheld := p.withheld(); withheld != nil && (objected == nil || objected.Seq != withheld.Seq) {
		s.Withheld = append(s.Withheld, *withheld)
	}
}

// countUnconfirmed returns how many of a key's blocks are pending and not replaced. Of an earlier run's the node
// asks only about the last, whose confirmation covers the others.
func (c *Chain) countUnconfirmed(p *publisher) int {
	if len(p.pending) == 0 {
		return 0
	}
	earlier := min(p.topAtStart, p.pending[0].header.Seq-1)
	settled := max(c.confirmedThrough(p), c.Store.Base(p.Key)-1)
	return count(p.pending, func(b *pending) bool { return !c.replaced(b.header) }) + int(earlier-min(earlier, settled))
}

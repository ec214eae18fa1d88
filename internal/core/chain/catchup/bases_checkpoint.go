package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Standing is why a history does not begin at its position in the checkpoint.
type Standing string

// The standings. A header that bears the position out ends Checking, Unreached, RuledOut and Contradicted alike.
const (
	// Checking: peers are being asked for the header. Older blocks are not fetched meanwhile.
	Checking Standing = "is still looking for that block's header"
	// Unreached: no peer has shown the header, so the node catches up as if it had no checkpoint.
	Unreached Standing = "has found no peer that has come so far"
	// RuledOut: the lists end the key's history below it or on another branch, and the node catches up likewise.
	RuledOut Standing = "takes only the blocks that lead to that key's end"
	// Contradicted: a header gives the block another hash, and the node catches up likewise.
	Contradicted Standing = "has found that block with another hash"
	// Outrun: the peers' history begins above it, and so does this node's.
	Outrun Standing = "has found that its peers no longer keep the blocks after it"
	// Unlisted: the node lists none of the checkpoint's producers.
	Unlisted Standing = "does not list that key as a producer"
)

// Proposal is one producer's position in a checkpoint, as long as no header has borne it out.
//
// Invariant: a proposal is in memory only. It moves no base, raises no number and is in no head.
type Proposal struct {
	store.Position
	Standing Standing

	// Stored says that it was the store's base, with no header to show for it, and is not in the settings.
	Stored bool
	log    *log.Log // nil until the key is listed
	since  env.Time // when it got its log
}

// checkpoint is what has become of the operator's checkpoint, and of the bases that the store could not prove.
type checkpoint struct {
	proposals  []*Proposal // in order of key; one that is borne out leaves at the next review
	logged     int
	configured int // how many positions the operator gave
	// locating says that streams wait for newly listed keys, and listed is when the last came.
	locating  bool
	listed    env.Time
	unlocated uint64 // the sum of NoteLists, until the store has it
}

// OpenCheckpoint runs before any log is made.
func (bs *Bases) OpenCheckpoint(configured []store.Position) {
	bs.checkpoint.configured = len(configured)
	withdrawn := bs.node.Store.WithdrawUnproven()
	if len(withdrawn) > 0 {
		bs.node.Env.Log.Warn("no header shows that some histories go as far as the store says they begin, so peers are asked",
			"producers", len(withdrawn), "first", withdrawn[0].Producer, "after", withdrawn[0].Seq, "hash", withdrawn[0].Hash)
	}
	for _, at := range configured {
		if s := bs.logs.SkipOf(at.Producer); s != nil && bs.node.Store.RestoreCheckpoint(at) {
			s.Checkpoint = at.Seq
		}
	}
	var all []*Proposal
	for i, at := range slices.Concat(configured, withdrawn) {
		if at.Seq >= bs.node.Store.Base(at.Producer) {
			all = append(all, &Proposal{Position: at, Standing: Unlisted, Stored: i >= len(configured)})
		}
	}
	// Of two for one key the setting comes first, and stays.
	slices.SortStableFunc(all, func(a, b *Proposal) int { return a.Producer.Compare(b.Producer) })
	bs.checkpoint.proposals = slices.CompactFunc(all, func(a, b *Proposal) bool { return a.Producer == b.Producer })
	bs.holdStreams()
}

// holdStreams has streams without a cursor wait until the proposals have been checked.
func (bs *Bases) holdStreams() {
	var positions []store.Position
	for _, p := range bs.checkpoint.proposals {
		if p.Standing == Unlisted || p.Standing == Checking {
			positions = append(positions, p.Position)
		}
	}
	bs.node.Store.Propose(positions)
}

// AdoptProposals gives each proposal whose key is listed to its log.
func (bs *Bases) AdoptProposals() {
	adopted := false
	for _, p := range bs.checkpoint.proposals {
		if p.log != nil {
			continue
		}
		p.log = bs.logs.Of(p.Producer)
		if p.log != nil {
			p.Standing, p.since, bs.origins.Of(p.log).proposal = Checking, bs.node.Now(), p
			bs.logs.Refresh(p.log)
			adopted = true
		}
	}
	if !adopted {
		return
	}
	var listed []store.Position
	for _, p := range bs.checkpoint.proposals {
		if p.log != nil {
			listed = append(listed, p.Position)
		}
	}
	bs.node.Store.Expect(listed)
	if len(bs.node.Store.Proposed()) == 0 {
		bs.holdStreams()
	}
}

// NoteLists takes a sum of the listed keys. The store gets it once peers have told where all those histories begin.
func (bs *Bases) NoteLists(sum uint64) { bs.checkpoint.unlocated = sum }

// LocateListed follows the listing of keys of which the node has no header. They may have published for long,
// so streams without a cursor wait until peers have told where those histories begin.
func (bs *Bases) LocateListed() {
	bs.checkpoint.locating, bs.checkpoint.listed = true, bs.node.Now()
	if bs.node.Store.Proposed() == nil {
		bs.node.Store.Propose([]store.Position{})
	}
	bs.heads.PollMore(log.Panel, 0)
	bs.node.ReviewWithin(log.ReviewSoon)
}

// locatesListed reports whether that wait goes on. Silence never ends it: a stream would then ask for expired blocks, and get a gap.
func (bs *Bases) locatesListed() bool {
	cp, now := &bs.checkpoint, bs.node.Now()
	if cp.locating {
		answers := bs.heads.Count(func(r *peers.Row) bool { return r.HasSay() && r.AsOf >= cp.listed })
		unanswered := answers < min(log.Several, len(bs.node.Contacts())) && (answers == 0 || now-cp.listed < log.PollTime)
		if unanswered || !bs.located() {
			bs.node.ReviewWithin(log.ReviewEvery)
			return true
		}
	}
	cp.locating = false
	if cp.unlocated != 0 && (!bs.node.Store.Begun() || bs.located()) { // a new store writes it with its bases
		bs.node.Store.NoteLocated(cp.unlocated)
		cp.unlocated = 0
	}
	return false
}

func (bs *Bases) located() bool {
	return bs.node.Sync.Informed() && !bs.Locating() && !bs.logs.BaseUnsaved()
}

// weigh takes a genuine header as evidence on a log's proposal. If it bears the proposal out, the history begins
// there from the log's next refresh, and weigh returns true.
func (bs *Bases) weigh(l *log.Log, h *block.Header) bool {
	o := bs.origins.Of(l)
	p := o.proposal
	if h.Seq != p.Seq && h.Seq != p.Seq+1 {
		return false
	}
	hash := hashIn(h, p.Seq)
	if p.Hash != hash && p.Hash != (ident.Hash{}) { // a gap's checkpoint has no hash
		bs.setAside(p, Contradicted)
		return false
	}
	if bs.mayHideLoss(l, p.Seq, bs.node.Store.Has(h)) {
		return false
	}
	o.proposal = nil
	if p.Seq >= l.Base {
		bs.logs.BeginAfter(l, p.Seq, hash)
		bs.logs.NoteCheckpointed(l, p.Seq)
	}
	return true
}

// mayHideLoss reports whether a block of one of the node's own keys may be lost up to a number: a header can outlive it.
// The node must not skip such a block, since peers wait for it to be replaced. So as many as confirm a block must
// have passed the number without skipping it. If no peer waits, it is enough that this node or any other has passed it.
//
// A key behind this node would skip what this node skips, and cannot see those peers. So a sentry also minds them, for
// every key: it may start before it is told which keys those are.
func (bs *Bases) mayHideLoss(l *log.Log, last uint64, passed bool) bool {
	if !bs.node.Signs(l.Key) {
		if len(bs.node.PrivatePeers) == 0 {
			return false
		}
		passed = bs.node.Sync.Informed()
	}
	held, found := bs.node.Store.RangeFrom(l.Key, l.Base)
	awaited := found && held.Last < last
	var holders []*peers.Claim
	for _, cl := range bs.heads.Claims(l) {
		if cl.Through < last {
			awaited = awaited || cl.Through > 0 && cl.Row.HasSay()
			continue
		}
		passed = passed || bs.node.Sync.Informed()
		if !cl.Skipped {
			holders = append(holders, cl)
		}
	}
	return (awaited || !passed) && !bs.couldConfirm(l, holders)
}

// couldConfirm reports whether some holders are as many replicas as confirm a block. One that signs with the key is no replica.
func (bs *Bases) couldConfirm(l *log.Log, holders []*peers.Claim) bool {
	replicas := len(holders) - log.One(slices.ContainsFunc(holders, func(cl *peers.Claim) bool { return cl.FromSigner(l) }))
	return replicas > 0 && (replicas >= bs.node.Network.Confirmations || bs.node.Table.BehindSentries())
}

// WeighProposals runs once the node is informed. Until then a header that it holds may not have been enough.
func (bs *Bases) WeighProposals() {
	for _, p := range bs.checkpoint.proposals {
		if p.log != nil && bs.ProposalOf(p.log) != nil {
			bs.logs.Refresh(p.log)
		}
	}
}

// WeighHeld is weigh for the headers that the node keeps.
func (bs *Bases) WeighHeld(l *log.Log) {
	o := bs.origins.Of(l)
	latest := bs.logs.Latest(l)
	if o.proposal == nil || latest == nil {
		return
	}
	for _, h := range append(bs.node.Store.Between(l.Key, o.proposal.Seq, min(o.proposal.Seq, log.MaxSeq)+1), latest) {
		if bs.weigh(l, h) {
			return
		}
	}
}

func (bs *Bases) setAside(p *Proposal, standing Standing) {
	if p.Standing == standing {
		return
	}
	p.Standing = standing
	bs.node.ReviewWithin(log.ReviewSoon)
	bs.checkpoint.logged++
	if bs.checkpoint.logged <= log.MaxNamed {
		bs.node.Env.Log.Warn("this history does not begin at the checkpoint, because the node "+string(standing), "producer", p.Producer, "seq", p.Seq)
	}
}

// shows reports whether a claim's peer should have a header that decides the log's proposal.
func (bs *Bases) shows(l *log.Log, cl *peers.Claim) bool {
	p := bs.origins.Of(l).proposal
	if p == nil || p.Standing == Contradicted || p.Seq > bs.endings.Ceiling(l) {
		return false
	}
	holdsOne := max(cl.Base, p.Seq) <= min(cl.Through, p.Seq+1)
	return (holdsOne || cl.Top == p.Seq || cl.Top == p.Seq+1) && !bs.mayHideLoss(l, p.Seq, false)
}

// UnreachedToShow returns the numbers that a List adds for a proposal which was set aside, and which its peer may yet bear out.
func (bs *Bases) UnreachedToShow(l *log.Log, cl *peers.Claim) []wire.Span {
	if bs.Spared(l) != 0 || !bs.shows(l, cl) {
		return nil
	}
	p := bs.origins.Of(l).proposal
	return []wire.Span{{First: p.Seq, Last: p.Seq + 1}}
}

// awaitsProof reports whether a peer that this node chose may yet show such a header.
func (bs *Bases) awaitsProof(l *log.Log) bool {
	return slices.ContainsFunc(bs.heads.Claims(l), func(cl *peers.Claim) bool { return cl.Row.HasSay() && !cl.Expired() && bs.shows(l, cl) })
}

// Spared returns the number up to which no block is asked for yet, because the history may begin after it, or zero.
func (bs *Bases) Spared(l *log.Log) uint64 {
	if p := bs.origins.Of(l).proposal; p != nil && p.Standing == Checking {
		return p.Seq
	}
	return 0
}

// Withholds reports whether a claim is not pursued yet for that reason. The peer is not to blame for the wait.
func (bs *Bases) Withholds(l *log.Log, cl *peers.Claim) bool {
	return bs.Spared(l) != 0 && !bs.shows(l, cl)
}

// ReviewCheckpoint sets aside the proposals that no peer can bear out, and lets streams start once none is being checked.
// A checkpoint was taken before the node started, so its blocks have reached every connected peer LateAfter from then.
func (bs *Bases) ReviewCheckpoint() {
	cp, checking := &bs.checkpoint, false
	cp.proposals = slices.DeleteFunc(cp.proposals, func(p *Proposal) bool {
		switch l := p.log; {
		case l == nil || p.Standing == Outrun:
		case bs.origins.Of(l).proposal == nil:
			return true
		case l.Base > p.Seq:
			bs.origins.Of(l).proposal = nil
			if p.Standing != Checking || p.Stored || l.Base == p.Seq+1 {
				return true
			}
			bs.setAside(p, Outrun)
		case p.Standing != Checking:
		case bs.endings.RulesOut(l, p.Seq, p.Hash):
			bs.setAside(p, RuledOut)
		case bs.node.Sync.Informed() && !bs.awaitsProof(l) && bs.node.Now()-p.since >= log.LateAfter:
			bs.setAside(p, Unreached)
		default:
			checking = true
		}
		return false
	})
	if bs.locatesListed() {
		return
	}
	if proposed := bs.node.Store.Proposed(); proposed != nil && len(proposed) == 0 {
		bs.node.Store.Propose(nil)
	}
	if bs.node.Store.Proposed() == nil || checking || len(cp.proposals) > 0 && (!bs.node.Sync.Informed() || bs.Locating()) {
		return
	}
	if bs.logs.BaseUnsaved() {
		bs.keeper.Run()
		return
	}
	bs.node.Store.Propose(nil)
	if first, count := bs.Proposals(); count > 0 && first[0].Standing == Unlisted {
		bs.node.Env.Log.Warn("the checkpoint has no effect, because the node lists none of its producers")
	}
}

// Proposals returns the first few positions of the checkpoint at which history does not begin, and how many there are.
// A right checkpoint may name producers that left before this node came, so those count only if it names no others.
func (bs *Bases) Proposals() (first []Proposal, count int) {
	open := bs.checkpoint.proposals
	unlisted := 0
	for _, p := range open {
		if p.log == nil && !p.Stored {
			unlisted++
		}
	}
	for _, p := range open {
		leftEarlier := p.log == nil && (p.Stored || unlisted < bs.checkpoint.configured)
		borneOut := p.log != nil && bs.origins.Of(p.log).proposal == nil && p.Standing != Outrun
		if leftEarlier || borneOut {
			continue
		}
		count++
		if count <= log.MaxNamed {
			first = append(first, *p)
		}
	}
	return first, count
}

// ProposalOf returns a producer's position in the checkpoint while a header may yet bear that out, or nil.
func (bs *Bases) ProposalOf(l *log.Log) *Proposal { return bs.origins.Of(l).proposal }

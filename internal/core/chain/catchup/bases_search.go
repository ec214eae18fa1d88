package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// baseVetoFor is how long a minority that delivers nothing can keep a base from moving, and so hold up an initial sync.
// It is far shorter than vetoFor, since a stream that needs the blocks still has them sought.
const baseVetoFor = 10 * time.Second

// baseState is how the question stands whether a producer's next block is gone for good.
type baseState uint8

const (
	// undisputed: no peer says so, too few have answered, or one offers the block.
	undisputed baseState = iota
	// anchoring: peers agree that history begins at proposed. A signed header has to show that it goes that far.
	anchoring
	// refused: too many peers have never seen the block, so the claims that it is gone may expire.
	refused
)

type baseSearch struct {
	state    baseState
	proposed uint64
	// signed is a next number that a header has shown to be used, and signedAt when it did.
	signed   uint64
	signedAt env.Time
	signedTo uint64 // that header's number
	// since is when a question about this producer last began to need a poll, and asked when it last did.
	since, asked env.Time
	veto         veto
	// vetoed says that only a trusted holder's time to deliver keeps the base from moving.
	vetoed  bool
	dispute dispute
	// archivesNeeded says that the peers have been heard, and the base stays: blocks past the window are to be fetched.
	archivesNeeded bool
	// expired is the last report of the block before the base, and reporter the peer that sent it.
	expired  wire.Expired
	reporter ident.Key
}

// veto is the time that a minority has to deliver a block which more peers say is gone. It is kept for the
// block, because a peer can renew a claim at will.
type veto struct {
	seq uint64
	// arrived is the most bytes of the block that have been here, and since is when that last grew.
	arrived         int
	since, reviewed env.Time
}

// lapsed reports whether a time has passed without a verified byte of a block. It is to be called at each review
// while the block is in dispute, and starts afresh after a pause. Time in which the block waits for this node does not count.
func (bs *Bases) lapsed(v *veto, l *log.Log, seq uint64, limit time.Duration) bool {
	now := bs.node.Now()
	if v.seq != seq || now-v.reviewed > log.GoneAfter {
		*v = veto{seq: seq, since: now}
	}
	v.reviewed = now
	wants, _ := bs.wants.Between(l, seq, seq)
	for _, w := range wants {
		if w.Arrived() > v.arrived || w.Whole() || w.Deferred {
			v.arrived = max(v.arrived, w.Arrived())
			v.since = now
		}
	}
	if bs.limiter.LimitOf(l) != "" {
		v.since = now
	}
	return now-v.since >= limit
}

// polled reports whether enough peers have been heard to settle a question about a producer. A ready node
// hears few as a rule, so the question makes it ask more.
func (bs *Bases) polled(l *log.Log, respondents peers.Respondents) bool {
	o := bs.origins.Of(l)
	now := bs.node.Now()
	if bs.node.Sync.Starting() {
		return bs.node.Sync.Informed()
	}
	if o.search.asked == 0 || now-o.search.asked > log.FreshFor {
		o.search.since = now
	}
	o.search.asked = now
	bs.progress.Alarm()
	return respondents.Count > 0 && now-o.search.since >= log.PollTime
}

// baseVotes is what the chosen peers say of a producer's next block.
type baseVotes struct {
	bases   []uint64 // of those that say that it is gone
	holders int      // how many claim it, however their requests have fared
	unseen  int      // how many ready ones never had it
	// archived is how many of the holders only archive it.
	archived int
	// offered says that the block is being fetched, or that a holder's claim has yet to expire.
	offered bool
	// disputed says that some peer, chosen or not, says that it is gone.
	disputed bool
	// rejected says that a peer has it inside its window, and only this node's application keeps it out.
	rejected bool
	// overruled says that only trusted nodes vote, and trusted that one of them says that it is gone.
	overruled, trusted bool
	// seconded says that the bases are more than the word of one node that only trust gives a say.
	seconded bool
	// expired says that one of the bases is due to expiry, and not to a checkpoint or to other peers' word.
	expired bool
}

func (bs *Bases) votesOnBase(l *log.Log) baseVotes {
	next, now := l.Through+1, bs.node.Now()
	v := baseVotes{overruled: bs.expiredForTrusted(l)}
	votes := func(r *peers.Row) bool { return !v.overruled || bs.heads.Trusted(r) }
	v.unseen = bs.heads.Count(func(r *peers.Row) bool { return r.Vouches() && votes(r) })
	v.offered = !v.overruled && bs.wants.Owes(l, next, next)
	for _, cl := range bs.heads.Claims(l) {
		r, first := cl.Row, bs.heads.First(cl)
		switch {
		case !votes(r):
		case first > next && !cl.Expired():
			v.disputed = true
			if r.HasSay() {
				v.seconded = len(v.bases) > 0 || !bs.onlyTrusted(r)
				v.bases, v.trusted = append(v.bases, first), v.trusted || bs.heads.Trusted(r)
				v.unseen -= log.One(r.Ready)
				v.expired = v.expired || !cl.Skipped
			}
		case first <= next && next <= cl.Through && r.Chosen:
			v.offered = v.offered || !cl.Expired() && r.State != peers.Silent
			v.rejected = v.rejected || cl.Start <= next && l.Beyond == 0 && bs.wants.rejectsNumber(l, next)
			// A peer whose own lists keep coming without the block has taken its claim back.
			if !cl.Exhausted() && (r.State != peers.Silent || now-r.Peer.Heard < log.GoneAfter) {
				v.holders++
				v.archived += log.One(bs.onlyArchives(l, cl))
			}
		}
	}
	return v
}

// onlyArchives reports whether a peer holds the next block, but past its window. Such blocks could fill the disk.
// If most peers have pruned them, they are fetched only for a stream or a consumer, from below the base.
func (bs *Bases) onlyArchives(l *log.Log, cl *peers.Claim) bool {
	next := l.Through + 1
	return bs.heads.First(cl) <= next && next < cl.Start
}

// weighArchives decides whether blocks past the window are fetched. It follows seekBase.
func (bs *Bases) weighArchives(l *log.Log, respondents peers.Respondents) {
	o := bs.origins.Of(l)
	offered := slices.ContainsFunc(bs.heads.Claims(l), func(cl *peers.Claim) bool { return bs.onlyArchives(l, cl) })
	o.search.archivesNeeded = offered && o.search.state != anchoring && (o.search.archivesNeeded || bs.polled(l, respondents))
}

// seekBase decides where a history begins if peers say that its next block is gone. Giving up on blocks is done on
// peers' word alone, so those who say so must outnumber those who claim the block, and these get baseVetoFor to deliver it.
func (bs *Bases) seekBase(l *log.Log, respondents peers.Respondents) {
	o := bs.origins.Of(l)
	o.search.state, o.search.vetoed = undisputed, false
	if bs.Spared(l) != 0 && bs.awaitsProof(l) {
		return
	}
	v := bs.votesOnBase(l)
	bases := v.bases
	if !v.disputed || v.offered && len(bases) <= v.holders {
		return
	}
	if l.Retired != nil && l.Through >= bs.endings.LastTaken(l) {
		o.search.state = refused // what peers have pruned is no part of the history
		return
	}
	if v.rejected && !v.expired {
		o.search.state = refused // the others have only skipped it, and its key may yet replace it
		return
	}
	lapsed := bs.lapsed(&o.search.veto, l, l.Through+1, baseVetoFor)
	lapsed = bs.tooSlow(l, v) || lapsed
	unneeded := v.holders > 0 && v.archived == v.holders
	if !bs.polled(l, respondents) || v.trusted && !bs.heardTrusted(l) { // a refusal would let the first one's claim expire
		return
	}
	if v.offered && !lapsed && !unneeded {
		o.search.vetoed = v.overruled
		return
	}
	against, settled := bs.againstBase(l, v)
	if !settled {
		return
	}
	if len(bases) <= max(against, v.holders) || !v.seconded {
		o.search.state = refused
		if !l.Closed() && bs.wasConfirmable(l, v) && !bs.node.Store.Leases.FetchedOnRequest(l.Key, l.Through+1) {
			// Only the base has to wait, since a gap skips nothing.
			bs.node.Store.Leases.SetEvictedElsewhere(l.Key, min(o.search.signedTo, slices.Min(bases)-1))
		}
		return
	}
	if !bs.heardTrusted(l) {
		return
	}
	// The lower median: one liar can neither skip blocks nor drag the search out.
	median, _ := quorum.Median(bases, len(bases))
	o.search.state, o.search.proposed = anchoring, bs.lowerToTrusted(l, median)
}

// againstBase returns how many votes those have who never saw the next block, unless more peers have to be heard first.
func (bs *Bases) againstBase(l *log.Log, v baseVotes) (against int, settled bool) {
	// With a later block, the next was published. Those who never saw it are only behind too, unless it is too young
	// to have expired. A key's own node and its sentries cannot wait for a later block: none is signed until they decide.
	if l.Beyond > 0 || bs.node.Tracks(l.Key) {
		if (l.Grew > bs.node.Awake() || !v.expired) && bs.publishedInWindow(l, l.Through) {
			return v.unseen, true
		}
		return 0, true
	}
	// Otherwise the anchor may be a header whose body never got out, and a few liars can be most of a sample.
	switch gone := len(v.bases); {
	case quorum.OverThreeQuarters(gone, gone+v.unseen):
		return v.unseen, true
	case bs.wasConfirmable(l, v) && bs.node.Now()-bs.origins.Of(l).search.signedAt > bs.node.Store.Window():
		return 0, true // it has not turned up in a whole window
	case quorum.OverHalf(gone, gone+v.unseen):
		return v.unseen, bs.heardAll(l)
	}
	return v.unseen, true
}

// wasConfirmable reports whether the next block was signed, and as many peers say that it is gone as confirm a block.
func (bs *Bases) wasConfirmable(l *log.Log, v baseVotes) bool {
	return !bs.endings.Sealed(l) && len(v.bases) >= max(2, bs.node.Network.Confirmations) && bs.nextSigned(l)
}

// publishedInWindow is InWindow with the downtime that ages leave out, of this node and of those that it has the block from.
func (bs *Bases) publishedInWindow(l *log.Log, seq uint64) bool {
	return slices.ContainsFunc(bs.node.Store.Headers(l.Key, seq), func(h *block.Header) bool {
		published, _ := bs.node.PublishedHeld(h)
		return bs.node.Now()-published <= bs.node.Store.Window()
	})
}

// nextSigned reports whether such a header has shown that the next block was signed.
func (bs *Bases) nextSigned(l *log.Log) bool { return bs.origins.Of(l).search.signed == l.Through+1 }

// NoteSigned takes a listed header as that proof. It does not wait for a refusal, which takes a poll that may be minutes away.
func (bs *Bases) NoteSigned(l *log.Log, from *peer.Peer, h *block.Header) {
	o := bs.origins.Of(l)
	if o.search.state != anchoring && !bs.nextSigned(l) && h.Producer == l.Key && h.Seq > l.Through && bs.node.GenuineFrom(from, h) {
		o.search.signed, o.search.signedTo, o.search.signedAt = l.Through+1, h.Seq, bs.node.Now()
	}
}

// MayMove reports whether chosen peers say that the next block is gone, and the node has not turned that down.
func (bs *Bases) MayMove(l *log.Log) bool {
	v := bs.votesOnBase(l)
	return bs.origins.Of(l).search.state != refused && len(v.bases) > v.holders
}

// BaseToShow returns the base for which a claim's peer is to show a header, that number's or the one before, or zero.
func (bs *Bases) BaseToShow(l *log.Log, cl *peers.Claim) uint64 {
	o := bs.origins.Of(l)
	first := bs.heads.First(cl)
	switch {
	case bs.Spared(l) != 0 && bs.shows(l, cl):
		return o.proposal.Seq + 1
	case o.search.state == anchoring && first > l.Through+1 && first <= o.search.proposed:
		return o.search.proposed
	case o.search.state != anchoring && !bs.nextSigned(l) && first > max(cl.Last(), l.Through+1):
		return first // see NoteSigned
	}
	return 0
}

// hashIn returns the hash that a header gives the block of a number, or zero if it is neither that block's nor the next one's.
func hashIn(h *block.Header, seq uint64) ident.Hash {
	switch h.Seq {
	case seq:
		return h.Hash
	case seq + 1:
		return h.Prev
	}
	return ident.Hash{}
}

// lacksBase reports whether a peer has a hole at the proposed base. It can then show only a later header.
func (bs *Bases) lacksBase(l *log.Log, p *peer.Peer) bool {
	o := bs.origins.Of(l)
	return slices.ContainsFunc(bs.heads.Claims(l), func(cl *peers.Claim) bool {
		return cl.Row.Peer == p && cl.Base <= o.search.proposed && cl.Through < o.search.proposed
	})
}

// Anchor moves the base of a history, if a peer's header bears out the checkpoint or the base that peers
// have agreed on. It reports whether it did.
//
// Invariant: apart from pruning, a base rises only on a header that is signed for this network.
func (bs *Bases) Anchor(l *log.Log, from *peer.Peer, h *block.Header) bool {
	o := bs.origins.Of(l)
	proposed := o.search.proposed
	adjacent := h.Seq == proposed || h.Seq == proposed-1
	bearsOut := adjacent || h.Seq > proposed && bs.lacksBase(l, from)
	agreed := o.search.state == anchoring && proposed > l.Through+1 && bearsOut
	// A header beyond a closed key's end decides no checkpoint. It still moves the base, so that readers get a gap.
	permitted := bs.endings.Permits(l, h)
	decides := permitted && o.proposal != nil && (h.Seq == o.proposal.Seq || h.Seq == o.proposal.Seq+1)
	if !agreed && !decides || h.Producer != l.Key || h.Seq > log.MaxSeq || !bs.node.GenuineFrom(from, h) {
		return false
	}
	switch {
	case decides && (o.proposal == nil || bs.weigh(l, h)): // genuine has kept and weighed a header of the node's own key
	case agreed:
		if l.Retired != nil {
			proposed = min(proposed, max(bs.endings.LastTaken(l), l.Through)+1)
		}
		bs.logs.BeginAfter(l, proposed-1, hashIn(h, proposed-1))
		if bs.node.Store.Begun() {
			bs.node.Env.Log.Warn("peers no longer have some blocks", "producer", l.Key, "first", l.Through+1, "last", proposed-1)
		}
		bs.noteSkip(l, proposed-1)
	default:
		return false
	}
	o.search.state = undisputed
	bs.logs.Refresh(l)
	// The header at the base comes with its block. Where the lists name no end, a kept header would stand for one.
	if permitted && h.Seq != l.Base || !permitted && l.Retired != nil {
		bs.endings.KeepShown(l, h)
	} else if !permitted {
		bs.node.Store.KeepWitness(h)
	}
	bs.wants.UnwantBelow(l, l.Base)
	bs.node.ReviewWithin(log.ReviewSoon)
	return true
}

// NoteExpired takes a peer's word for the hash that a replacement at the base has to name. A false one would make
// streams report a conflict, so it takes two chosen peers, or the only one that answers.
func (bs *Bases) NoteExpired(l *log.Log, from *peer.Peer, expired wire.Expired) {
	if r := bs.heads.Find(from); expired.Hash == (ident.Hash{}) || r == nil || !r.HasSay() {
		return
	}
	search := &bs.origins.Of(l).search
	seconded := expired == search.expired && from.Key != search.reporter
	if expired.Seq > 0 && expired.Seq == search.proposed-1 && (seconded || bs.heads.Respondents().Count == 1) {
		l.Reported = store.Position{Producer: l.Key, Seq: expired.Seq, Hash: expired.Hash}
	}
	search.expired, search.reporter = expired, from.Key
}

// Locating reports whether a new store has yet to learn where some history begins.
func (bs *Bases) Locating() bool {
	return slices.ContainsFunc(bs.heads.Claimed(), func(l *log.Log) bool {
		next := l.Through + 1
		return (!bs.wants.Owes(l, next, next) || bs.expiredForTrusted(l)) && slices.ContainsFunc(bs.heads.Claims(l), func(cl *peers.Claim) bool {
			return cl.Row.HasSay() && !cl.Expired() && (bs.heads.First(cl) > next || bs.Spared(l) != 0)
		})
	})
}

// heardAll reports whether every contact has had its say on a producer, and asks those that
// have not. A few accomplices can be most of a poll by chance, and each node that believes them adds to their number.
func (bs *Bases) heardAll(l *log.Log) bool {
	if bs.node.Sync.Starting() { // it asks everybody anyway
		return bs.heads.StartHeardAll()
	}
	return bs.heads.Sweep(bs.node.Contacts(), bs.origins.Of(l).search.since)
}

// Review reads the claims on a producer for where its history begins.
func (bs *Bases) Review(l *log.Log, respondents peers.Respondents) {
	bs.seekBase(l, respondents)
	bs.weighArchives(l, respondents)
}

// MoveRefused reports whether too few peers say that a producer's next block is gone.
func (bs *Bases) MoveRefused(l *log.Log) bool { return bs.origins.Of(l).search.state == refused }

// MoveAgreed reports whether enough do, so that only a header is lacking to move the base.
func (bs *Bases) MoveAgreed(l *log.Log) bool { return bs.origins.Of(l).search.state == anchoring }

// PutsOff reports whether a claim is not pursued until the checkpoint or its key is decided, or archives turn out to be needed.
func (bs *Bases) PutsOff(l *log.Log, cl *peers.Claim) bool {
	return bs.Withholds(l, cl) || bs.endings.Undecided(l) || !bs.origins.Of(l).search.archivesNeeded && bs.onlyArchives(l, cl)
}

// noteSkip runs before a log's base moves, on peers' word, over the blocks up to a number. The skip is written with
// that base. A new store passes over history as a rule, so it notes one only if all who agree have skipped too.
// The same goes for a key that it lists after the start.
func (bs *Bases) noteSkip(l *log.Log, last uint64) {
	o := bs.origins.Of(l)
	expired := slices.ContainsFunc(bs.heads.Claims(l), func(cl *peers.Claim) bool {
		return cl.Row.HasSay() && bs.heads.First(cl) > last && !cl.Skipped
	})
	newlyListed := l.Through == 0 && bs.checkpoint.locating
	if (!bs.node.Store.Begun() || newlyListed) && expired {
		return
	}
	first, earlier := l.Through+1, bs.logs.SkipOf(l.Key)
	var checkpoint uint64
	if earlier != nil {
		checkpoint = earlier.Checkpoint
	}
	if earlier != nil && earlier.First <= earlier.Last {
		first = earlier.First
	} else if p := o.proposal; p != nil && !p.Stored && p.Standing == Checking && p.Seq <= last {
		first, checkpoint = max(first, p.Seq+1), p.Seq // it is outrun, and the operator wants no earlier block
	}
	bs.logs.NoteSkip(store.Skip{
		Producer: l.Key, First: first, Last: last, Deadline: bs.node.Now() + bs.node.Store.Window(),
		Expired: expired && (earlier == nil || earlier.Expired), Checkpoint: checkpoint,
	})
}

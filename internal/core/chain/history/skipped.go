package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/heads"
	"github.com/larkcast/larkcast/internal/core/chain/intake"
	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A base moves on the word of the peers that answer. Their own may lie that high because they began at a checkpoint,
// while the holders are out of reach. So for one window a node fetches what it has skipped, if a peer has it in its window.

// skip is the blocks of one producer that the node has given up on.
type skip struct {
	store.Skip
	name wire.Producer
	// sought is when the node last began to seek some of them, and soughtFrom the first of those.
	sought     env.Time
	soughtFrom uint64
	probe      probe
}

// probe is a search for a skip's blocks, from the number first up.
type probe struct {
	first uint64 // zero until it has begun
	asker store.Asker
	// After a search that has not found the first, the next is due a pause later, which doubles up to longestProbePause.
	pause time.Duration
	due   env.Time
	done  bool
}

// longestProbePause is how late a holder may be noticed. Shorter makes a sentry ask all its contacts more often.
const longestProbePause = time.Minute

// skips has the last of each producer.
type skips struct {
	byKey map[ident.Key]*skip
	// inTurn has those with blocks to seek. The node asks about the first MaxListed, and moves those to the end each tick.
	inTurn []*skip
}

func (bs *Bases) loadSkips() {
	bs.skips.byKey = map[ident.Key]*skip{}
	for _, stored := range bs.node.Store.Skips(bs.node.Now()) {
		bs.skips.add(stored)
	}
}

func (all *skips) add(blocks store.Skip) {
	s := &skip{Skip: blocks, name: wire.ProducerOf(blocks.Producer)}
	all.byKey[s.Producer] = s
	if s.First <= s.Last {
		all.inTurn = append(all.inTurn, s)
	}
}

// skipOf returns a producer's skip if its deadline has not passed, or nil.
func (bs *Bases) skipOf(key ident.Key) *skip {
	if s := bs.skips.byKey[key]; s != nil && bs.node.Now() < s.Deadline {
		return s
	}
	return nil
}

// SkippedTo reports whether a history has lately been made to begin at a number, by something else than expiry.
// That holds for a lower number too, if the node has since fetched the last of the skipped blocks.
func (bs *Bases) SkippedTo(l *logs.Log, first uint64) bool {
	s := bs.skipOf(l.Key)
	return s != nil && first <= s.Last+1
}

// noteSkip runs before a log's base moves, on peers' word, over the blocks up to a number. The skip is written with
// that base. A new store passes over history as a rule, so it notes one only if all who agree have skipped too.
// The same goes for a key that it lists after the start.
func (bs *Bases) noteSkip(l *logs.Log, last uint64) {
	o := bs.origins.Of(l)
	expired := slices.ContainsFunc(bs.heads.Claims(l), func(cl *heads.Claim) bool {
		return cl.Row.HasSay() && bs.heads.First(cl) > last && !cl.Skipped
	})
	newlyListed := l.Through == 0 && bs.checkpoint.locating
	if (!bs.node.Store.Begun() || newlyListed) && expired {
		return
	}
	first, earlier := l.Through+1, bs.skipOf(l.Key)
	var checkpoint uint64
	if earlier != nil {
		checkpoint = earlier.Checkpoint
	}
	if earlier != nil && earlier.First <= earlier.Last {
		first = earlier.First
	} else if p := o.proposal; p != nil && !p.Stored && p.Standing == Checking && p.Seq <= last {
		first, checkpoint = max(first, p.Seq+1), p.Seq // it is outrun, and the operator wants no earlier block
	}
	bs.skips.add(store.Skip{
		Producer: l.Key, First: first, Last: last, Deadline: bs.node.Now() + bs.node.Store.Window(),
		Expired: expired && (earlier == nil || earlier.Expired), Checkpoint: checkpoint,
	})
}

// noteCheckpointed is noteSkip for the node's own checkpoint. That skip has no blocks to seek.
func (bs *Bases) noteCheckpointed(l *logs.Log, last uint64) {
	bs.skips.add(store.Skip{Producer: l.Key, First: last + 1, Last: last, Deadline: bs.node.Now() + bs.node.Store.Window(), Checkpoint: last})
}

// ReclaimFrom has the skipped blocks from a number on sought, though a checkpoint spared them. Above a fork only their
// headers show which side of it a reader has had, and unconfirmed ones need replicas.
func (bs *Bases) ReclaimFrom(l *logs.Log, first uint64) {
	switch s := bs.skipOf(l.Key); {
	case s == nil || first >= s.First:
	case s.First <= s.Last: // it has its turn already
		s.First, s.Last, s.probe = first, l.Base-1, probe{}
	default:
		bs.skips.add(store.Skip{Producer: l.Key, First: first, Last: l.Base - 1, Deadline: s.Deadline, Checkpoint: s.Checkpoint})
	}
}

// TurnSkips runs each tick. A skip for which streams wait keeps its turn.
func (bs *Bases) TurnSkips() {
	all := &bs.skips
	asked := min(len(all.inTurn), heads.MaxListed)
	var awaited []*skip
	for _, s := range all.inTurn[:asked] {
		switch {
		case bs.skipOf(s.Producer) != s:
		case s.First > s.Last:
			bs.node.Store.NoteSkipSearched(s.Producer)
		case bs.node.Store.AwaitsSkipSearch(s.Producer):
			awaited = append(awaited, s)
			if bs.probe(s) {
				bs.node.Store.NoteSkipSearched(s.Producer)
			}
		default:
			all.inTurn = append(all.inTurn, s)
			if bs.node.Table.BehindSentries() {
				bs.probe(s)
			}
		}
	}
	all.inTurn = all.inTurn[asked-len(awaited):]
	copy(all.inTurn, awaited)
}

// Reclaim seeks the skipped blocks that a chosen peer has inside its window, as it would for a stream.
func (bs *Bases) Reclaim(l *logs.Log, r *heads.Row, h wire.Head) {
	s, now := bs.skipOf(l.Key), bs.node.Now()
	if s == nil || !r.Chosen {
		return
	}
	first := max(s.First, h.Start)
	lacking := first
	if held, found := bs.node.Store.RangeFrom(l.Key, first); found && held.First <= first {
		lacking = held.Last + 1
	}
	switch {
	case first > s.Last:
	case lacking > s.Last:
		s.Last = first - 1 // once they are pruned, they must not be fetched again
	case lacking == s.soughtFrom && now-s.sought < local.GoneAfter:
	case lacking <= h.Through && bs.node.Store.Leases.FetchedOnRequest(l.Key, lacking):
		s.sought, s.soughtFrom = now, lacking
		bs.node.Store.Leases.Want(bs.node.Store.Leases.NewAsker(), l.Key, lacking)
	}
}

// probe has skipped blocks fetched that no head shows: a sentry's cannot show what lies below its own base, and a holder
// may be no contact. It goes down from the last in steps that double, and ends at a block that is past the window.
// It reports whether the search has ended, for good or until it is due again.
func (bs *Bases) probe(s *skip) (ended bool) {
	l, p, now := bs.logs.Of(s.Producer), &s.probe, bs.node.Now()
	if p.done || now < p.due || l == nil {
		return true
	} else if !bs.node.Store.Leases.FetchedOnRequest(s.Producer, s.Last) {
		return false
	}
	p.first = cmp.Or(p.first, s.Last)
	if p.asker == 0 {
		p.asker = bs.node.Store.Leases.NewAsker()
	}
	for seq := p.first; seq <= s.Last; {
		if held, found := bs.node.Store.RangeFrom(s.Producer, seq); found && held.First <= seq {
			seq = held.Last + 1
			continue
		}
		last, gone := bs.node.Store.Leases.Want(p.asker, s.Producer, seq)
		if !gone {
			return false
		}
		seq = last + 1
	}
	held, found := bs.node.Store.RangeFrom(s.Producer, p.first)
	switch {
	case found && held.First <= s.Last && !bs.logs.InWindow(l, max(held.First, p.first)):
		p.done = true
	case !found || held.First > p.first: // its holders may be out of reach
		p.pause = min(max(2*p.pause, local.AnswerWait), longestProbePause)
		p.due, p.asker = now+p.pause, 0
	case p.first <= s.First:
		p.done = true
	default:
		p.first -= min(p.first-s.First, max(intake.NextInLine, s.Last+1-p.first))
		return false
	}
	return true
}

// HasSkip reports whether the node has given up on some of a producer's blocks within the last window.
func (bs *Bases) HasSkip(l *logs.Log) bool { return bs.skipOf(l.Key) != nil }

// Expired reports whether a number lies below the base, and below all that the node has lately skipped. Under its checkpoint none does.
func (bs *Bases) Expired(l *logs.Log, seq uint64) bool {
	s := bs.skipOf(l.Key)
	return seq < l.Base && (s == nil || seq < s.First && s.First <= s.Last)
}

// Skipped returns those blocks, if HasSkip.
func (bs *Bases) Skipped(l *logs.Log) store.Skip { return bs.skipOf(l.Key).Skip }

// SkipsInTurn returns the producers whose skipped blocks are to be asked about now.
func (bs *Bases) SkipsInTurn() (names []wire.Producer) {
	for _, s := range bs.skips.inTurn[:min(len(bs.skips.inTurn), heads.MaxListed)] {
		names = append(names, s.name)
	}
	return names
}

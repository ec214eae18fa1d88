package log

import (
	"cmp"
	"time"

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
	// sought is when the node last began to seek some of them, and soughtFrom the first of those. It seeks that one again only a pause later, by
	// probeBackoff, since a head may show a number that the peer has only in a version which the node does not take.
	sought     env.Time
	soughtFrom uint64
	pause      time.Duration
	probe      probe
}

// probe is a search for a skip's blocks, from the number first up.
type probe struct {
	first uint64 // zero until it has begun
	asker store.Asker
	// After a search that has not found the first, the next is due a pause later, by probeBackoff.
	pause time.Duration
	due   env.Time
	done  bool
}

// probeBackoff ends at how late a holder may be noticed. Shorter makes a sentry ask all its contacts more often.
var probeBackoff = env.Backoff{First: AnswerWait, Last: time.Minute}

// skips has the last of each producer.
type skips struct {
	byKey map[ident.Key]*skip
	// inTurn has those with blocks to seek. The node asks about the first MaxListed, and moves those to the end each tick.
	inTurn []*skip
}

func (ls *Set) loadSkips() {
	ls.skips.byKey = map[ident.Key]*skip{}
	for _, stored := range ls.node.Store.Skips(ls.node.Now()) {
		ls.skips.add(stored)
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
func (ls *Set) skipOf(key ident.Key) *skip {
	if s := ls.skips.byKey[key]; s != nil && ls.node.Now() < s.Deadline {
		return s
	}
	return nil
}

// SkipOf returns the blocks of a producer that the node has given up on within the last window, or nil.
func (ls *Set) SkipOf(key ident.Key) *store.Skip {
	if s := ls.skipOf(key); s != nil {
		return &s.Skip
	}
	return nil
}

// NoteSkip replaces a producer's skip. It is written with the log's next base.
func (ls *Set) NoteSkip(blocks store.Skip) { ls.skips.add(blocks) }

// SkippedTo reports whether a history has lately been made to begin at a number, by something else than expiry.
// That holds for a lower number too, if the node has since fetched the last of the skipped blocks.
func (ls *Set) SkippedTo(l *Log, first uint64) bool {
	s := ls.skipOf(l.Key)
	return s != nil && first <= s.Last+1
}

// NoteCheckpointed notes a skip up to the node's own checkpoint. It has no blocks to seek.
func (ls *Set) NoteCheckpointed(l *Log, last uint64) {
	ls.skips.add(store.Skip{Producer: l.Key, First: last + 1, Last: last, Deadline: ls.node.Now() + ls.node.Store.Window(), Checkpoint: last})
}

// ReclaimFrom has the skipped blocks from a number on sought, though a checkpoint spared them. Above a fork only their
// headers show which side of it a reader has had, and unconfirmed ones need replicas.
func (ls *Set) ReclaimFrom(l *Log, first uint64) {
	switch s := ls.skipOf(l.Key); {
	case s == nil || first >= s.First:
	case s.First <= s.Last: // it has its turn already
		s.First, s.Last, s.probe = first, l.Base-1, probe{}
	default:
		ls.skips.add(store.Skip{Producer: l.Key, First: first, Last: l.Base - 1, Deadline: s.Deadline, Checkpoint: s.Checkpoint})
	}
}

// TurnSkips runs each tick. A skip for which streams wait keeps its turn.
func (ls *Set) TurnSkips() {
	all := &ls.skips
	asked := min(len(all.inTurn), MaxListed)
	var awaited []*skip
	for _, s := range all.inTurn[:asked] {
		switch {
		case ls.skipOf(s.Producer) != s:
		case s.First > s.Last:
			ls.node.Store.NoteSkipSearched(s.Producer)
		case ls.node.Store.AwaitsSkipSearch(s.Producer):
			awaited = append(awaited, s)
			if ls.probe(s) {
				ls.node.Store.NoteSkipSearched(s.Producer)
			}
		default:
			all.inTurn = append(all.inTurn, s)
			if ls.node.Table.BehindSentries() {
				ls.probe(s)
			}
		}
	}
	all.inTurn = all.inTurn[asked-len(awaited):]
	copy(all.inTurn, awaited)
}

// Reclaim seeks the skipped blocks that a chosen peer has inside its window, as it would for a stream.
func (ls *Set) Reclaim(l *Log, h wire.Head) {
	s, now := ls.skipOf(l.Key), ls.node.Now()
	if s == nil {
		return
	}
	first := max(s.First, h.Start)
	lacking := first
	if held, found := ls.node.Store.RangeFrom(l.Key, first); found && held.First <= first {
		lacking = held.Last + 1
	}
	switch {
	case first > s.Last:
	case lacking > s.Last:
		s.Last = first - 1 // once they are pruned, they must not be fetched again
	case lacking == s.soughtFrom && now-s.sought < s.pause:
	case lacking <= h.Through && ls.node.Store.Leases.FetchedOnRequest(l.Key, lacking):
		if lacking != s.soughtFrom {
			s.pause = 0
		}
		s.sought, s.soughtFrom, s.pause = now, lacking, max(GoneAfter, probeBackoff.Next(s.pause))
		ls.node.Store.Leases.Want(ls.node.Store.Leases.NewAsker(), l.Key, lacking)
	}
}

// probe has skipped blocks fetched that no head shows: a sentry's cannot show what lies below its own base, and a holder
// may be no contact. It goes down from the last in steps that double, and ends at a block that is past the window.
// It reports whether the search has ended, for good or until it is due again.
func (ls *Set) probe(s *skip) (ended bool) {
	l, p, now := ls.Of(s.Producer), &s.probe, ls.node.Now()
	if p.done || now < p.due || l == nil {
		return true
	} else if !ls.node.Store.Leases.FetchedOnRequest(s.Producer, s.Last) {
		return false
	}
	p.first = cmp.Or(p.first, s.Last)
	if p.asker == 0 {
		p.asker = ls.node.Store.Leases.NewAsker()
	}
	for seq := p.first; seq <= s.Last; {
		if held, found := ls.node.Store.RangeFrom(s.Producer, seq); found && held.First <= seq {
			seq = held.Last + 1
			continue
		}
		last, gone := ls.node.Store.Leases.Want(p.asker, s.Producer, seq)
		if !gone {
			return false
		}
		seq = last + 1
	}
	held, found := ls.node.Store.RangeFrom(s.Producer, p.first)
	switch {
	case found && held.First <= s.Last && !ls.InWindow(l, max(held.First, p.first)):
		p.done = true
	case !found || held.First > p.first: // its holders may be out of reach
		p.pause = probeBackoff.Next(p.pause)
		p.due, p.asker = now+p.pause, 0
	case p.first <= s.First:
		p.done = true
	default:
		p.first -= min(p.first-s.First, max(NextInLine, s.Last+1-p.first))
		return false
	}
	return true
}

// HasSkip reports whether the node has given up on some of a producer's blocks within the last window.
func (ls *Set) HasSkip(l *Log) bool { return ls.skipOf(l.Key) != nil }

// Expired reports whether a number lies below the base, and below all that the node has lately skipped. Under its checkpoint none does.
func (ls *Set) Expired(l *Log, seq uint64) bool {
	s := ls.skipOf(l.Key)
	return seq < l.Base && (s == nil || seq < s.First && s.First <= s.Last)
}

// SkipsInTurn returns the producers whose skipped blocks are to be asked about now.
func (ls *Set) SkipsInTurn() (names []wire.Producer) {
	for _, s := range ls.skips.inTurn[:min(len(ls.skips.inTurn), MaxListed)] {
		names = append(names, s.name)
	}
	return names
}

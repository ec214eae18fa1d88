package stream

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A sibling that comes and expires while its reader is away leaves no hole in the numbers. So a stream tells a conflict
// for each record of the store's that the position has not settled, and has the block fetched if a peer still keeps it.
// A record is settled once the reader has been told of it, or is known to have had its block.
// If the node or most peers had saved the block, and the position proves that the reader lacks it, a search in vain ends in a gap.

// expired is what a lane has to do about those.
type expired struct {
	all    store.ExpiredEnds  // the store's records, when they were last looked at
	sum    uint32             // of those
	ahead  []store.ExpiredEnd // to be judged once the lane has come to their numbers
	sought []store.Position
	owed   []store.Position // those of them that a gap names, unless they come
}

// goneSibling returns the lowest number of an end that a lane is owed, once the peers have been asked for all and have not supplied it.
func (f *Follower) goneSibling(l *lane) (seq uint64, gone bool) {
	l.expired.owed = slices.DeleteFunc(l.expired.owed, f.store.Unspread)
	if len(l.expired.owed) == 0 || len(l.expired.sought) > 0 {
		return 0, false
	}
	p := slices.MinFunc(l.expired.owed, func(a, b store.Position) int { return cmp.Compare(a.Seq, b.Seq) })
	return p.Seq, f.store.FindHeader(p.Producer, p.Seq, p.Hash) == nil
}

// noteExpired looks at the store's records, for the first time or while the stream is open.
func (f *Follower) noteExpired(l *lane, first bool) {
	ends, sum := f.store.EndsToTell(l.Producer)
	x := &l.expired
	if sum == x.sum {
		return
	}
	x.all, x.sum = ends, sum
	var ahead []store.ExpiredEnd
	for _, e := range slices.Backward(ends) { // the range last
		wasAhead := slices.ContainsFunc(x.ahead, func(old store.ExpiredEnd) bool { return old.ID() == e.ID() || min(old.Last, e.Last) != 0 })
		switch {
		case l.Settled(e.ID()):
			l.Settle(e.ID()) // so that those of records that have merged are forgotten first
			if first && (l.Seq <= e.Until || l.isOwed(e)) || e.Attested && l.isOwed(e) {
				l.seek(e) // an earlier stream may have closed before the block came
			}
		case e.Rejected && !e.Learned && !first && !wasAhead: // it stays unsettled, so the next stream tells of it
		case first || wasAhead || !l.witnessed(e) || e.Last != 0 && len(ahead) > 0:
			ahead = append(ahead, e)
		case e.Last == 0 || len(ends) > store.MaxExpiredEnds && e.Top <= ends[1].Top:
			l.Settle(e.ID()) // but not a range that has come before the ends above it, which show if the node missed any
		}
	}
	slices.Reverse(ahead)
	x.ahead = ahead
}

// witnessed reports whether an open stream has had the block of a new record. The lane's number is no evidence: it may
// have been beyond Top before the block came, and a peer's Top can be lower than this node's.
func (l *lane) witnessed(e store.ExpiredEnd) bool {
	_, surely := l.Missed(e.Header)
	return !e.Learned && e.Header.Seq <= l.Seq && (e.Last != 0 || !surely || l.Handed(e.Position())) && !l.lacksRival(e)
}

// lacksRival reports whether the reader's own branch runs through an end, and it has not had the version beside it.
// The key went on from that one, so it may have no record of its own.
// If that version had expired before the end, the record has the block that follows it.
func (l *lane) lacksRival(e store.ExpiredEnd) bool {
	if e.Rival.Seq > e.Header.Seq {
		return l.AvoidedParent(e.Rival)
	}
	rival := store.ExpiredEnd{Header: e.Rival}.Position()
	recorded := slices.ContainsFunc(l.expired.all, func(other store.ExpiredEnd) bool { return other.Last == 0 && other.Position() == rival })
	return rival != e.Position() && !recorded && l.CameBy(e.Header) && l.Avoided(e.Rival) && !l.Handed(rival)
}

// judgeExpired finds out which of the ends up to a lane's number its reader may have missed.
func (f *Follower) judgeExpired(l *lane) {
	if end, ok := f.expiredLatest(l); ok && l.Avoided(end.Header) {
		f.miss(l, end)
	}
	for _, h := range f.store.LooseEnds(l.Producer) {
		if end := (store.ExpiredEnd{Header: h, Rival: h}); h.Seq <= l.Seq && !l.Settled(end.ID()) && l.Avoided(h) {
			f.miss(l, end)
		}
	}
	if older, ok := f.store.OlderLooseEnds(l.Producer); ok && !l.Settled(older.ID()) && l.NamesBetween(older.Header.Seq, older.Last, older.Top == 0 || l.Seq < older.Top) {
		f.miss(l, older)
	}
	l.expired.ahead = slices.DeleteFunc(l.expired.ahead, func(e store.ExpiredEnd) bool {
		if e.Header.Seq > l.Seq {
			return false
		}
		perhaps, _ := l.Missed(e.Header)
		switch {
		case max(e.Header.Seq, e.Last) <= l.Began():
		case e.Last != 0 || perhaps && !l.Handed(e.Position()) || l.lacksRival(e):
			f.miss(l, e)
		default:
			l.Settle(e.ID())
		}
		return true
	})
}

// expiredLatest returns the key's latest header as an end, if it has expired and the lane has yet to settle it.
// If the reader's own branch is lost, no node has seen a fork. That header then stands for the end of the other.
func (f *Follower) expiredLatest(l *lane) (_ store.ExpiredEnd, ok bool) {
	h := f.store.Latest(l.Producer)
	end := store.ExpiredEnd{Header: h, Rival: h}
	return end, h != nil && h.Seq <= l.Seq && h.Seq < f.store.Base(l.Producer) && !l.Settled(end.ID())
}

// unsureLatest is expiredLatest if the lane is too far ahead to name any block there.
// A base further up is a checkpoint's, so the header is then not the key's last.
func (f *Follower) unsureLatest(l *lane) (_ store.ExpiredEnd, ok bool) {
	end, ok := f.expiredLatest(l)
	return end, ok && end.Header.Seq+1 == f.store.Base(l.Producer) && l.Unsure(end.Header)
}

// miss has an end told.
func (f *Follower) miss(l *lane, e store.ExpiredEnd) {
	f.untold = append(f.untold, e)
	l.seek(e)
}

// seek has an end's block fetched if the reader surely lacks it: any other would be repeated each time that it expires.
func (l *lane) seek(e store.ExpiredEnd) {
	_, surely := l.Missed(e.Header)
	if surely && e.Last == 0 && !l.Had(e.Position()) {
		l.expired.sought = including(l.expired.sought, e.Position())
	}
	if l.isOwed(e) {
		l.expired.owed = including(l.expired.owed, e.Position())
	}
}

func including(blocks []store.Position, p store.Position) []store.Position {
	if slices.Contains(blocks, p) {
		return blocks
	}
	return append(blocks, p)
}

// owe has a block fetched, and named in a gap if nobody supplies it.
func (x *expired) owe(p store.Position) {
	if !slices.Contains(x.owed, p) {
		x.sought, x.owed = including(x.sought, p), append(x.owed, p)
	}
}

// noteExpiredParent comes before a lane takes a block. The branch that a key went on with has no record, so only its next
// block shows that the reader has missed one. A parent inside the window is left to the node's own search.
// Only the node's record that a parent never spread excuses it. The end of a side branch is judged by its record.
func (f *Follower) noteExpiredParent(l *lane, child *block.Header) {
	p := position.ParentOf(child)
	onBranch := child.Seq > l.Seq || l.StillLacks(store.Position{Producer: child.Producer, Seq: child.Seq, Hash: child.Hash})
	if p == l.Position || !onBranch || f.store.FindHeader(p.Producer, p.Seq, p.Hash) != nil {
		return
	}
	overdue := f.store.Leases.Overdue(p.Producer, p.Seq) || f.store.Leases.Overdue(p.Producer, child.Seq)
	if overdue && l.AvoidedParent(child) && !f.store.Unspread(p) {
		l.NoteLacking(p)
		l.expired.owe(p)
	}
}

// isOwed also judges a record that may yet be attested, so that the mark remembers what its anchors prove now.
func (l *lane) isOwed(e store.ExpiredEnd) bool {
	return (e.WasSaved() || e.Unattested()) && l.Lacks(e.Header, append(slices.Clip(e.Apart), e.Beside)) && e.WasSaved()
}

// expiredConflict tells of the next such end.
func (f *Follower) expiredConflict() (Event, bool) {
	for len(f.untold) > 0 {
		end := f.untold[0]
		f.untold = f.untold[1:]
		l, seq := f.lanes[end.Header.Producer], end.Header.Seq
		if l.Settled(end.ID()) {
			continue
		}
		if l.Settle(end.ID()); end.Last != 0 {
			delete(l.told, seq) // a range says more than a conflict of its first number
		}
		named := [...]ident.Hash{end.Rival.Hash, end.Rival.Prev}[end.Rival.Seq-seq]
		if e, ok := l.tell(seq, f.known(l, seq, end.Header.Hash, named)); ok {
			e.Last = end.Last
			return e, true
		}
	}
	return Event{}, false
}

// seekVersions has the blocks fetched that a lane has passed and lacks: its missed ends, and the parents of its branches.
// Where the node began above a branch's lowest block, that is fetched first, to name the parent.
// So is the key's last block, if the node began after it and the reader stands far above: its own branch may be lost.
func (f *Follower) seekVersions(l *lane) {
	if l.Began() < l.Seq && f.store.Leases.Spared(l.Producer, l.Seq) {
		f.store.Leases.WantSiblings(l.Producer)
	}
	parents, unheld := l.Orphans()
	for _, p := range parents {
		if l.StillLacks(p) { // an earlier stream may have closed during the search
			l.expired.owe(p)
		}
	}
	parents = slices.DeleteFunc(parents, func(p store.Position) bool { return !f.store.Leases.FetchedOnRequest(p.Producer, p.Seq) })
	var children []store.Position
	for _, seq := range unheld {
		if f.store.Leases.Spared(l.Producer, seq) {
			children = append(children, store.Position{Producer: l.Producer, Seq: seq})
		}
	}
	if end, ok := f.unsureLatest(l); ok && f.store.Leases.Spared(l.Producer, end.Header.Seq) {
		children = append(children, end.Position())
	}
	for _, below := range l.Severed() { // no header leads down to these, so they are asked for by number
		if seq := f.store.Leases.FirstOpen(f.versions, l.Producer, below.First); seq <= below.Last {
			children = append(children, store.Position{Producer: l.Producer, Seq: seq})
		}
	}
	if next, ok := f.aboveHeldBack(l); ok {
		children = append(children, store.Position{Producer: l.Producer, Seq: next})
	}
	if all := slices.Concat(l.expired.sought, parents, children); len(all) > 0 {
		open := f.store.Leases.WantVersions(f.versions, all...)
		l.expired.sought = slices.DeleteFunc(l.expired.sought, func(p store.Position) bool { return !slices.Contains(open, p) })
	}
}

// aboveHeldBack returns the first number that the node lacks above a lane's held-back blocks, if its checkpoint has spared that.
// Only the blocks up to the reader's next anchor can show whether the reader has had those.
func (f *Follower) aboveHeldBack(l *lane) (next uint64, ok bool) {
	_, last := l.HeldBack()
	held, found := f.store.RangeFrom(l.Producer, last)
	return held.Last + 1, last > l.Began() && found && f.store.Leases.Spared(l.Producer, held.Last+1)
}

// noteLostParents tells a lane which of its missing parents lie below the node's checkpoint, and were not found.
// It also says if all blocks above those that it holds back are lost, so that nothing can decide those any more.
func (f *Follower) noteLostParents(l *lane) {
	if next, ok := f.aboveHeldBack(l); ok && !f.store.Leases.Spared(l.Producer, f.store.Leases.FirstOpen(f.versions, l.Producer, next)) {
		if _, later := f.store.RangeFrom(l.Producer, next); !later { // from a later block the reader would follow its branch down
			first, last := l.HeldBack()
			l.stranded = []position.Span{{First: first, Last: last}}
		}
	}
	parents, _ := l.Orphans()
	l.Sever(slices.DeleteFunc(parents, func(p store.Position) bool {
		return !f.store.Leases.Spared(p.Producer, p.Seq) || !f.store.Leases.GivenUp(p)
	}), l.stranded...)
}

package stream

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A sibling that comes and expires while its reader is away leaves no hole in the numbers. So a stream tells a
// conflict for each that the store has a record of, and has it fetched if a peer still keeps it.

// expired is what a lane has to do about those.
type expired struct {
	opened  uint64             // the lane's number when it was opened
	sum     uint32             // of the store's records, when they were last looked at
	ahead   []store.ExpiredEnd // to be judged once the lane has come to their numbers
	sought  []store.Position
	latest  *block.Header // the last expired latest header that was judged
	toldTop uint64        // of the last range that was told
}

// noteExpired looks at the store's records. An open stream has had every block that its node saved, so
// after the first time only those count that the node has from its peers.
func (f *Follower) noteExpired(l *lane, first bool) {
	ends, sum := f.store.ExpiredEnds(l.Producer)
	if sum == l.expired.sum {
		return
	}
	l.expired.sum = sum
	unknown := l.Seq == l.expired.opened && !f.names(l.Position)
	wasAhead := func(e store.ExpiredEnd) bool {
		return slices.ContainsFunc(l.expired.ahead, func(old store.ExpiredEnd) bool { return e.Last != 0 || old.Position() == e.Position() })
	}
	l.expired.ahead = slices.DeleteFunc(slices.Clone(ends), func(e store.ExpiredEnd) bool {
		// A position on a branch that is lost can be above every number that the nodes knew. The end of an idle key may
		// have become an ancestor of any position.
		astray := unknown && e.Last == 0 && (e.Header.Seq < e.Until || l.Avoided(e.Header))
		later := l.expired.opened > max(e.Top, e.Passed, e.Until) && !astray
		if !first && !e.Learned && !wasAhead(e) {
			return true
		}
		if later {
			f.remind(l, e)
		}
		return later
	})
}

// remind has the end of a side branch told to a reader that has gone beyond its expiry, if the position proves that it
// lacks the block. It may have gone on where no record had come yet, and a position does not say whether it was told.
// So this repeats on each resume, which is why the block is not sought.
func (f *Follower) remind(l *lane, e store.ExpiredEnd) {
	if _, surely := l.Missed(e.Position(), e.Header.Lineage()); surely && e.Last == 0 && e.Header.Seq < e.Until {
		f.untold = append(f.untold, e)
	}
}

// names reports whether the store's headers bear a position out, or it names no block.
func (f *Follower) names(p store.Position) bool {
	latest := f.store.Latest(p.Producer)
	isChild := func(h *block.Header) bool { return h.Prev == p.Hash }
	return p.Hash == ident.Hash{} || latest != nil && latest.Seq == p.Seq && latest.Hash == p.Hash ||
		f.store.Find(p.Producer, p.Seq, p.Hash) != nil || slices.ContainsFunc(f.store.Versions(p.Producer, p.Seq+1), isChild)
}

// judgeExpired finds out which of the ends up to a lane's number its reader may have missed.
func (f *Follower) judgeExpired(l *lane) {
	x := &l.expired
	// If the reader's own branch is lost, no node has seen a fork. The latest header then stands for the end of the other.
	if h := f.store.Latest(l.Producer); h != nil && h != x.latest && h.Seq <= l.Seq && h.Seq < f.store.Base(l.Producer) {
		if x.latest = h; l.Avoided(h) {
			f.miss(l, store.ExpiredEnd{Header: h, Rival: h})
		}
	}
	x.ahead = slices.DeleteFunc(x.ahead, func(e store.ExpiredEnd) bool {
		if e.Header.Seq > l.Seq {
			return false
		}
		if e.Last != 0 {
			if l.Began() < e.Last && e.Top > x.toldTop {
				f.untold, x.toldTop = append(f.untold, e), e.Top
			}
			return true
		}
		if perhaps, surely := l.Missed(e.Position(), e.Header.Lineage()); surely || perhaps && x.opened <= max(e.Top, e.Passed) {
			f.miss(l, e)
		}
		return true
	})
}

// miss has an end told. It is sought if the reader surely lacks it: any other would be repeated each time that it expires.
func (f *Follower) miss(l *lane, e store.ExpiredEnd) {
	f.untold = append(f.untold, e)
	if _, surely := l.Missed(e.Position(), e.Header.Lineage()); surely && !slices.Contains(l.expired.sought, e.Position()) {
		l.expired.sought = append(l.expired.sought, e.Position())
	}
}

// expiredConflict tells of the next such end.
func (f *Follower) expiredConflict() (Event, bool) {
	for len(f.untold) > 0 {
		end := f.untold[0]
		f.untold = f.untold[1:]
		l, seq := f.lanes[end.Header.Producer], end.Header.Seq
		if end.Last != 0 {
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
// Their lack is no gap.
func (f *Follower) seekVersions(l *lane) {
	parents := slices.DeleteFunc(l.Orphans(), func(p store.Position) bool { return !f.store.Leases.FetchedOnRequest(p.Producer, p.Seq) })
	if all := slices.Concat(l.expired.sought, parents); len(all) > 0 {
		open := f.store.Leases.WantVersions(f.versions, all...)
		l.expired.sought = slices.DeleteFunc(l.expired.sought, func(p store.Position) bool { return !slices.Contains(open, p) })
	}
}

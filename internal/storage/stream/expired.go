package stream

import (
	"slices"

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
	toldTop uint64 // of the last range that was told
}

// noteExpired looks at the store's records. An open stream has had every block that its node saved, so
// after the first time only those count that the node has from its peers.
func (f *Follower) noteExpired(l *lane, first bool) {
	ends, sum := f.store.ExpiredEnds(l.Producer)
	if sum == l.expired.sum {
		return
	}
	l.expired.sum = sum
	wasAhead := func(e store.ExpiredEnd) bool {
		return slices.ContainsFunc(l.expired.ahead, func(old store.ExpiredEnd) bool { return e.Last != 0 || old.Position() == e.Position() })
	}
	l.expired.ahead = slices.DeleteFunc(slices.Clone(ends), func(e store.ExpiredEnd) bool {
		return e.Rejected || l.expired.opened > max(e.Top, e.Passed, e.Until) || !first && !e.Learned && !wasAhead(e)
	})
}

// judgeExpired finds out which of the ends up to a lane's number its reader may have missed.
func (f *Follower) judgeExpired(l *lane) {
	x := &l.expired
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
		perhaps, surely := l.Missed(e.Position(), e.Header.Lineage())
		if surely || perhaps && x.opened <= max(e.Top, e.Passed) {
			f.untold = append(f.untold, e)
		}
		if surely && !slices.Contains(x.sought, e.Position()) { // to fetch the others would repeat them each time that they expire
			x.sought = append(x.sought, e.Position())
		}
		return true
	})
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

package stream

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// doubts is what a lane has yet to judge of the numbers behind it. Suspicion only grows, so it
// also meets the versions that are saved after the evidence for it has been lost or pruned.
type doubts struct {
	serial   uint64   // of the store, up to which saved versions have been put in queue
	queue    []uint64 // the numbers to judge, in order
	replaced []uint64 // those of replacements that have been neither ruled out nor named

	taken []store.Position // the replacements that were ruled out, which still holds if the evidence is lost

	below uint64      // every lower number is suspect
	near  store.Range // and so are these, which lie between a shared header and the trail
}

func (d *doubts) add(seq uint64) {
	i, queued := slices.BinarySearch(d.queue, seq)
	if !queued {
		d.queue = slices.Insert(d.queue, i, seq)
	}
}

func (l *lane) suspects(seq uint64) bool {
	d := &l.doubts
	return seq < d.below || d.near.First <= seq && seq <= d.near.Last || l.forgotten(seq) && seq < l.delivered.crossed
}

// doubt queues the held numbers from first to last.
func (f *Follower) doubt(l *lane, first, last uint64) {
	if first > last {
		return
	}
	for _, h := range f.store.Between(l.Producer, first, last) {
		l.doubts.add(h.Seq)
	}
}

// doubtNewVersions queues what has been saved behind a lane. A version ahead of it is told on the way there.
func (f *Follower) doubtNewVersions(l *lane) {
	var saved []uint64
	saved, l.doubts.serial = f.store.SavedSince(l.Producer, l.doubts.serial)
	for _, seq := range saved {
		if seq <= l.Seq {
			l.doubts.add(seq)
		}
	}
}

func (f *Follower) suspectBelow(l *lane, below uint64) {
	if below > l.doubts.below {
		f.doubt(l, l.doubts.below, below-1)
		l.doubts.below = below
	}
}

func (f *Follower) suspectNear(l *lane, r store.Range) {
	if r.First > r.Last {
		return
	}
	old := l.doubts.near
	if old.Last != 0 {
		r = store.Range{First: min(r.First, old.First), Last: max(r.Last, old.Last)}
	}
	if r != old {
		l.doubts.near = r
		f.doubt(l, r.First, r.Last)
	}
}

// judgeDoubts empties a lane's queue up to the first number that makes an event.
// named is what the next block says of the position's number.
func (f *Follower) judgeDoubts(l *lane, named []ident.Hash) (e Event, ok bool) {
	rival := func(h *block.Header) bool { return !l.took(h) }
	for !ok && len(l.doubts.queue) > 0 {
		seq := l.doubts.queue[0]
		l.doubts.queue = l.doubts.queue[1:]
		switch {
		case seq < l.oldestKnown():
			if l.suspects(seq) {
				e, ok = f.tellPossible(l, seq)
			}
		case !slices.ContainsFunc(f.store.Versions(l.Producer, seq), rival):
		case seq == l.Seq:
			e, ok = f.conflict(l, seq, named...)
		default:
			e, ok = f.tell(l, seq, f.held(l, seq))
		}
	}
	return e, ok
}

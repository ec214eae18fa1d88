package stream

// A sibling that comes and expires while its reader is away leaves no hole in the numbers. So a stream opens with a
// conflict for each that the store remembers, and has it fetched if a peer still keeps it.

// noteExpired finds the expired ends that a new lane may have missed.
func (f *Follower) noteExpired(l *lane) {
	for _, end := range f.store.ExpiredEnds(l.Producer) {
		if l.Seq > end.Top {
			continue
		}
		perhaps, surely := l.Missed(end.Position, end.Lineage)
		if perhaps {
			f.untold = append(f.untold, end.Position)
		}
		if surely { // to fetch the others would repeat them to their reader each time that they expire
			l.expired = append(l.expired, end.Seq)
		}
	}
}

// expiredConflict tells of the next such end.
func (f *Follower) expiredConflict() (Event, bool) {
	for len(f.untold) > 0 {
		end := f.untold[0]
		f.untold = f.untold[1:]
		l := f.lanes[end.Producer]
		if e, ok := l.tell(end.Seq, f.known(l, end.Seq, end.Hash)); ok {
			return e, true
		}
	}
	return Event{}, false
}

// seekExpired has a lane's missed ends fetched, one at a time.
func (f *Follower) seekExpired(l *lane) {
	for ; len(l.expired) > 0; l.expired = l.expired[1:] {
		seq := l.expired[0]
		if gone := f.store.Leases.WantOnly(f.ends, l.Producer, seq); !gone && len(f.store.Versions(l.Producer, seq)) == 0 {
			return
		}
	}
}

package log

import "github.com/larkcast/larkcast/internal/storage/store"

// beginRemoval follows a key's departure from the producers, or the making of its log after that.
func (ls *Set) beginRemoval(l *Log) {
	s := ls.node.Store
	l.removal = store.Removal{Producer: l.Key, Deadline: min(s.SealTime(l.Key)-s.Grace(), ls.node.Now()+s.Window()), Ceiling: MaxSeq}
}

// recallRemoval gives a new log the removal of an earlier run.
func (ls *Set) recallRemoval(l *Log) {
	if stored := ls.node.Store.Removal(l.Key); l.Closed() && stored.Ceiling > 0 {
		l.removal = stored
	}
}

// UnsavedRemoval returns what the store is to keep of a log's removal, and whether it has something else.
func (ls *Set) UnsavedRemoval(l *Log) (r store.Removal, unsaved bool) {
	if r.Producer = l.Key; l.Closed() {
		r = l.removal
	}
	return r, r != ls.node.Store.Removal(l.Key)
}

// saveRemoval has a log's removal written, if that has changed.
func (ls *Set) saveRemoval(l *Log) {
	if _, unsaved := ls.UnsavedRemoval(l); unsaved {
		ls.SaveSoon(l)
	}
}

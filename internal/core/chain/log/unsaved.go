package log

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// SaveSoon has a log's new base or latest header written.
func (ls *Set) SaveSoon(l *Log) {
	if !l.dirty {
		l.dirty, ls.unsaved = true, append(ls.unsaved, l)
	}
}

// RefreshChanged refreshes the logs that the store has changed.
func (ls *Set) RefreshChanged() {
	var changed []ident.Key
	changed, ls.revision = ls.node.Store.ChangedSince(ls.revision)
	for _, key := range changed {
		if l := cmp.Or(ls.Of(key), ls.Find(wire.ProducerOf(key))); l != nil {
			ls.Refresh(l)
		}
	}
}

// KeepTorn keeps the headers of blocks that may have been saved and damaged since. One of the node's own keys
// is torn only if its save never ended. It has not left the node then, and uses no number.
func (ls *Set) KeepTorn() {
	for _, h := range ls.node.Store.TakeTorn() {
		if l := ls.Of(h.Producer); l != nil && !ls.node.Signs(h.Producer) {
			ls.KeepLatest(l, h)
		}
	}
}

// EachUnsaved refreshes the logs that were given to SaveSoon, and calls collect with each. A log stays
// among them while its base or latest header is unsaved.
func (ls *Set) EachUnsaved(collect func(*Log)) {
	var left []*Log
	for _, l := range ls.unsaved {
		ls.Refresh(l)
		collect(l)
		if l.dirty = l.NewBase != nil || l.NewLatest != nil; l.dirty {
			left = append(left, l)
		}
	}
	ls.unsaved = left
}

// BaseUnsaved reports whether some log's base is not on disk yet.
func (ls *Set) BaseUnsaved() bool {
	return slices.ContainsFunc(ls.unsaved, func(l *Log) bool { return l.NewBase != nil })
}

package log

import (
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// LacksLongHeld reports whether a head shows that its sender has long held a number that the log lacks.
func (l *Log) LacksLongHeld(h *wire.Head) bool {
	return h.Settled > l.Through || h.Above&^l.riseAt(0).after(h.Settled+1) != 0
}

// otherVersions reports whether a head shows that its sender has other versions than the log.
func (l *Log) otherVersions(h *wire.Head) bool {
	return h.Forks != l.forkSum.With(h.Salt) || h.Unlinked != l.Unlinked.With(h.Salt) || l.OtherTip(h)
}

// OtherTip reports whether a head has the log's top in other versions.
func (l *Log) OtherTip(h *wire.Head) bool { return h.Top == l.Top && h.Tip != l.tip.With(h.Salt) }

// ShowsSibling is otherVersions for a sender that may be further back. It is compared at both numbers whose versions
// its head names: its top, and the last before a hole. The top may be only a header that it has learnt from this node.
func (ls *Set) ShowsSibling(l *Log, h *wire.Head) bool {
	differsAt := func(seq uint64, print uint32) bool {
		return l.Base <= seq && seq <= l.Through && print != ls.Fingerprint(l, seq).With(h.Salt)
	}
	return l.otherVersions(h) || differsAt(h.Top, h.Tip) || h.Edge != 0 && differsAt(h.Through, h.Edge)
}

// MayReuseNumber reports whether a head's run of blocks ends inside the window, at a number that has expired here. A producer on
// an old disk may have signed that again. No node need hold both versions, so no fork would show it.
func (ls *Set) MayReuseNumber(l *Log, h *wire.Head) bool {
	return h.Start <= h.Through && ls.Expired(l, h.Through) && (h.Through < l.Top || l.OtherTip(h)) &&
		len(ls.node.Store.Headers(l.Key, h.Through)) == 0
}

// Keeps reports whether the node still has what it saved of a key that it no longer lists. l may be nil.
func (ls *Set) Keeps(l *Log) bool {
	if l == nil {
		return false
	}
	_, evicted := ls.node.Store.Evicted(l.Key)
	return !evicted
}

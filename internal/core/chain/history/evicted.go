package history

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/heads"
	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Earlier releases drop blocks early if their key has left the list. Those show in heads as a hole. No base moves over
// them: they have not expired, so a receipt must not pass them over, and a node that is away may still have them.

// NoteEviction keeps a head that shows more of a closed history than this node knows of.
func (es *Endings) NoteEviction(l *logs.Log, r *heads.Row, h wire.Head) {
	closed := es.closures.Of(l)
	holdsSome := h.Through >= h.Base
	nothingNew := h.Top <= max(h.Through, l.Through)
	if !r.Chosen || !h.Closed || holdsSome || nothingNew || es.node.Store.Leases.FetchedOnRequest(l.Key, h.Top) {
		return
	}
	if closed.evictionReports == nil {
		closed.evictionReports = map[*heads.Row]uint64{}
		es.evicted = append(es.evicted, l)
	}
	closed.evictionReports[r] = h.Top
}

// ReviewEvictions comes before a new store's bases are settled, since its streams start with those.
func (es *Endings) ReviewEvictions() {
	es.evicted = slices.DeleteFunc(es.evicted, es.weighReports)
}

// weighReports lets streams ask for the blocks that most peers know of and lack. It reports whether no report is left.
func (es *Endings) weighReports(l *logs.Log) (done bool) {
	closed := es.closures.Of(l)
	var tops []uint64
	for r, top := range closed.evictionReports {
		if r.State == heads.Dropped {
			delete(closed.evictionReports, r)
		} else if r.HasSay() {
			tops = append(tops, top)
		}
	}
	most := max(es.heads.Count((*heads.Row).HasSay), min(local.Several, len(es.node.Contacts())))/2 + 1
	if len(tops) >= most && es.readiness.Informed() {
		slices.Sort(tops)
		top := tops[len(tops)-most]
		if l.Retired != nil {
			top = min(top, l.Retired.Seq)
		}
		es.node.Store.Leases.SetEvictedElsewhere(l.Key, top)
		reports := func(p *peer.Peer) bool { return closed.evictionReports[es.heads.Find(p)] >= top }
		if l.Former && top > closed.end && es.juryAllows(l, reports) { // a peer that has kept those blocks may serve them
			closed.end, closed.endTip = top, 0
			es.Save(l)
		}
		clear(closed.evictionReports)
	}
	if len(closed.evictionReports) == 0 {
		closed.evictionReports = nil
	}
	return closed.evictionReports == nil
}

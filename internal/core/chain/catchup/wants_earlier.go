package catchup

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A restart makes a node forget what it has pushed of the blocks that it had not saved. To keep the
// upload bound it relays only blocks that were published since. A push does not prove that, for anybody can replay one.

// MayPredateRun implements bulk.Owner.
func (ws *Wants) MayPredateRun(h *block.Header) bool {
	l := ws.logs.Of(h.Producer)
	return l != nil && h.Seq <= ws.backlogs.Of(l).earlier
}

// noteEarlier notes a new header that may be from before this run: by its age, because a peer named it
// in the initial sync, or because too few peers have answered yet to tell.
func (ws *Wants) noteEarlier(w *Want) {
	if w.Published() < ws.node.Started || ws.progress.StartSuspectsOld(w.Log, w.Header.Seq) {
		ws.backlogs.Of(w.Log).earlier = max(ws.backlogs.Of(w.Log).earlier, w.Header.Seq)
	}
}

// UnsavedPushes returns a change that records the pushed blocks which are slow to arrive, or nil if there is none.
// No peer may name such a block in the next initial sync. One that arrives in time needs no record, which saves a sync.
func (ws *Wants) UnsavedPushes() func() error {
	if ws.saver.Failing() {
		return nil
	}
	var marks []store.Pushed
	for _, w := range ws.byRef {
		slow := w.Pushed && w.body == nil && ws.node.Now()-w.Noted >= log.HeaderWait
		if slow && w.Header.Seq > ws.node.Store.Pushed(w.Log.Key) {
			marks = append(marks, store.Pushed{Producer: w.Log.Key, Seq: w.Header.Seq})
		}
	}
	if len(marks) == 0 {
		return nil
	}
	// Of two for one producer the later counts.
	slices.SortFunc(marks, func(a, b store.Pushed) int {
		return cmp.Or(cmp.Compare(a.Seq, b.Seq), bytes.Compare(a.Producer[:], b.Producer[:]))
	})
	return func() error { return ws.node.Store.SetPushed(marks...) }
}

// RecallPushes reads how far earlier runs may have relayed the blocks of a new log.
func (ws *Wants) RecallPushes(l *log.Log) { ws.backlogs.Of(l).earlier = ws.node.Store.Pushed(l.Key) }

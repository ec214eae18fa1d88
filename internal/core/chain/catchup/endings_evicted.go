package catchup

import (
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Earlier releases drop a removed key's blocks when they need the room. Heads show those as a hole until they would have
// expired, and streams wait at it. A head is not signed, so it only explains that wait, and keeps the node asking.

// eviction is what a peer has last said of such a hole.
type eviction struct {
	log   *log.Log
	last  uint64
	noted env.Time
}

// noteEviction keeps a chosen peer's head that holds no block of a closed history, and knows of more than this node does.
func (es *Endings) noteEviction(l *log.Log, r *peers.Row, h wire.Head) {
	last := h.Top
	if len(l.Retired) > 0 {
		last = min(last, l.Retired[0].Seq)
	}
	_, known := es.evictions[l.Key]
	holdsNone := h.Through < h.Base && !h.Gapped
	if r.Chosen && h.Closed && holdsNone && last > max(h.Through, l.Top) && (known || len(es.evictions) < log.MaxNamed) {
		es.evictions[l.Key] = eviction{l, last, es.node.Now()}
	}
}

// reviewEvictions has peers show their heads again. A ready node would not compare a closed history of which no block is kept,
// and so never learn that the base has moved. A hole that no peer shows for a retention window is forgotten.
func (es *Endings) reviewEvictions() {
	for key, e := range es.evictions {
		if age := es.node.Now() - e.noted; e.log.Through >= e.last || age > es.node.Store.Window() {
			delete(es.evictions, key)
		} else if age > log.StaleAfter {
			es.heads.CompareClosed()
		}
	}
}

// Evictions returns the last block of some of those holes.
func (es *Endings) Evictions() (some []store.Position) {
	for _, key := range slices.SortedFunc(maps.Keys(es.evictions), ident.Key.Compare) {
		some = append(some, store.Position{Producer: key, Seq: es.evictions[key].last})
	}
	return some
}

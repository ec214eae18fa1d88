package catchup

import (
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// No hash covers a label, so a seal cannot tell the owner's correction of a rejected block from a thief's. But the owner's
// has spread before the seal, and the thief's cannot. So the node takes such a header only once enough of its witnesses list it.

// labelPauses bound the Lists that a thief can cause.
var labelPauses = env.Backoff{First: log.TickEvery, Last: 3 * log.GoneAfter}

// labelPoll is the question about the other labels of one sealed key's rejected blocks.
type labelPoll struct {
	numbers  []uint64                  // for the next round. The log is in Endings.polling while there are any.
	listedBy map[ident.Key][]block.Ref // the latest such headers of each witness
	backed   []block.Ref               // the latest that enough have listed
	pause    time.Duration
	due      env.Time
}

// NoteLabels counts the headers in a peer's listing that wait for witnesses. It precedes Prove.
func (es *Endings) NoteLabels(l *log.Log, from *peer.Peer, entries []wire.Entry) {
	if !es.Sealed(l) {
		return
	}
	for i := range entries {
		h := &entries[i].Header
		if entries[i].Bare || h.Producer != l.Key || es.standingOf(l, h) != needsWitnesses {
			continue
		}
		p := &es.closures.Of(l).labels
		witnesses, needed := es.node.Witnesses()
		if p.count(from.Key, h.Ref(), witnesses) >= needed {
			p.backed, p.pause, p.due = env.AppendLatest(p.backed, log.MaxEntries, h.Ref()), 0, 0
		} else if !slices.Contains(p.numbers, h.Seq) && es.node.GenuineFrom(from, h) {
			if len(p.numbers) == 0 {
				es.polling = append(es.polling, l)
			}
			p.numbers = env.AppendLatest(p.numbers, log.MaxSpans, h.Seq)
		}
	}
}

// count notes that a peer has listed a header, and returns how many witnesses have.
func (p *labelPoll) count(from ident.Key, ref block.Ref, witnesses []*peer.Peer) int {
	kept := make(map[ident.Key][]block.Ref, len(witnesses))
	for _, w := range witnesses {
		if kept[w.Key] = p.listedBy[w.Key]; w.Key == from && !slices.Contains(kept[from], ref) {
			kept[from] = env.AppendLatest(kept[from], log.MaxEntries, ref)
		}
	}
	p.listedBy = kept
	return log.Count(slices.Collect(maps.Values(kept)), func(refs []block.Ref) bool { return slices.Contains(refs, ref) })
}

// reviewLabels asks the witnesses about the numbers that are due.
func (es *Endings) reviewLabels() {
	es.polling = slices.DeleteFunc(es.polling, func(l *log.Log) bool {
		p := &es.closures.Of(l).labels
		if es.node.Now() < p.due {
			return false
		}
		witnesses, _ := es.node.Witnesses()
		for _, w := range witnesses {
			es.heads.RequestHeaders(l, w, 0, spansOf(p.numbers), false)
		}
		p.numbers, p.pause = nil, labelPauses.Next(p.pause)
		p.due = es.node.Now() + p.pause
		return true
	})
}

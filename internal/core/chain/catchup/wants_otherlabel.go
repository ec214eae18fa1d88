package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// No successor names a label, so heads agree between a node that has rejected a block and one that holds its bytes under
// another label. Only a listing shows the other header. Once one node holds both, they spread like any fork.

// labelsEvery is how often the node asks one peer about one producer's rejected blocks.
const labelsEvery = log.GoneAfter / 2

// SeekOtherLabels lists the next few numbers of which a body is held only as rejected. It goes round for as long as those
// are retained, since the peers that have another header may be out of reach.
func (ws *Wants) SeekOtherLabels() {
	now, st := ws.node.Now(), ws.node.Store
	if now-ws.validation.labelsSought < labelsEvery || !ws.node.Sync.Informed() {
		return
	}
	ws.validation.labelsSought = now
	producers := st.ProducersWithRejected()
	if len(producers) == 0 {
		return
	}
	ws.validation.labelsTurn++
	l := ws.logs.Of(producers[ws.validation.labelsTurn%len(producers)])
	if l == nil {
		return
	}
	b := ws.backlogs.Of(l)
	var numbers []uint64
	numbers, b.labelsFrom = st.OnlyRejected(l.Key, b.labelsFrom, log.MaxSpans)
	if len(numbers) == 0 {
		return
	}
	for _, p := range ws.node.Sample(slices.Concat(ws.node.Contacts(), ws.node.Table.Private()), 1, nil) {
		ws.heads.RequestHeaders(l, p, 0, spansOf(numbers), false)
	}
}

func spansOf(numbers []uint64) (spans []wire.Span) {
	for _, seq := range numbers {
		spans = append(spans, wire.Span{First: seq, Last: seq})
	}
	return spans
}

// relabels reports whether the node holds a header's body under other labels, and has rejected them all.
func (ws *Wants) relabels(h *block.Header) bool {
	st := ws.node.Store
	same := slices.DeleteFunc(st.Headers(h.Producer, h.Seq), func(held *block.Header) bool { return held.Hash != h.Hash })
	return len(same) > 0 && !slices.ContainsFunc(same, func(held *block.Header) bool { return !st.Rejected(held) })
}

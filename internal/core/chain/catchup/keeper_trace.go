package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// traceConsumers asks for the headers without which consumers ahead of a full store release nothing.
// Each pruning asks anew, so producers and peers are drawn at random, and nothing is retried.
func (kp *Keeper) traceConsumers() {
	all := kp.node.Store.Tracing()
	for _, i := range kp.node.Env.Rand.Perm(len(all))[:min(log.ListBurst, len(all))] {
		l := kp.logs.Find(wire.ProducerOf(all[i]))
		if l == nil {
			continue
		}
		for _, p := range kp.node.Sample(slices.Concat(kp.node.Table.Private(), kp.node.Contacts()), log.Several, nil) {
			kp.Trace(l, p)
		}
	}
}

// Trace asks a peer for the next headers below the consumers' positions. An answer has the order of the spans, so each has one number.
func (kp *Keeper) Trace(l *log.Log, of *peer.Peer) {
	var spans []wire.Span
	numbers := kp.node.Store.Untraced(l.Key)
	numbers = numbers[:min(len(numbers), log.MaxSpans)]
	for _, next := range slices.Backward(numbers) { // the lowest last, since the end of an answer brings the next question
		for below := range min(next, uint64(log.MaxSpans/len(numbers))) {
			spans = append(spans, wire.Span{First: next - below, Last: next - below})
		}
	}
	kp.heads.RequestHeaders(l, of, 0, spans, false)
}

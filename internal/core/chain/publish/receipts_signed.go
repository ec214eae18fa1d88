package publish

import (
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// signedRequest is a request for a receipt under this node's own signature, as a producer asks of trusted nodes.
type signedRequest struct {
	trust.Request
	refTail uint64
}

func (rc *Receipts) onSignedRequest(r trust.Request) {
	var query wire.ReceiptQuery
	if err := wire.Unmarshal(r.Query, &query); err != nil || query.Confirm.Relay {
		rc.node.Env.Count("drop_word_malformed")
		return
	}
	rc.take(r.From, &query.Confirm, &signedRequest{r, query.RefTail})
}

// give sends the receipt that a request has asked for.
func (rc *Receipts) give(a request, h *block.Header, m *wire.Receipt) {
	if a.signed == nil {
		rc.endorse(a.confirm, m)
		rc.node.Answer(a.from, m)
	} else if _, tail := h.LongRef(); tail == a.signed.refTail {
		a.signed.Reply(wire.Marshal(m))
	}
}

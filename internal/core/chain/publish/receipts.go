package publish

import (
	"crypto/ed25519"

	"github.com/larkcast/larkcast/internal/core/chain/catchup"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Receipts answers producers' requests for receipts, and relays them.
//
// Invariants:
//   - A receipt leaves only when the block, and its predecessors from the base that it names, are on disk.
//     So are those that the producer names below a replaced one, and the unconfirmed ones below the base, unless they have expired.
//     Of a rejected predecessor that is already confirmed, the header will do.
//   - A replaced predecessor is left out only if this node, or the relay that asks, has found that it cannot take it.
//   - A version below all that the producer names is left out only once this node has sought it in vain, and the receipt says so.
//   - A relay passes each contact's receipt back once for each request.
type Receipts struct {
	node   *log.Node
	key    ed25519.PrivateKey // the node's own
	logs   *log.Set
	wants  *catchup.Wants
	memory *peers.Memory

	requests log.Slot[requests]
	relayed  []*log.Log // the producers whose Confirms the node has lately passed on
	// volunteering has the producers for which it has offered to fetch passed blocks since again last ran.
	volunteering []*log.Log
	again        *env.Timer
}

// newReceipts returns a Receipts that has been asked for none.
func newReceipts(node *log.Node, key ed25519.PrivateKey, logs *log.Set, memory *peers.Memory, wants *catchup.Wants) *Receipts {
	rc := &Receipts{node: node, key: key, logs: logs, memory: memory, wants: wants}
	node.Trust.Serve(wire.WordReceipt, rc.onSignedRequest)
	rc.again = node.Env.NewTimer(rc.volunteerAgain)
	return rc
}

// requests is those about one producer, oldest first.
type requests struct {
	all     []request
	keepers []*keeper
}

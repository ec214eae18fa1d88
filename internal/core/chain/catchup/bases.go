package catchup

import (
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
)

// Bases decides where each history begins.
//
// Invariants:
//   - Apart from pruning, a base rises only on a header that is signed for this network.
//   - A checkpoint moves no base until a header bears it out.
//   - A key's node and its sentries do not stay above a skipped block for which most peers wait.
type Bases struct {
	node     *log.Node
	logs     *log.Set
	limiter  *log.Limiter
	wants    *Wants
	heads    *peers.Table
	endings  *Endings
	upkeep   *Keeper
	progress Progress

	origins    log.Slot[origin]
	checkpoint checkpoint
}

// NewBases returns a Bases that has decided nothing.
func NewBases(node *log.Node, logs *log.Set, limiter *log.Limiter, heads *peers.Table, endings *Endings, wants *Wants, upkeep *Keeper, progress Progress) *Bases {
	bs := &Bases{node: node, logs: logs, limiter: limiter, heads: heads, endings: endings, wants: wants, upkeep: upkeep, progress: progress}
	return bs
}

// origin is what is known of where one history begins.
type origin struct {
	search   baseSearch
	proposal *Proposal // its position in the checkpoint, while a header may yet bear that out
	waiting  map[*peers.Row]waiting
}

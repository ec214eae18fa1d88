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
	ground
	wants    *Wants
	endings  *Endings
	keeper   *Keeper
	progress Progress

	origins    log.Slot[origin]
	checkpoint checkpoint
}

// newBases returns a Bases that has decided nothing.
func newBases(g ground, endings *Endings, wants *Wants, keeper *Keeper, progress Progress) *Bases {
	bs := &Bases{ground: g, endings: endings, wants: wants, keeper: keeper, progress: progress}
	return bs
}

// origin is what is known of where one history begins.
type origin struct {
	search   baseSearch
	proposal *Proposal // its position in the checkpoint, while a header may yet bear that out
	waiting  map[*peers.Row]waiting
}

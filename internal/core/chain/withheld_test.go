package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestTheOperatorCanGiveUpABlockThatIsClaimedAndNeverSent(t *testing.T) {
	t.Parallel()
	w, n := unservedHole(t)
	w.until(15*time.Second, "the status names the block and a holder", func() bool {
		withheld := n.Status().Withheld
		return len(withheld) == 1 && withheld[0].Seq == 1 && withheld[0].Holder != ident.Key{}
	})
	n.turn(n.ForceReady)
	w.run(time.Second)
	n.wantLost(1)
	w.confirm(n.submit(chain.Request{Seq: 1, Body: w.body(100), Replace: true}))
}

package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/chain/publish"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestEveryReplacementThatIsConfirmedOnEitherSideOfACutIsHandedOver(t *testing.T) {
	t.Parallel()
	w, a, b := sharedKey(t)
	w.network.Confirmations = 1
	for _, n := range w.nodes {
		n.SetNetwork(w.network)
	}
	w.isolate(a.index, len(w.nodes)-1)
	var confirmed []ident.Hash
	for range publish.MaxSigned - 1 {
		for _, n := range []*node{a, b} {
			replacement := n.submit(chain.Request{Producer: a.key, Seq: 1, Body: w.body(100), Replace: true})
			confirmed = append(confirmed, w.confirm(replacement).Hash)
		}
	}
	w.isolate()
	w.wantOnEveryStream(confirmed...)
	if capped := a.Status().Capped; len(capped) > 0 {
		t.Errorf("the status names %v", capped)
	}
}

func TestTheStatusNamesANumberWhoseVersionsAreLeftOutUntilItExpires(t *testing.T) {
	t.Parallel()
	w, further := cappedWorld(t)
	n := w.nodes[5]
	n.restart(nil)
	if capped := n.Status().Capped; len(capped) != 1 || capped[0].Producer != further.Producer || capped[0].Seq != further.Seq {
		t.Errorf("the status names %v", capped)
	}
	if w.run(2 * (window + grace + time.Minute)); len(n.Status().Capped) > 0 {
		t.Error("the status still names it")
	}
}

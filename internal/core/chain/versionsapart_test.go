package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/chain/publish"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/signer"
)

func TestEveryReplacementThatIsConfirmedOnAnySideOfACutIsHandedOver(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ sideOf, replacements []int }{
		{[]int{0, 1, 1, 1, 1, 1, 0}, []int{13, 15}},
		{[]int{0, 1, 2, 0, 1, 2}, []int{15, 15, 15}},
		{[]int{0, 1, 2, 3, 0, 1, 2, 3}, []int{11, 11, 11, 11}},
	} {
		w := idleWorld(t, len(c.sideOf), 1)
		w.network.Confirmations = 1
		a := w.nodes[0]
		for _, n := range w.nodes {
			n.signers = []signer.Signer{signer.Of(a.private)}
			n.start()
		}
		w.ready(w.nodes...)
		w.spread(a.publish(100))
		w.run(time.Second)
		w.parted = func(a, b int) bool { return c.sideOf[a] != c.sideOf[b] }
		w.run(2 * oneWay)
		var confirmed []ident.Hash
		for side, want := range c.replacements {
			for i := range publish.MaxSigned {
				p := w.nodes[side].submit(chain.Request{Producer: a.key, Seq: 1, Body: w.body(100), Replace: true})
				if i >= want && p.Err != nil {
					break
				}
				confirmed = append(confirmed, w.confirm(p).Hash)
			}
		}
		w.isolate()
		w.wantOnEveryStream(confirmed...)
		if capped := a.Status().Capped; len(capped) > 0 {
			t.Errorf("the status names %v", capped)
		}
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

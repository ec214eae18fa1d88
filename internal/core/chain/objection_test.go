package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

func TestAProducerLearnsWhichBlockItsPeersDoNotTakeAndCanReplaceItAfterARestart(t *testing.T) {
	deferBad := func(h *block.Header) judge.Verdict {
		if rejectBad(h) == judge.Reject {
			return judge.NotYet
		}
		return judge.Accept
	}
	for name, c := range map[string]struct {
		judge  func(*block.Header) judge.Verdict
		sentry bool
	}{"rejected": {judge: rejectBad}, "deferred": {judge: deferBad}, "behind a sentry that takes it": {rejectBad, true}} {
		t.Run(name, func(t *testing.T) {
			w, n := judgedWorld(t, 6)
			for _, other := range w.nodes[1:] {
				other.Validate = c.judge
			}
			if c.sentry {
				n.sentry, n.nat, w.nodes[1].Validate = w.nodes[1], true, nil
			}
			bad := n.publishBad().Header
			if name == "deferred" { // a rejected block would be passed
				n.answer(w.body(100), 3)
			}
			n.restart(nil)
			w.until(time.Minute, "its status names the block", func() bool {
				objected := n.Status().Objected
				return len(objected) == 1 && objected[0].SameBlock(bad) && n.Ready()
			})
			w.confirm(n.replace(2))
			n.publish(100)
			if objected := n.Status().Objected; len(objected) > 0 {
				t.Errorf("it still names block %d", objected[0].Seq)
			}
		})
	}
}

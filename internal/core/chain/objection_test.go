package chain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

func TestAProducerLearnsWhichBlockItsPeersDoNotTakeAndCanReplaceItAfterARestart(t *testing.T) {
	t.Parallel()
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

func TestAProducerLearnsOfARejectionThoughPlainRelaysConfirmTheBlock(t *testing.T) {
	t.Parallel()
	const validator = 19
	for name, hide := range map[string]func(w *world){
		"by a contact":                   func(*world) {},
		"by a validator behind a sentry": func(w *world) { w.nodes[validator].sentry, w.nodes[0].strangers = w.nodes[1], 14 },
		"from behind its own sentry":     func(w *world) { w.nodes[0].sentry, w.nodes[validator].sentry = w.nodes[1], w.nodes[1] },
	} {
		for _, replaces := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", and replaces it ", replaces), func(t *testing.T) {
				w := idleWorld(t, validator+1, 1)
				producer := w.nodes[0]
				w.seed = w.nodes[1]
				hide(w)
				w.parted = func(a, b int) bool { return a != 1 && b != 1 && (w.nodes[a].sentry != nil || w.nodes[b].sentry != nil) }
				for _, n := range w.nodes {
					n.nat = n.sentry != nil
					n.start()
				}
				w.ready(w.nodes...)
				w.nodes[validator].Validate = rejectBad
				bad := w.confirm(producer.publishBad())
				w.until(time.Minute, "its status names the block", func() bool {
					objected := producer.Status().Objected
					return len(objected) == 1 && objected[0].SameBlock(bad)
				})
				if replaces {
					w.wantOnEveryStream(w.confirmBeside(producer.replace(bad.Seq), bad).Hash)
				}
				w.wantOnEveryStream(producer.publish(100).Hash)
				w.until(2*time.Minute, "the note ends", func() bool { return len(producer.Status().Objected) == 0 })
			})
		}
	}
}

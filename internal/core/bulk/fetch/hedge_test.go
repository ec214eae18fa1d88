package fetch_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestTheLastShredsDoNotWaitForEachDeadHolderInTurn(t *testing.T) {
	r, b := newRig(t, 17), newSample(0, 1, 2000)
	n, holders := r.nodes[0], r.nodes[1:]
	dead := map[*node]bool{} // the first 14 that are asked
	for _, h := range holders {
		h.hold(b, 0)
		h.alter = func(m wire.Message) wire.Message {
			if m.Type() != wire.TypeOffer && len(dead) < 14 {
				dead[h] = true
			}
			if dead[h] {
				return nil
			}
			return m
		}
	}
	n.want(b, 0, holders...)
	n.await(time.Second, 1)
}

package votes

import (
	"math"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

type measuredLink struct {
	uplink.Sender
	mbit    float64
	limited bool
}

func (l measuredLink) Rates() (up, down float64)     { return l.mbit * wire.Mbit, l.mbit * wire.Mbit }
func (l measuredLink) Congestion() uplink.Congestion { return uplink.Congestion{Limited: l.limited} }

func TestBlocksAreHeldToTheVotesRateUntilTheLinkHasFoundAFarHigherLimit(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		link   measuredLink
		missed time.Duration // ago
		free   bool
	}{
		{measuredLink{mbit: 18, limited: true}, 2 * missMemory, true},
		{measuredLink{mbit: 18, limited: true}, missMemory / 2, false},
		{measuredLink{mbit: 18}, 2 * missMemory, false},
		{measuredLink{mbit: 18}, Window, true},
		{measuredLink{mbit: 2, limited: true}, 2 * missMemory, false},
	} {
		e := env.New([32]byte{}, time.Minute, epoch, nil, nil)
		o := &outbox{env: e, out: &sender{env: e, uplink: c.link}, credit: &credit{env: e}}
		o.goodput = &goodput{env: e, credit: o.credit, mean: wire.Mbit, congestedUntil: env.Never, shownAt: e.Now() - c.missed}
		if left := (&Votes{relay: &relay{outbox: o}}).UplinkLeft(); math.IsInf(left, 1) != c.free {
			t.Errorf("%+v leaves %v bytes a second", c, left)
		}
	}
}

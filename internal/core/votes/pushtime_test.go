package votes

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The voter has each vote at once, and stands for a starved relay too, whose push comes 1.5 s later.
func TestStorm_ANodeThatLagsFetchesNothingThatASlowPushWillBring(t *testing.T) {
	t.Parallel()
	const step, perStep, held = 20 * time.Millisecond, 60, 1500 * time.Millisecond
	w, n, voter := laggard(t)
	w.run(2 * Window)
	n.voterSet.limit, voter.voterSet.limit = 4*stormRate, 4*stormRate
	storm := func(d time.Duration, pushed bool) (cast []string) {
		for range d / step {
			var votes []*wire.Vote
			for range perStep {
				cast = append(cast, w.ballot(16))
				votes = append(votes, voter.sign(cast[len(cast)-1], voter.wall()))
			}
			if voter.hear(n, batch(votes...)); pushed {
				w.clock.After(n.turnAfter(held), func() { n.hear(voter, batch(votes...)) })
			}
			w.run(step)
		}
		return cast
	}
	storm(Window, true)
	before := voter.counted("votes_served")
	cast := storm(Window, true)
	if served := voter.counted("votes_served") - before; served > len(cast)/100 {
		t.Errorf("%d of %d votes were fetched", served, len(cast))
	}
	missed := storm(step, false)
	storm(Window, true)
	w.expect(w.nodes, append(cast, missed...), 1)
}

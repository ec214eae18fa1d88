package sim

import (
	"fmt"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
)

// One node's downlink falls below the chain's rate, and its peers' answers wait behind block data.
func TestANodeBehindADeepQueueIsUnreadyInTime(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ mbit, queueMs int }{{1, 5000}, {1, 3000}, {2, 4000}, {2, 3000}} {
		p := small("nodes=8", "votes.rate=0", "blocks.interval=3s", "blocks.size=1500000", "blocks.producers=1", `blocks.producer_link="vps"`, "duration=24s", "drain=1s",
			fmt.Sprintf(`link=[{name="vps",share=1.0,up_mbit=250,down_mbit=250,queue_ms=%d}]`, c.queueMs),
			fmt.Sprintf(`event=[{at="4s",do="degrade",share=0.125,down_mbit=%d}]`, c.mbit))
		_, verdict := simulate(t, p, Options{})
		for _, v := range verdict.Violations {
			if v.Rule == check.ReadyBehind {
				t.Errorf("%+v: %s", c, v.Detail)
			}
		}
	}
}

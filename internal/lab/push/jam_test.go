package push

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
)

// jam has producers with fast uplinks offer three times what a downlink carries. They must get half of that through,
// and what is accepted from some time on must arrive in time.
func jam(t *testing.T, producers, size int, downMbit float64, from, duration time.Duration, seed int) {
	t.Helper()
	each := time.Duration(float64(size) * 8 / downMbit * float64(time.Microsecond))
	l := newLoad(t, "overload", fmt.Sprint("seed=", seed), fmt.Sprint("blocks.producers=", producers), "blocks.skew=0", fmt.Sprint("blocks.size=", size),
		fmt.Sprint("blocks.interval=", (each/3).Round(time.Millisecond)), fmt.Sprint("duration=", duration), "drain=17s")
	l.Plan.Classes[0].UpMbit, l.Plan.Classes[0].DownMbit = 1000, downMbit
	for i := range l.Plan.Nodes {
		l.Plan.Nodes[i].UpMbit, l.Plan.Nodes[i].DownMbit = 0, 0
	}
	l.run(t)
	var carried, worst time.Duration
	for _, c := range l.calls {
		if c.header == nil {
			continue
		}
		if carried += each; c.answered < from {
			continue
		}
		for _, saved := range c.saved {
			if saved == 0 {
				saved = l.Plan.End
			}
			worst = max(worst, saved-c.answered)
		}
	}
	if t.Logf("the accepted blocks need the links for %v, and took up to %v", carried, worst); carried < duration/2 {
		t.Error("too few were accepted")
	} else if worst > 10*time.Second {
		t.Fatal("an accepted block was late")
	}
}

// The next test has the first seconds.
func TestJam_ALastingOneMakesNoBlockLate(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	jam(t, 8, 4_000_000, 50, 10*time.Second, 25*time.Second, 1)
}

// Until the queue shows, each producer presumes that the network carries 20 Mbit/s of its own blocks.
func TestJam_ASuddenOneMakesNoBlockLate(t *testing.T) {
	knownbug.Expect(t, "was late")
	for seed := 1; seed <= 6 && !t.Failed(); seed++ {
		jam(t, 8, 1_600_000, 10, 0, 8*time.Second, seed)
	}
}

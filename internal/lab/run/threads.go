package run

import (
	"context"
	"runtime"
	"time"

	"github.com/larkcast/larkcast/internal/lab/clock"
)

const (
	probeEvery = 100 * time.Millisecond
	// starvedDelay is the scheduling delay at which the lab takes more threads.
	starvedDelay = 20 * time.Millisecond
	// calmProbes is how many probes in a row must be on time before it gives some back.
	calmProbes = 50
)

// threads decides how many threads the lab's own process runs on.
//
// Its clients wake often for little work, and each idle thread would spin at the nodes' expense, so it starts with few.
// But a busy machine is shared out by thread, and the lab does the work of every node's application. When its
// goroutines have to wait it takes more, up to the one for each node that separate applications would have.
type threads struct {
	count, least, most int
	calm               int // probes on time since the last change
}

func newThreads(processors, nodes int) *threads {
	least := max(1, processors/4)
	return &threads{count: least, least: least, most: max(least, nodes)}
}

// keepUp follows the scheduling delay until ctx ends.
func (t *threads) keepUp(ctx context.Context) {
	for began := time.Now(); clock.Sleep(ctx, probeEvery); began = time.Now() {
		runtime.Gosched() // a timer jumps the queue in which the readers wait
		t.adapt(time.Since(began) - probeEvery)
		runtime.GOMAXPROCS(t.count)
	}
}

func (t *threads) adapt(delay time.Duration) {
	t.calm++
	switch {
	case delay > starvedDelay:
		t.count, t.calm = min(2*t.count, t.most), 0
	case t.calm == calmProbes:
		t.count, t.calm = max(t.count/2, t.least), 0
	}
}

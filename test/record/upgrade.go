package main

import (
	"context"
	"syscall"
	"time"
)

// upgrade moves one node after another to the new command, and then unpins the header's version, amid the faults.
// With an odd seed two relays stay behind, and so does the pin.
func (w *world) upgrade(ctx context.Context, gap time.Duration) {
	whole := w.rec.Seed%2 == 0
	for _, i := range w.rng.Perm(nodeCount) {
		if n := w.nodes[i]; n.old.Load() && (whole || i != 2 && i != 4) {
			pause(ctx, gap)
			n.busy.Lock()
			n.restart(syscall.SIGTERM, func() { n.old.Store(false) })
			n.busy.Unlock()
		}
	}
	if whole {
		w.writeNetwork(false)
	}
}

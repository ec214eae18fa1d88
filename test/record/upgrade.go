package main

import (
	"context"
	"slices"
	"syscall"
	"time"
)

// reloadWithin is a second more than a node may take to read its changed network file.
const reloadWithin = 5 * time.Second

// adopts reports whether the run goes on, after an upgrade, to what the earlier release lacks.
func adopts() bool { return *oldFlag != "" && (*trustedFlag || *firewallsFlag || *wideFlag) }

// upgrade moves one node after another to the new command. If the run adopts, it then changes the network file, amid the faults.
// If not, two relays stay behind with an odd seed.
func (w *world) upgrade(ctx context.Context, gap time.Duration) {
	for _, i := range w.rng.Perm(nodeCount) {
		if n := w.nodes[i]; n.old.Load() && (adopts() || w.rec.Seed%2 == 0 || i != 2 && i != 4) {
			pause(ctx, gap)
			n.busy.Lock()
			n.restart(syscall.SIGTERM, func() { n.old.Store(false) })
			n.busy.Unlock()
		}
	}
	if adopts() && !w.current.Load() {
		w.writeNetwork(true)
	}
}

// adopt lets the clients rely on the changed network file, and raises the firewalls. No other fault is in force.
func (w *world) adopt() {
	time.Sleep(reloadWithin)
	w.edit(func(r *record) { r.Current = w.now() })
	w.current.Store(true)
	if *firewallsFlag {
		onUDP := func(i int) bool { return w.nodes[i].status().Transport != "tcp" }
		w.inflict(noUDP, withoutUDP, w.raiseFirewalls, func() {
			w.await(func() bool { return !slices.ContainsFunc(withoutUDP, onUDP) })
		}, func() {})
	}
}

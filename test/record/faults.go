package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// inflict records a fault that begin brings about and end ends.
func (w *world) inflict(kind faultKind, nodes []int, begin, during, end func()) {
	f := &fault{Kind: kind, Nodes: nodes, From: w.now(), Sure: forever, Lifted: forever, To: forever}
	w.edit(func(r *record) { r.Faults = append(r.Faults, f) })
	begin()
	w.edit(func(*record) { f.Sure = w.now() })
	during()
	w.edit(func(*record) { f.Lifted = w.now() })
	end()
	w.edit(func(*record) { f.To = w.now() })
}

// shake lets faults come and go for a time, and returns when the last has ended.
func (w *world) shake(span time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), span)
	defer cancel()
	w.shaking.Store(true)
	defer w.shaking.Store(false)
	var wg sync.WaitGroup
	for range 1 + w.rng.IntN(4) {
		rng := w.fork()
		wg.Go(func() {
			for pause(ctx, upTo(rng, 3*time.Second)) {
				w.nodes[drawNode(rng)].hit(ctx, rng)
			}
		})
	}
	rng := w.fork()
	wg.Go(func() {
		for pause(ctx, upTo(rng, 10*time.Second)) {
			side := drawSide(rng)
			w.drop(cut, side, across(side), func() { pause(ctx, upTo(rng, 14*time.Second)) })
		}
	})
	if blackout := upTo(w.rng, 4*span); blackout < span {
		for _, n := range w.nodes {
			outage := upTo(w.rng, 3*time.Second)
			wg.Go(func() {
				time.Sleep(blackout)
				n.busy.Lock()
				defer n.busy.Unlock()
				n.restart(syscall.SIGKILL, func() { time.Sleep(outage) })
			})
		}
	}
	w.upgrade(ctx, span/nodeCount)
	wg.Wait()
}

// drawNode favours the nodes that publish.
func drawNode(rng *rand.Rand) int {
	return pick(rng, rng.IntN(nodeCount), pick(rng, pick(rng, publishers[:]...)...))
}

// drawSide returns a node alone, or with too few others for a confirmation, or with enough.
func drawSide(rng *rand.Rand) []int {
	side := rng.Perm(nodeCount)[:rng.IntN(6)]
	side = append(side, drawNode(rng))
	slices.Sort(side)
	return slices.Compact(side)
}

// restart is for the fault that holds the node.
func (n *node) restart(s syscall.Signal, meanwhile func()) {
	n.w.inflict(down, []int{n.index}, func() { n.stop(s) }, meanwhile, n.start)
}

// hit pauses the node, impairs its link, or crashes it, perhaps with blocks that its link has not let out.
func (n *node) hit(ctx context.Context, rng *rand.Rand) {
	n.busy.Lock()
	defer n.busy.Unlock()
	linger := func() { pause(ctx, upTo(rng, 9*time.Second)) }
	kinds := 5
	if *firewallsFlag {
		kinds = 7
	}
	switch rng.IntN(kinds) {
	case 5, 6:
		n.w.drop(noUDP, []int{n.index}, datagramsOf([]int{n.index}), func() { pause(ctx, upTo(rng, 25*time.Second)) })
	case 0:
		n.w.inflict(paused, []int{n.index}, func() { n.signal(syscall.SIGSTOP) }, linger, func() { n.signal(syscall.SIGCONT) })
	case 1:
		n.w.drop(impaired, []int{n.index}, []string{fmt.Sprintf(pick(rng, impairments...), address(n.index))}, func() {
			if linger(); rng.IntN(4) > 0 {
				n.crash(ctx, rng)
			}
		})
	default:
		n.crash(ctx, rng)
	}
}

// crash restarts the node on its own disk, an old one or an empty one.
func (n *node) crash(ctx context.Context, rng *rand.Rand) {
	n.restart(pick(rng, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM), func() {
		_, noBackup := os.Stat(n.dir + ".old")
		switch choice := rng.IntN(4); {
		case choice == 0 && n.w.spareDisk(n.index):
			n.wipe()
		case choice <= 2 && noBackup == nil && n.w.spareDisk(n.index):
			n.rollBack()
		default:
			n.backUp()
		}
		pause(ctx, upTo(rng, pick(rng, time.Millisecond, 4*time.Second)))
	})
}

// spareDisk records the loss of a disk, unless that might take the last promised copy of a confirmed block.
// So no missing block has an excuse.
func (w *world) spareDisk(node int) (spare bool) {
	if slices.Contains(keepers, node) {
		return false
	}
	w.edit(func(r *record) {
		safe := map[block]bool{}
		for _, a := range r.Reads {
			for _, e := range a.Events {
				if e.delivers() && slices.Contains(keepers, e.Node) {
					safe[e.block] = true
				}
			}
		}
		for _, c := range r.confirmations() {
			losses := 0
			for _, f := range r.Faults {
				if f.Kind == diskLost && f.To > c.began() {
					losses++
				}
			}
			if !safe[c.Named] && losses >= confirmations {
				return
			}
		}
		at := w.now()
		r.Faults, spare = append(r.Faults, &fault{diskLost, []int{node}, at, at, at, at}), true
	})
	return spare
}

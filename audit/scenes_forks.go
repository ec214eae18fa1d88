package main

import (
	"fmt"
	"slices"
)

// branch publishes blocks on top of one, with bytes that no other branch has.
func (n *node) branch(from blockID, length, salt int) (ids []blockID) {
	for range length {
		a := attempt{blockID: blockID{Seq: from.Seq + 1}, Prev: from.Hash}
		from = n.confirm(a, n.c.noise(2000, -10-salt, a.Seq))
		ids = append(ids, from)
	}
	return ids
}

// deepConflicts hides one rival on three nodes until it lies 70 blocks and 20 later conflicts below the head.
func (c *cluster) deepConflicts() {
	p, drawn := c.nodes[forker], c.relays(2*beta)
	hiders, others := drawn[:beta], drawn[beta:]
	snapshot := func(at blockID, holders []int) {
		c.each(func(n *node) { c.residents[n.index].await(at) }, holders...)
		p.kill()
		p.backUp()
		p.start()
		p.awaitReady()
	}
	// fork grows one branch on the side, and another outside it from the producer's old disk. The side stays cut off.
	fork := func(base blockID, side []int, inside, outside int) (rivals []blockID, tip blockID, heal func()) {
		snapshot(base, side)
		healed := c.cut(bothWays, append([]int{forker}, side...)...)
		rivals = p.branch(base, inside, 0)
		p.kill()
		p.restore()
		heal = c.cut(bothWays, side...)
		healed()
		p.start()
		trunk := p.branch(base, outside, 1)
		return slices.Concat(rivals, trunk[:inside]), trunk[outside-1], heal
	}
	low, tip, reveal := fork(p.emit(1000), hiders, 1, 10)
	high, tip, heal := fork(tip, others, 20, 21)
	heal()
	holdAll := func(ids []blockID, only ...int) {
		c.each(func(n *node) {
			c.eventually(3, fmt.Sprintf("the rivals that %v lacks, of %d", n, len(ids)), func() any {
				return slices.DeleteFunc(slices.Clone(ids), func(id blockID) bool { return n.holds(id) == "yes" })
			}, []blockID{})
		}, only...)
	}
	holdAll(high, append(others, seeds...)...)
	p.branch(tip, 40, 1)
	pause(c.ctx, int(reach.Milliseconds())) // No block of the producer is live any more.
	reveal()
	all := slices.Concat(low, high)
	holdAll(all)

	joiner := c.nodes[others[0]]
	joiner.kill()
	joiner.renew()
	joiner.start()
	holdAll(all, joiner.index)
	c.replay(joiner, "that joined after the forks", origin)
	pause(c.ctx, 3000) // for the rovers to come by
}

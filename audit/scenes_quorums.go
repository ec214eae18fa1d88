package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// staysUnready watches a producer that has no quorum for longer than any timer of a start.
func (n *node) staysUnready(when string) {
	const want = "503 not_ready, not_ready 0, 503 not_ready"
	got := want
	for end := n.c.now() + noticed; got == want && n.c.now() < end; pause(n.c.ctx, 200) {
		got = fmt.Sprint(n.get("/readyz"), ", ", n.say("too soon", "wait=100ms"), ", ", n.get("/v1/blocks/"+n.key+"/99"))
	}
	n.c.expect(2, "readiness, a publish and a read "+when, got, want)
}

// keptPeers has a producer of five nodes lose its store and keep its `peers` file. It reaches only the wiped bootstrap node.
func (c *cluster) keptPeers() {
	p, seed := c.nodes[1], c.nodes[0]
	for _, confirmations := range []int{2, 3} {
		members, when := c.draw(5), fmt.Sprint("with a kept peers file and confirmations = ", confirmations)
		c.writeNetwork(c.smallNetwork(confirmations, p.index))
		c.raise(members...)
		c.everywhere(p.spread("with all up", 1, 1000), members...)
		c.eventually(0, "the peers file lists the other nodes", func() any { return len(p.remembered()) }, 4)
		c.each((*node).kill, 0, 1)
		heal := c.cut(bothWays, 0, 1)
		seed.wipe()
		p.loseStore()
		seed.start()
		p.start()
		p.staysUnready(when)
		heal()
		c.expect(1, "the number picked "+when, p.sayOnceReady("next", ""), 2)
		c.each((*node).kill, members...)
	}
}

// silentFounder wipes a network's only bootstrap node, which is its producer, and cuts it off. Silence is no quorum.
func (c *cluster) silentFounder() {
	p := c.nodes[0]
	for size := 2; size <= 5; size++ {
		members, when := c.draw(size), fmt.Sprintf("at the wiped bootstrap node of %d", size)
		c.raise(members...)
		p.spread("with all up", 1, 1000)
		p.kill()
		p.wipe()
		heal := c.cut([]direction{bothWays, inbound, outbound}[size%3], 0)
		p.start()
		p.staysUnready(when)
		heal()
		c.expect(1, "the number picked "+when, p.sayOnceReady("next", ""), 2)
		c.each((*node).kill, members...)
	}
}

// sentries has a validator behind two sentries of a network of six, and takes disks from it and from them.
func (c *cluster) sentries() {
	members, v := c.draw(7), c.nodes[0]
	guards, others := members[1:3], members[3:]
	c.writeNetwork(c.networkOf("small", beta, []int{0}, []int{0}, others[:1]))
	start := func(n *node) {
		switch {
		case n == v:
			n.start("--sentries", c.nodes[1].endpoint(), "--sentries", c.nodes[2].endpoint())
		case slices.Contains(guards, n.index):
			n.start("--private-peers", v.key)
		default:
			n.start()
		}
	}
	seq := 0
	next := func(when string) {
		seq++
		c.expect(1, "the validator's number "+when, v.sayOnceReady(when, ""), seq)
		holders := slices.DeleteFunc(slices.Clone(members[1:]), func(i int) bool {
			return c.nodes[i].holds(blockID{0, uint64(seq), digest([]byte(when))}) != "yes"
		})
		c.expect(1, fmt.Sprintf("enough nodes hold its block %s (%v)", when, holders), len(holders) >= beta, true)
	}
	empty := func(nodes ...int) {
		c.each((*node).kill, nodes...)
		c.each((*node).wipe, nodes...)
	}
	c.each(start, members...)
	next("in a new network")
	c.each((*node).awaitReady, members...)
	c.expect(5, "the validator's vote is heard", c.nodes[6].hears(v), true)

	heal := c.cut(bothWays, 0, 1, 2)
	seq++
	c.expect(1, "a publish that only two sentries can save", v.say("apart", "wait=2s"), fmt.Sprint("pending ", seq))
	heal()
	next("after a partition")

	empty(0)
	start(v)
	next("after it lost its disk")

	// The second sentry is away for a block, and is the only one that the emptied validator then finds.
	c.nodes[2].kill()
	next("with one sentry")
	c.nodes[1].kill()
	empty(0)
	start(v)
	v.staysUnready("at a validator whose sentries are down")
	start(c.nodes[2])
	next("behind a sentry that had missed a block")
	start(c.nodes[1])

	empty(0, 1, 2)
	heal = c.cut(bothWays, 0, 1, 2)
	c.each(start, 0, 1, 2)
	v.staysUnready("at an emptied validator whose emptied sentries reach nobody")
	heal()
	next("once its sentries are in touch again")

	c.each(func(n *node) { n.stop(endings[n.index%2]) }, members...)
	c.each(start, members...)
	next("after a restart of every node")
	c.each(func(n *node) {
		got := n.get("/v1/peers")
		c.expect(0, n.String()+" knows the validator", got.status != http.StatusOK || strings.Contains(string(got.body), v.endpoint()), false)
	}, others...)
	c.each((*node).kill, members...)
}

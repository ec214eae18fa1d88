package main

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
)

// rottenLast damages the last block of a producer that was killed at its confirmation, so that it looks like a torn write.
// Made ready with nobody in reach, it must not sign that number again.
func (c *cluster) rottenLast() {
	members, p := c.draw(3), c.nodes[0]
	c.raise(members...)
	for seq := 1; seq <= 5; seq += 2 {
		id := p.spread("before the damage", seq, 50_000)
		p.kill()
		p.rot(seq, 50_000)
		heal := c.cut(bothWays, 0)
		p.start()
		p.command(nil, "force-ready")
		got := p.post("/v1/blocks?wait=200ms", c.noise(88, -7, uint64(seq+1)))
		c.expect(1, fmt.Sprintf("a publish after block %d rotted is refused or takes the next number (%s)", seq, got.outcome()),
			got.Code == "lost_block" || got.Code == "not_ready" || got.Code == "pending" && got.Seq == uint64(seq+1), true)
		heal()
		c.everywhere(id, 0)
		p.spread("after the damage", seq+1, 88)
	}
	c.each((*node).kill, members...)
}

// lostUnread has a producer lose its disk while one block has rotted on all other nodes, which do not know that yet.
func (c *cluster) lostUnread() {
	p := c.nodes[0]
	for _, t := range []struct{ size, lost int }{{2, 1}, {3, 3}, {4, 2}, {5, 3}} {
		members, when := c.draw(t.size), fmt.Sprintf("after block %d of 3 was lost on %d nodes", t.lost, t.size)
		c.raise(members...)
		for seq := 1; seq <= 3; seq++ {
			c.everywhere(p.spread("before the loss", seq, 50_000), members...)
		}
		c.each(func(n *node) {
			n.stop(syscall.SIGTERM)
			n.rot(t.lost, 50_000)
		}, members...)
		p.wipe()
		c.each(func(n *node) { n.start() }, members...)
		c.eventually(1, "a publish "+when, func() any {
			_, got := p.offer(4, 1000, "500ms")
			c.expect(1, "a block is confirmed without its predecessor "+when, got.status == http.StatusOK, false)
			return fmt.Sprint(got, got.Lost, strings.Contains(string(got.body), "replace"))
		}, fmt.Sprint("409 lost_block ", t.lost, " true"))
		c.expect(1, "the replacement "+when, p.say("again", fmt.Sprint("wait=10s&replace=true&seq=", t.lost)), t.lost)
		c.everywhere(p.spread(when, 4, 1000), members...)
		c.each((*node).kill, members...)
	}
}

// falseCheckpoints gives a follower, and then the producer, a checkpoint at block 20 of an earlier network with the same keys.
func (c *cluster) falseCheckpoints() {
	p, follower := c.nodes[0], c.nodes[4]
	for _, t := range []struct {
		name   string
		blocks int
	}{{"other", 3}, {"small", 3}, {"other", 25}} {
		members, when := c.draw(5), fmt.Sprintf("with a false checkpoint (%+v)", t)
		c.raise(members...)
		for seq := 1; seq <= 20; seq++ {
			p.spread("on the earlier network", seq, 100)
		}
		mark := p.get("/v1/checkpoint").Cursor
		c.each((*node).kill, members...)
		c.each((*node).wipe, members...)
		c.writeNetwork(c.networkOf(t.name, 2, []int{0}, nil, []int{1}))
		c.raise(members[:4]...)
		follower.start("--checkpoint", mark)
		var ids []blockID
		for seq := 1; seq <= t.blocks; seq++ {
			ids = append(ids, p.spread("on the new network", seq, 200))
		}
		c.until(c.now() + noticed)
		follower.awaitReady()
		follower.holdsAll(when, ids)
		c.expect(0, "the follower says so "+when, follower.hasNote("checkpoint_unproven"), true)

		next := t.blocks + 1
		p.kill()
		p.start("--checkpoint", mark)
		got := "not_ready 0"
		for end := c.now() + noticed + voteWindow; got == "not_ready 0" && c.now() < end; pause(c.ctx, 100) {
			got = p.say("next", "")
		}
		c.expect(1, fmt.Sprintf("the producer refuses or signs %d %s (%s)", next, when, got), got == "not_ready 0" || got == fmt.Sprint(next), true)
		if got != "not_ready 0" {
			next++
		}
		p.crash()
		c.expect(1, "its number after a run "+when, p.sayOnceReady("again", "wait=10s"), next)
		c.everywhere(blockID{0, uint64(next), digest([]byte("again"))}, members...)
		c.each((*node).kill, members...)
	}
}

// removedProducer has a block confirmed on the small side of a partition, while the large side removes its producer.
// A former producer's block must reach all. If the key is only deleted from the file, nodes must at least name the block.
func (c *cluster) removedProducer() {
	p := c.nodes[0]
	for _, t := range []struct {
		size, confirmations int
		how                 string
	}{{5, 1, "members"}, {5, 1, "members, and all restart"}, {9, 3, "members"}, {5, 1, "file"}} {
		members, when := c.draw(t.size), fmt.Sprintf("after its producer was removed (%+v)", t)
		few, most, heir := members[:t.confirmations+1], members[t.confirmations+1:], c.nodes[t.size-1]
		c.writeNetwork(c.networkOf("small", t.confirmations, []int{0, heir.index}, nil, most[:1]))
		c.raise(members...)
		c.acquaint(members...)
		c.everywhere(p.spread("with all up", 1, 1000), members...)
		heal := c.cut(bothWays, few...)
		id := p.spread("behind a partition", 2, 1000, few...)
		if t.how == "file" {
			c.writeNetwork(c.networkOf("small", t.confirmations, []int{heir.index}, nil, most[:1]), most...)
		} else {
			lists := memberLists{Producers: c.keys([]int{heir.index}), Voters: []string{}}
			c.each(func(n *node) { n.setMembers(lists) }, members...)
		}
		pause(c.ctx, 5000)
		if strings.Contains(t.how, "restart") {
			c.each((*node).crash, members...)
		}
		heal()
		c.until(c.now() + noticed)
		c.each(func(n *node) {
			got := n.fetch(id)
			told := t.how == "file" && got.status != http.StatusNotFound && (n.hasNote("block_excluded") || n.hasNote("producer_unlisted"))
			c.expect(2, fmt.Sprintf("%v holds a confirmed block, or names it, %s: %v, notes %v", n, when, got, n.status().Notes), n.holds(id) == "yes" || told, true)
		}, most...)
		c.expect(1, "another producer's block "+when, heir.sayOnceReady("on", "wait=10s"), 1)
		c.each((*node).kill, members...)
	}
}

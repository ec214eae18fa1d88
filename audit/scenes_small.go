package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"syscall"
)

// draw returns the nodes from 0 up, with new keys, and a network file in which 0 produces, votes and is the bootstrap node.
func (c *cluster) draw(size int) (members []int) {
	for i := range size {
		members = append(members, i)
	}
	c.each((*node).renew, members...)
	for _, i := range members {
		c.nodes[i].signer = nil
		c.byKey[c.nodes[i].key] = i
	}
	c.writeNetwork(c.smallNetwork(min(beta, size-1), 0))
	return members
}

// smallNetwork is the text of a network file whose voter and bootstrap node is node 0.
func (c *cluster) smallNetwork(confirmations int, producers ...int) string {
	text := fmt.Sprintf("name = \"small\"\nproducers = %s\nvoters = [%q]\nbootstrap = [%q]\n",
		encode(c.keys(producers)), c.nodes[0].key, c.nodes[0].endpoint())
	if confirmations != beta { // the default
		text += fmt.Sprintln("confirmations =", confirmations)
	}
	return text
}

// raise starts nodes, and waits until they are ready.
func (c *cluster) raise(members ...int) {
	c.each(func(n *node) { n.start() }, members...)
	c.each((*node).awaitReady, members...)
}

// acquaint waits until the nodes all have sessions with each other. They can be ready before that.
func (c *cluster) acquaint(members ...int) {
	c.each(func(n *node) {
		c.eventually(2, n.String()+" meets all other nodes", func() any { return n.status().Peers.Connected }, len(members)-1)
	}, members...)
}

// offer publishes a block that stays out of the record. Its bytes depend only on its number.
func (n *node) offer(seq, size int, wait string) (blockID, answer) {
	body := n.c.noise(size, -7, uint64(seq))
	return blockID{n.index, uint64(seq), digest(body)}, n.post(fmt.Sprintf("/v1/blocks?seq=%d&wait=%s", seq, wait), body)
}

// spread repeats an offer until it is confirmed. Each of the replicas must then hold the block.
func (n *node) spread(when string, seq, size int, replicas ...int) (id blockID) {
	n.c.eventually(1, fmt.Sprintf("block %d is confirmed %s", seq, when), func() (got any) {
		id, got = n.offer(seq, size, "2s")
		return got
	}, "200")
	for _, i := range replicas {
		n.c.expect(1, fmt.Sprintf("node %d holds block %d at its confirmation %s", i, seq, when), n.c.nodes[i].holds(id), "yes")
	}
	return id
}

// withhold repeats an offer that must not be confirmed.
func (n *node) withhold(when string, seq, ms int) {
	var got answer
	for end := n.c.now() + moment(ms)*1e6; got.status != http.StatusOK && n.c.now() < end; pause(n.c.ctx, 20) {
		_, got = n.offer(seq, 1000, "500ms")
	}
	n.c.expect(1, fmt.Sprintf("block %d is pending or refused %s (%v)", seq, when, got), got.Code == "pending" || got.Code == "not_ready", true)
}

// everywhere waits until the nodes hold a block.
func (c *cluster) everywhere(id blockID, members ...int) {
	c.each(func(n *node) {
		c.eventually(2, fmt.Sprintf("%v gets %v", n, id), func() any { return n.holds(id) }, "yes")
	}, members...)
}

// allDisksLost empties every node of a network, which must then start again by itself.
func (c *cluster) allDisksLost() {
	p := c.nodes[0]
	for size := 1; size <= beta+1; size++ {
		members, when := c.draw(size), fmt.Sprintf("on %d nodes that lost their disks", size)
		c.raise(members...)
		p.spread("in a new network", 1, 500, members...)
		c.each((*node).kill, members...)
		c.each((*node).wipe, members...)
		c.raise(members...)
		p.spread(when, 1, 1000, members...)
		c.each((*node).kill, members...)
		c.raise(members...)
		p.spread(when+" and then crashed", 2, 1000, members...)
		c.each((*node).kill, members...)
	}
}

// mostDisksLost empties three nodes of five, the only producer and bootstrap node among them, out of the others' reach.
// They confirm nothing. If the producer takes number 1 again, all must hold both versions in the end.
func (c *cluster) mostDisksLost() {
	members, p := c.draw(5), c.nodes[0]
	c.raise(members...)
	versions := []blockID{p.spread("in a new network", 1, 500)}
	c.everywhere(versions[0], members...)
	lost := members[:beta]
	c.each((*node).kill, lost...)
	heal := c.cut(bothWays, lost...)
	c.each((*node).wipe, lost...)
	for _, when := range []string{"on three emptied nodes of five", "after they crashed again"} {
		c.each(func(n *node) { n.start() }, lost...)
		p.withhold(when, 1, watchMS)
		if id, got := p.offer(1, 1000, "0"); got.Code == "pending" {
			versions = append(versions, id)
		}
		c.each((*node).kill, lost...)
	}
	c.each(func(n *node) { n.start() }, lost...)
	heal()
	p.spread("once the others are in reach", 2, 1000)
	for _, id := range versions {
		c.everywhere(id, members...)
	}
	c.each((*node).kill, members...)
}

// absent takes down one of the nodes that a confirmation needs. Another that comes back at a new port is not two.
func (c *cluster) absent() {
	p := c.nodes[0]
	for _, size := range []int{beta, beta + 1} {
		members, down, mover := c.draw(size), c.nodes[1], c.nodes[2]
		c.raise(members...)
		p.spread("with all up", 1, 1000, members...)
		down.kill()
		p.withhold(fmt.Sprintf("with one of %d nodes down", size), 2, 2000)
		mover.port++
		mover.crash()
		p.withhold(fmt.Sprintf("with one of %d nodes down and another moved", size), 2, 3000)
		p.crash()
		p.withhold(fmt.Sprintf("with one of %d nodes down, after a crash", size), 2, watchMS)
		down.start()
		p.spread("when all are back", 2, 1000, members...)

		mover.kill()
		mover.renew()
		c.raise(mover.index)
		p.spread("after a node was replaced at its address", 3, 1000, members...)
		c.each((*node).kill, members...)
	}
}

// visitor has a fourth node visit a network of three for 2 s. Publishes must not wait for it afterwards.
func (c *cluster) visitor() {
	p, guest, members := c.nodes[0], c.nodes[3], c.draw(3)
	guest.renew()
	c.raise(members...)
	p.spread("before the visit", 1, 1000, members...)
	c.raise(guest.index)
	pause(c.ctx, 2000)
	guest.kill()
	_, got := p.offer(2, 1000, "10s")
	c.expect(1, "a publish after the visit", got, "200")
	c.each((*node).kill, members...)
	c.raise(members...)
	p.spread("after the visit and a crash of all", 3, 1000, members...)
	c.each((*node).kill, members...)
}

// founder empties the only producer of a network, which is also its only bootstrap node.
func (c *cluster) founder() {
	p := c.nodes[0]
	for _, size := range []int{2, 8} {
		members := c.draw(size)
		c.raise(members...)
		for seq, downFor := range []int{0, 100, 4000} {
			if downFor > 0 {
				p.kill()
				p.wipe()
				pause(c.ctx, downFor)
				p.start()
			}
			var got answer
			for end := c.now() + recovery; got.status != http.StatusOK && c.now() < end; pause(c.ctx, 1) {
				got = p.post("/v1/blocks", c.noise(100, -5, uint64(seq)))
			}
			what := fmt.Sprintf("the founder of %d nodes, %d ms after losing its disk", size, downFor)
			c.expect(1, "the number picked by "+what, fmt.Sprint(got, got.Seq), fmt.Sprint("200 ", seq+1))
			c.expect(1, "enough peers for a confirmation at "+what, downFor == 0 || p.status().Peers.Connected >= min(beta, size-1), true)
			pause(c.ctx, 1000)
		}
		c.each((*node).kill, members...)
	}
}

// rush has ten nodes join a single holder at once. It has restarted, so that it has only the budget of a start.
func (c *cluster) rush() {
	members, p := c.draw(11), c.nodes[0]
	c.writeNetwork(c.smallNetwork(0, 0))
	c.raise(0)
	var ids []blockID
	for seq := 1; seq <= 30; seq++ {
		ids = append(ids, p.spread("on one node", seq, 1_500_000))
	}
	p.stop(syscall.SIGTERM)
	pause(c.ctx, 12_000) // until no block is live
	c.raise(0)
	began := c.now()
	c.each(func(n *node) {
		n.start()
		n.awaitReady()
		n.holdsAll("once it is ready", ids)
	}, members[1:]...)
	log.Printf("  ten joiners had 45 MB each after %.1f s", (c.now() - began).Seconds())
	c.each((*node).kill, members...)
}

func (n *node) holdsAll(when string, ids []blockID) {
	lacks := 0
	for _, id := range ids {
		if n.holds(id) != "yes" {
			lacks++
		}
	}
	n.c.expect(2, fmt.Sprintf("blocks that %v lacks %s, of %d", n, when, len(ids)), lacks, 0)
}

// hears reports whether a vote that is cast now reaches the node's stream within the window.
func (n *node) hears(voter *node) (heard bool) {
	vote := fmt.Sprint("vote at ", n.c.now())
	ctx, cancel := context.WithTimeout(n.c.ctx, voteWindow)
	defer cancel()
	n.listen(ctx, "/v1/events/votes", "", func(m message) bool {
		if m.Event == "open" {
			n.c.expect(5, voter.String()+" takes a vote", voter.post("/v1/votes", []byte(vote)), "202")
		}
		heard = string(m.Data) == vote
		return !heard
	})
	return heard
}

// noRoom fills the disk of a producer that is also one of the three replicas that another producer needs.
func (c *cluster) noRoom() {
	p, full, members := c.nodes[0], c.nodes[cramped], []int{0, 1, 2, cramped}
	c.draw(cramped + 1)
	c.writeNetwork(c.smallNetwork(beta, 0, cramped))
	c.raise(members...)
	kept := []blockID{p.spread("with room", 1, 100_000, members...), full.spread("with room", 1, 100_000, members...)}
	c.expect(3, "a new consumer", full.call(http.MethodPut, "/v1/consumers/books", nil).Cursor, origin)
	c.expect(5, "a node with room hears a vote", full.hears(p), true)

	makeRoom := c.fill()
	_, got := full.offer(2, 200_000, "2s")
	c.expect(1, "a publish on a full disk", got, "507 disk_full")
	place := origin
	if mark := full.get("/v1/checkpoint").Cursor; full.post("/v1/consumers/books/ack", []byte(`{"cursor":"`+mark+`"}`)).status == http.StatusNoContent {
		place = mark
	}
	_, got = p.offer(2, 200_000, "3s")
	c.expect(1, "a publish whose third replica has a full disk", got, "504 pending")
	c.expect(5, "a node with a full disk hears a vote", full.hears(p), true)
	full.kill()
	full.start()
	pause(c.ctx, 3000)
	full.holdsAll("after a crash on a full disk", kept)
	c.expect(3, "a consumer's place after a crash on a full disk", full.call(http.MethodPut, "/v1/consumers/books", nil).Cursor, place)
	c.expect(5, "a node that started on a full disk hears a vote", full.hears(p), true)

	makeRoom()
	p.spread("once there is room", 2, 200_000, members...)
	full.spread("with other bytes than were refused", 2, 300_000, members...)
	c.expect(5, "a node with room again hears a vote", full.hears(p), true)
	c.each((*node).kill, members...)
}

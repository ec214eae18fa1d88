package main

import (
	"fmt"
	"log"
	"net/http"
	"slices"
	"strings"
	"syscall"
)

var endings = []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}

func (c *cluster) install(binary string) { c.each(func(n *node) { n.install(binary) }) }

// drawReleased is draw for the release. The first one's network file has no confirmations. It returns the upgrade step too.
func (c *cluster) drawReleased(size int) (members []int, upgrade func()) {
	c.install(c.release)
	members = c.draw(size)
	text := c.smallNetwork(min(beta, size-1), 0)
	if c.ancient {
		old, _, _ := strings.Cut(text, "confirmations")
		c.writeNetwork(old)
	}
	return members, func() {
		c.install(*binaryFlag)
		c.writeNetwork(text)
	}
}

// oldFolders has the release write the folders of small networks, and the audited command go on with them.
func (c *cluster) oldFolders() {
	p := c.nodes[0]
	for _, t := range []struct {
		size, blocks int
		ending       syscall.Signal
	}{{1, 12, syscall.SIGTERM}, {1, 12, syscall.SIGKILL}, {2, 12, syscall.SIGTERM}, {2, 12, syscall.SIGKILL}, {2, 0, syscall.SIGTERM}} {
		when := fmt.Sprintf("after an upgrade of %d nodes with %d blocks (%v)", t.size, t.blocks, t.ending)
		log.Print("  ", when)
		members, upgrade := c.drawReleased(t.size)
		c.raise(members...)
		var ids []blockID
		place := origin
		for seq := 1; seq <= t.blocks; seq++ {
			if ids = append(ids, p.spread("by the release", seq, 1<<(2*seq), members...)); seq == 5 {
				place = p.get("/v1/checkpoint").Cursor
			}
		}
		c.each(func(n *node) {
			n.call(http.MethodPut, "/v1/consumers/books", nil)
			c.expect(3, "an acknowledgement to the release", n.post("/v1/consumers/books/ack", []byte(`{"cursor":"`+place+`"}`)), "204")
		}, members...)
		c.each(func(n *node) { n.stop(t.ending) }, members...)

		upgrade()
		for _, i := range members { // Each runs with nobody to ask.
			n := c.nodes[i]
			n.start()
			n.holdsAll(when, ids)
			kept := n.call(http.MethodPut, "/v1/consumers/books", nil).Cursor // in today's form
			if t.blocks == 0 {
				c.expect(3, "a consumer's place "+when, kept, origin)
			} else {
				c.expect(3, "the block after a consumer's place "+when, n.first("?after="+kept).Hash, ids[5].Hash)
				c.expect(3, "a consumer's next block "+when, n.first("?after="+place).Hash, ids[5].Hash)
			}
			n.stop(t.ending)
		}
		c.raise(members...)
		if t.blocks > 0 {
			_, got := p.offer(t.blocks, 7, "1s")
			c.expect(1, "other bytes for a used number "+when, got, "409 wrong_seq")
		}
		p.spread(when, t.blocks+1, 1000, members...)
		c.expect(5, "a vote is heard "+when, c.nodes[t.size-1].hears(p), true)
		c.each((*node).kill, members...)
	}

	if c.sameWire {
		return
	}
	// A new node that reaches only a release that it refuses is not ready, and confirms nothing for it.
	members, _ := c.drawReleased(2)
	c.raise(0)
	n := c.nodes[1]
	n.install(*binaryFlag)
	n.start()
	pause(c.ctx, watchMS)
	c.expect(2, "a node whose only peer runs the release", n.get("/readyz"), "503 not_ready")
	c.each((*node).kill, members...)
}

// upgrade moves a loaded network of the release that has had a conflict to the audited command.
// The applications go on from the release's cursors.
func (c *cluster) upgrade() {
	c.nodes[scripted].emit(4 << 20)
	c.conflict()
	c.settle()
	if c.sameWire {
		c.upgradeInTurn()
	} else {
		c.upgradeTogether()
	}
	c.settle()
	c.nodes[forker].emit(1000)
	c.nodes[scripted].emit(1_500_000)

	joiner := c.nodes[c.relays(1)[0]]
	joiner.kill()
	joiner.wipe()
	joiner.start()
	joiner.awaitReady()
	c.replay(joiner, "that got the release's blocks from new nodes", origin)
}

func (c *cluster) upgradeTogether() {
	c.each(func(n *node) { n.stop(endings[n.index%2]) })
	c.install(*binaryFlag)
	for _, i := range []int{scripted, forker, c.relays(1)[0]} {
		c.nodes[i].keptAll("through the upgrade")
	}
	c.each(func(n *node) { n.start() })
}

// upgradeInTurn restarts one node at a time, under load. While half of the network is old a key forks twice:
// on a node of the release, and once that node is upgraded.
func (c *cluster) upgradeInTurn() {
	upgrade := func(nodes ...int) {
		for _, i := range nodes {
			n := c.nodes[i]
			n.stop(endings[i%2])
			n.install(*binaryFlag)
			n.keptAll("through the upgrade")
			n.start()
			n.awaitReady()
		}
	}
	order := slices.DeleteFunc(c.rng.Perm(len(c.nodes)), func(i int) bool { return i == forker })
	for _, nodes := range [][]int{order[:len(order)/2], {forker}} {
		upgrade(nodes...)
		c.nodes[scripted].emit(1_500_000)
		c.conflict()
		c.settle()
	}
	upgrade(order[len(order)/2:]...)
}

package main

import (
	"fmt"
	"log"
	"net/http"
	"syscall"
)

var endings = []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}

// foldersAct has the release write the folders of small networks, and the audited command go on with them.
func (c *cluster) foldersAct() {
	c.build(*releasedFlag)
	c.play(scene{"old folders", (*cluster).oldFolders}, scene{"mixed pairs", (*cluster).mixedPairs}, scene{"old members", (*cluster).oldMembers})
}

func (c *cluster) install(binary string) { c.each(func(n *node) { n.install(binary) }) }

func (c *cluster) oldFolders() {
	p := c.nodes[0]
	for _, t := range []struct {
		size, blocks int
		ending       syscall.Signal
	}{{1, 12, syscall.SIGTERM}, {1, 12, syscall.SIGKILL}, {2, 12, syscall.SIGTERM}, {2, 12, syscall.SIGKILL}, {2, 0, syscall.SIGTERM}} {
		when := fmt.Sprintf("after an upgrade of %d nodes with %d blocks (%v)", t.size, t.blocks, t.ending)
		log.Print("  ", when)
		c.install(*releasedFlag)
		members := c.draw(t.size)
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

		c.install(*binaryFlag)
		for _, i := range members { // Each runs with nobody to ask.
			n := c.nodes[i]
			n.start()
			n.holdsAll(when, ids)
			c.expect(3, "a consumer's place "+when, n.call(http.MethodPut, "/v1/consumers/books", nil).Cursor, place)
			if t.blocks > 0 {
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

	// Keys that the release made, and that never ran, need the changelog's step.
	c.install(*releasedFlag)
	members := c.draw(2)
	c.install(*binaryFlag)
	c.each(func(n *node) { n.mark("CHANGELOG.md") }, members...)
	c.raise(members...)
	p.spread("with the release's keys", 1, 1000, members...)
	c.each((*node).kill, members...)
}

// mixedPairs founds networks of one old node and one new, in which each then loses its disk.
func (c *cluster) mixedPairs() {
	p := c.nodes[0]
	for _, old := range c.nodes[:2] {
		c.install(*binaryFlag)
		old.install(*releasedFlag)
		members, when := c.draw(2), fmt.Sprintf("in a pair whose %v is old", old)
		c.raise(members...)
		ids := []blockID{p.spread(when, 1, 100_000, members...)}
		for _, i := range members {
			n := c.nodes[i]
			n.kill()
			n.wipe()
			c.raise(i)
			n.holdsAll(when, ids)
			ids = append(ids, p.spread(when, len(ids)+1, 100_000, members...))
			c.expect(5, "a vote is heard "+when, c.nodes[1].hears(p), true)
		}
		c.each((*node).kill, members...)
	}
}

// oldMembers has a node join an upgraded producer, whose other member has been down since before the upgrade.
func (c *cluster) oldMembers() {
	p := c.nodes[0]
	c.install(*releasedFlag)
	members := c.draw(3)
	c.raise(0, 1)
	p.spread("by the release", 1, 1000, 1)
	pause(c.ctx, 3000)
	c.each(func(n *node) { n.stop(syscall.SIGTERM) }, 0, 1)
	c.install(*binaryFlag)
	c.nodes[2].renew()
	c.raise(0, 2)
	p.withhold("without a member from before the upgrade", 2, watchMS)
	c.raise(1)
	p.spread("when all are back", 2, 1000, members...)
	c.each((*node).kill, members...)
}

// rollingAct upgrades a network under load, node by node. The first new node catches up from old ones alone,
// and the last old node from new ones alone.
func (c *cluster) rollingAct() {
	c.build(*releasedFlag)
	c.play(scene{"boot", (*cluster).boot})
	stopLoad := c.load()
	c.nodes[scripted].emit(1) // the block that the bursts repeat
	c.play(scene{"bursts on the release", (*cluster).bursts})
	catchUp := func(n *node, why string) {
		n.kill()
		n.wipe()
		n.start()
		n.awaitReady()
		c.replay(n, why, origin)
		pause(c.ctx, int(2*voteWindow.Milliseconds())+2000) // so that it owes votes
	}
	order := c.rng.Perm(len(c.nodes))
	for done, i := range order {
		n := c.nodes[i]
		switch done {
		case len(order) / 2:
			c.play(scene{"half and half", (*cluster).mixed})
		case len(order) - 1:
			catchUp(n, "as the last old node")
		}
		log.Printf("  %v is upgraded", n)
		n.stop(endings[done%2])
		n.install(*binaryFlag)
		n.start()
		n.awaitReady()
		if done == 0 {
			catchUp(n, "as the first new node")
		}
		c.nodes[scripted].emit(1_500_000)
	}
	stopLoad()
	c.play(scene{"replay", (*cluster).finish})
}

// mixed puts a network of both versions through large blocks, many votes and a conflict.
func (c *cluster) mixed() {
	pause(c.ctx, int(voteWindow.Milliseconds()))
	for range 4 {
		c.each(func(n *node) { n.vote(voteBurst / 2) }, voters...)
		c.nodes[scripted].emit(4 << 20)
		pause(c.ctx, 1000)
	}
	pause(c.ctx, int(voteWindow.Milliseconds()))
	c.conflict()
	c.settle()
}

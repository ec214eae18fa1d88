package main

import (
	"fmt"
	"log"
	"net/http"
	"slices"
	"sync"
	"syscall"
)

// chaos hits three nodes at a time, producers and voters among them, for over a minute.
func (c *cluster) chaos() {
	for _, i := range steady {
		c.nodes[i].stop(syscall.SIGTERM)
		c.nodes[i].backUp()
		c.nodes[i].start()
	}
	for round := range 24 {
		victims := []int{steady[c.rng.IntN(len(steady))], c.rng.IntN(len(seeds)), c.relays(1)[0]}
		if round%2 == 0 {
			victims[1] = scripted + c.rng.IntN(5)
		}
		var wg sync.WaitGroup
		for _, i := range victims {
			n, fault, delay, span := c.nodes[i], c.rng.IntN(5), c.rng.IntN(1000), c.rng.IntN(2500)
			wg.Go(func() {
				pause(c.ctx, delay)
				log.Printf("  %v: %s for %d ms", n, []string{"frozen", "killed", "killed twice", "killed", "killed"}[fault], span)
				if fault == 0 {
					n.freeze(func() { pause(c.ctx, 2*span+1000) })
					return
				}
				n.kill()
				switch fault {
				case 2: // The second kill comes while it catches up.
					n.wipe()
					n.start()
					pause(c.ctx, span)
					n.kill()
				case 3:
					n.restore()
				case 4:
					n.wipe()
				}
				if !slices.Contains(seeds, i) {
					n.port += span % 2 // Half come back at another port.
				}
				pause(c.ctx, span/2)
				n.start()
			})
		}
		wg.Wait()
	}
}

// storm kills, pauses and empties nodes inside and outside partitions that come and go. Producers keep their disks.
func (c *cluster) storm() {
	for range 12 {
		order := c.rng.Perm(len(c.nodes))
		side, way, span := order[:1+c.rng.IntN(len(order)/3)], direction(1+c.rng.IntN(3)), 1000+c.rng.IntN(12_000)
		heal := c.cut(way, side...)
		var wg sync.WaitGroup
		for turn, i := range []int{order[len(order)-1], order[0], order[len(order)-2], order[1]} {
			n, fault, delay, down := c.nodes[i], c.rng.IntN(3), c.rng.IntN(span), c.rng.IntN(6000)
			wg.Go(func() {
				pause(c.ctx, delay)
				log.Printf("  %v: %s for %d ms", n, []string{"frozen", "killed", "killed"}[fault], down)
				if fault == 0 {
					n.freeze(func() { pause(c.ctx, down) })
					return
				}
				n.kill()
				if turn < 2 && fault == 2 && !slices.Contains(steady, i) { // fewer disks than a confirmation takes
					n.wipe()
				}
				pause(c.ctx, down)
				n.start()
			})
		}
		pause(c.ctx, span)
		heal()
		wg.Wait()
	}
}

// witnesses tests what a confirmation means: `confirmations` others have it on disk, so it outlives the producer's.
func (c *cluster) witnesses() {
	p, few := c.nodes[scripted], c.relays(beta)
	heal := c.cut(bothWays, append([]int{scripted}, few[1:]...)...)
	seq, body := p.draft(400_000)
	_, got := p.publish(numbered(seq), body, "3s")
	c.expect(1, "a publish that beta-1 nodes can save", got, "504 pending")
	_, code := p.command(body, "publish", "--seq", fmt.Sprint(seq), "--wait", "1s", "-")
	c.expect(1, "the exit code of a pending publish", code, 3)
	p.kill()
	p.start()
	healed := heal
	heal = c.cut(bothWays, append([]int{scripted}, few...)...)
	healed()
	p.confirm(numbered(seq), body)

	id := p.emit(1_500_000)
	c.each((*node).kill, append([]int{scripted}, few...)...)
	p.wipe()
	for _, i := range few { // Each runs with nobody to ask.
		n := c.nodes[i]
		n.start()
		c.expect(1, n.String()+" kept the block of which it was a replica", n.holds(id), "yes")
		n.kill()
	}
	// One replica is left to carry it.
	c.each((*node).wipe, few[1:]...)
	c.nodes[few[0]].start()
	heal()
	c.each(func(n *node) { n.start() }, few[1:]...)
	c.residents[seeds[0]].await(c.confirmed()...)
	p.start()
	p.awaitReady()
	_, got = p.publish(numbered(id.Seq), []byte("other"), "2s")
	c.expect(1, "a producer with an empty disk is offered a used number", got, "409 wrong_seq")

	// The same with no partition: the last block before a silence, and a disk lost at once.
	p.emit(3_000_000)
	p.kill()
	p.wipe()
	c.residents[seeds[0]].await(c.confirmed()...)
	p.start()
	p.awaitReady()
	seq, body = p.draft(50)
	id, got = p.publish(attempt{}, body, "10s")
	c.expect(1, "the number that a producer picks after losing its disk", fmt.Sprint(got, id.Seq), fmt.Sprint("200 ", seq))
}

// keptAll starts a node while all others are down. It must serve every block that it had delivered.
func (n *node) keptAll(when string) {
	c := n.c
	n.start()
	var shown []event
	c.edit(func(*record) { shown = c.residents[n.index].log.Events })
	lost := 0
	for _, e := range shown {
		if carriesBlock(e.Kind) && n.holds(e.blockID) != "yes" {
			lost++
		}
	}
	c.expect(1, fmt.Sprintf("blocks lost by %v %s, of the %d that it had delivered", n, when, len(shown)), lost, 0)
	n.kill()
}

// blackout kills every node at once. Some first come back alone, to show what their disks hold.
func (c *cluster) blackout() {
	c.each((*node).kill)
	defer c.outage(false, steady[0])() // it runs, but has nobody to be connected to
	for _, i := range []int{steady[0], seeds[0], c.relays(1)[0]} {
		c.nodes[i].keptAll("in a crash")
	}

	p := c.nodes[steady[0]]
	p.wipe()
	p.start()
	pause(c.ctx, 3000)
	_, got := p.publish(attempt{}, []byte("too soon"), "1s")
	c.expect(2, "a publish on a node that is not ready", got, "503 not_ready")
	c.expect(2, "a vote on a node that is not ready", p.vote(1), "503 not_ready")
	c.expect(2, "a block from a node that is not ready", p.get("/v1/blocks/"+p.key+"/1"), "503 not_ready")
	_, code := p.command(nil, "status", "--wait", "100ms")
	c.expect(0, "the exit code of status --wait", code, 1)

	c.nodes[seeds[0]].wipe()
	for _, i := range c.rng.Perm(len(c.nodes)) {
		if i != p.index {
			c.nodes[i].start()
			pause(c.ctx, c.rng.IntN(200))
		}
	}
}

// partitions parts the network in each direction, and freezes a node for longer than any session waits.
func (c *cluster) partitions() {
	drawn := c.relays(5)
	c.nodes[drawn[0]].freeze(func() {
		for _, cut := range []struct {
			way  direction
			side []int
			ms   int
		}{
			{bothWays, append([]int{seeds[1], steady[0]}, drawn[1:]...), 15_000},
			{outbound, []int{steady[1], drawn[1]}, 9000},
			{inbound, []int{cramped, drawn[2]}, 9000},
		} {
			heal := c.cut(cut.way, cut.side...)
			pause(c.ctx, cut.ms)
			heal()
		}
	})
}

// conflict restores a producer's disk inside a partition, where it signs a number again.
func (c *cluster) conflict() {
	p, side := c.nodes[forker], c.relays(5)
	base := p.emit(1000)
	c.settle()
	p.kill()
	p.backUp()
	p.start()
	p.awaitReady()

	heal := c.cut(bothWays, side...)
	first := p.emit(200_000)
	c.residents[seeds[0]].await(first)
	p.kill()
	p.restore()
	healed := heal
	heal = c.cut(bothWays, append([]int{forker}, side...)...)
	healed()
	p.start()
	rival := p.confirm(attempt{blockID: blockID{Seq: first.Seq}, Prev: base.Hash}, c.noise(150_000, -4, 0))
	// The branch of the small side grows before the two meet, or after.
	if c.rng.IntN(2) == 0 {
		seq, body := p.draft(3000)
		p.confirm(attempt{blockID: blockID{Seq: seq}, Prev: rival.Hash}, body)
	} else {
		defer p.emit(3000)
	}
	heal()

	c.each(func(n *node) {
		for _, id := range []blockID{first, rival} {
			c.eventually(3, fmt.Sprintf("%v holds the rival %v", n, id), func() any { return n.holds(id) }, "yes")
		}
		c.expect(3, "a rival asked for with no hash", n.get(fmt.Sprintf("/v1/blocks/%s/%d", p.key, first.Seq)), "409 conflict")
		c.residents[n.index].await(first, rival)
	})
}

// consumer takes a named consumer through a crash of its node.
func (c *cluster) consumer() {
	n := c.nodes[c.relays(1)[0]]
	ack := func(cursor string) answer {
		return n.post("/v1/consumers/books/ack", []byte(`{"cursor":"`+cursor+`"}`))
	}
	place := func() string { return n.call(http.MethodPut, "/v1/consumers/books", nil).Cursor }
	c.expect(3, "where a new consumer begins", place(), origin)
	out, code := n.command(nil, "follow", "--consumer", "books", "--count", "5")
	c.expect(0, "follow --consumer", fmt.Sprint(code, out != ""), "0 true")

	mark, heads := n.get("/v1/checkpoint").Cursor, c.heads()
	c.expect(3, "an acknowledgement", ack(mark), "204")
	c.expect(3, "an older acknowledgement", ack(origin), "204")
	n.kill()
	n.start()
	c.expect(3, "a consumer's place after a crash", place(), mark)
	m := n.first("?consumer=books")
	if m.Event == "start" {
		c.expect(3, "where a consumer's stream starts", m.Cursor, mark)
	} else {
		c.expect(3, "a consumer's stream goes on after its place", m.Event == "conflict" || m.Seq+5 > heads[c.byKey[m.Producer]], true)
	}
	c.expect(3, "deleting a consumer", n.call(http.MethodDelete, "/v1/consumers/books", nil), "204")
}

// finish waits for all applications, and reads every node's history back after a restart.
func (c *cluster) finish() {
	c.settle()
	for _, a := range c.apps {
		a.await(c.confirmed()...)
	}
	c.each(func(n *node) {
		n.stop(syscall.SIGTERM)
		n.start()
		c.replay(n, "at the end", []string{"", origin}[n.index%2])
	})
}

// gap leaves only nodes whose history begins at a checkpoint, so that nobody has the older blocks.
func (c *cluster) gap() {
	c.settle()
	mark, heads := c.nodes[seeds[0]].get("/v1/checkpoint").Cursor, c.heads()
	c.each((*node).kill)
	c.each(func(n *node) {
		n.wipe()
		n.start("--checkpoint", mark)
	})
	c.each((*node).awaitReady)
	for p, head := range heads { // only a header bears a checkpoint out, and none is left
		c.next[p] = head
		c.nodes[p].emit(100)
	}
	c.settle()
	n, cursor := c.nodes[c.relays(1)[0]], origin
	c.expect(3, "where a node with a checkpoint starts", n.spell(n.first("").Cursor), n.spell(mark))
	for range heads {
		m := n.first("?after=" + cursor)
		c.expect(3, "blocks that nobody has", fmt.Sprint(m.Event, m.First, m.Last), fmt.Sprint("gap", 1, heads[c.byKey[m.Producer]]))
		if m.Event != "gap" {
			return
		}
		next := n.first("?after=" + m.Checkpoint)
		c.expect(3, "what follows a gap that is accepted", fmt.Sprint(next.Event, next.Producer, next.Seq), fmt.Sprint("block", m.Producer, m.Last+1))
		cursor = next.Cursor
	}
	_, code := n.command(nil, "follow", "--after", origin)
	c.expect(3, "the exit code of follow at a gap", code, 1)
	c.nodes[scripted].emit(100)
	c.settle()
	for _, a := range c.apps {
		a.await(c.confirmed()...)
	}
}

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
)

// rot changes a byte in the stored body of an offer.
func (n *node) rot(seq, size int) {
	found := false
	for _, path := range n.storeFiles("*.seg") {
		text, err := os.ReadFile(path)
		must(err)
		if at := bytes.Index(text, n.c.noise(size, -7, uint64(seq))); at >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			must(err)
			_, err = file.WriteAt([]byte{^text[at+size/2]}, int64(at+size/2))
			must(errors.Join(err, file.Close()))
			found = true
		}
	}
	n.c.expect(0, "the audit finds the body to damage", found, true)
}

// ownDamage has a restarted producer find a confirmed block damaged while nobody can supply it: its last, or the one
// before. It must use no number again, also after a crash.
func (c *cluster) ownDamage() {
	members, p := c.draw(5), c.nodes[0]
	c.raise(members...)
	for i, t := range []struct {
		depth int
		crash bool
	}{{1, false}, {0, false}, {1, true}, {0, true}} {
		last := 3*i + 2
		ids := []blockID{p.spread("before the damage", last-1, 50_000), p.spread("before the damage", last, 50_000)}
		damaged := ids[1-t.depth]
		c.everywhere(ids[1], members...)
		p.stop(syscall.SIGTERM)
		c.raise(0)
		pause(c.ctx, 6000)
		heal := c.cut(bothWays, 0)
		p.rot(last-t.depth, 50_000)
		c.expect(1, "a read of a damaged block", p.fetch(damaged).status, http.StatusServiceUnavailable)
		pause(c.ctx, 1500)
		if t.crash {
			p.crash()
			p.command(nil, "force-ready")
		}
		_, got := p.offer(last-t.depth, 77, "200ms")
		c.expect(1, fmt.Sprintf("other bytes for a damaged block's number are refused (%v)", got), got.status == http.StatusConflict || got.Code == "not_ready", true)
		got = p.post("/v1/blocks?wait=200ms", c.noise(88, -7, uint64(last+1)))
		c.expect(1, fmt.Sprintf("a publish after damage is refused or takes the next number (%v %d)", got, got.Seq),
			got.Code == "lost_block" || got.Code == "not_ready" || got.Code == "pending" && got.Seq == uint64(last+1), true)
		heal()
		c.everywhere(damaged, 0)
		p.spread("after the damage", last+1, 88)
	}
	c.each((*node).kill, members...)
}

// take follows a node from an application's place until a block's number, and returns the events up to that block.
func (n *node) take(cursor string, positions []position, seq uint64) (events []message) {
	ctx, cancel := context.WithTimeout(n.c.ctx, recovery)
	defer cancel()
	handle := func(m message) bool {
		events = append(events, m)
		return m.Event != "block" || m.Seq < seq
	}
	if positions != nil {
		n.resume(ctx, map[string]any{"positions": positions}, handle)
	} else {
		n.listen(ctx, "/v1/events/blocks?after="+cursor, "", handle)
	}
	return append([]message{{}}, events...)
}

// pendingFork has an application take pending blocks 42 and 43, which are lost with their producer's disk. Others are
// confirmed under those numbers. Wherever it resumes, and however, it must hear of both, and get them, before block 44.
func (c *cluster) pendingFork() { c.forkPending(false) }

// sameEnding is pendingFork with the same bytes in both blocks 43, so that only the lineage shows the fork.
func (c *cluster) sameEnding() { c.forkPending(true) }

func (c *cluster) forkPending(sameEnding bool) {
	members, p := c.draw(5), c.nodes[0]
	c.raise(members...)
	for seq := 1; seq <= 41; seq++ {
		p.spread("before the fork", seq, 100)
	}
	heal := c.cut(bothWays, 0)
	for _, seq := range []int{42, 43} {
		_, got := p.offer(seq, 100, "100ms")
		c.expect(1, "a publish that nobody else can save", got, "504 pending")
	}
	taken := p.take(origin, nil, 43)
	last := taken[len(taken)-1]
	c.expect(3, "the last pending block that the application takes", last.Seq, 43)
	p.kill()
	p.wipe()
	heal()
	c.raise(0)
	rivals := []blockID{p.spread("as a rival", 42, 200)}
	if sameEnding {
		c.expect(3, "both branches end in the same bytes", p.spread("again", 43, 100).Hash, last.Hash)
	} else {
		rivals = append(rivals, p.spread("as a rival", 43, 200))
	}
	next := p.spread("after the rivals", 44, 200)
	c.everywhere(next, members...)
	c.each(func(n *node) {
		for how, positions := range map[string][]position{"its cursor": nil, "its position": {{p.key, 43, last.Hash, last.Lineage}}} {
			events, where := n.take(last.Cursor, positions, 44), fmt.Sprintf("an application that resumes on %v from %s", n, how)
			c.expect(3, where+" goes on with block 44", events[len(events)-1].Hash, next.Hash)
			for _, id := range rivals {
				c.expect(3, fmt.Sprintf("%s hears of the confirmed %d", where, id.Seq), slices.ContainsFunc(events, func(m message) bool {
					return m.Event == "conflict" && m.Seq == id.Seq && slices.Contains(m.Hashes, id.Hash)
				}), true)
				c.expect(3, fmt.Sprintf("%s gets the confirmed %d", where, id.Seq), slices.ContainsFunc(events, func(m message) bool {
					return m.Event == "sibling" && m.Seq == id.Seq && m.Hash == id.Hash
				}), true)
			}
			for _, m := range events {
				if carriesBlock(m.Event) && m.Seq < 42 {
					c.expect(3, fmt.Sprintf("%s gets %d again only marked, and within twice the fork's depth", where, m.Seq), m.Possible && m.Seq >= 42-2*2, true)
				}
			}
		}
	}, members...)
	c.each((*node).kill, members...)
}

// lostEverywhere damages a block on every node. Publishes must fail and name it, until it is replaced.
func (c *cluster) lostEverywhere() {
	members, p := c.draw(beta+1), c.nodes[0]
	c.raise(members...)
	var ids []blockID
	for seq := 1; seq <= 3; seq++ {
		ids = append(ids, p.spread("before the loss", seq, 50_000, members...))
	}
	c.each((*node).kill, members...)
	for _, i := range members {
		c.nodes[i].rot(2, 50_000)
	}
	c.raise(members...)
	c.each(func(n *node) {
		c.expect(1, "a read of a block that is damaged everywhere", n.fetch(ids[1]).status, http.StatusServiceUnavailable)
	}, members...)
	next := 4
	c.eventually(1, "a publish that is repeated after a lost block", func() any {
		_, got := p.offer(4, 1000, "500ms")
		if got.Code == "pending" {
			next = 5
		}
		c.expect(1, "a block is confirmed without its predecessor", got.status == http.StatusOK, false)
		return fmt.Sprint(got, got.Lost, strings.Contains(string(got.body), "replace"))
	}, "409 lost_block 2 true")
	_, got := p.offer(next, 1000, "500ms")
	c.expect(1, "a new publish after a lost block", fmt.Sprint(got, got.Lost), "409 lost_block 2")
	c.expect(1, "the producer notes lost_block", p.hasNote("lost_block"), true)
	_, got = p.offer(2, 7, "1s")
	c.expect(1, "other bytes for the lost number, without the explicit call", got.status, http.StatusConflict)
	_, code := p.command([]byte("again"), "publish", "--seq", "2", "--replace", "-")
	c.expect(1, "the exit code of publish --replace", code, 0)
	ids[1].Hash = digest([]byte("again"))
	p.spread("after the replacement", 4, 1000, members...)
	c.each(func(n *node) {
		n.holdsAll("after the replacement", ids)
		var order []string
		for _, m := range n.take(origin, nil, 4) {
			if m.Event == "block" || m.Event == "conflict" {
				order = append(order, fmt.Sprintf("%s%d", m.Event, m.Seq))
			}
		}
		c.expect(3, n.String()+" tells of the replacement before the old block's successor", fmt.Sprint(
			slices.Contains(order[:max(0, slices.Index(order, "block3"))], "conflict2"),
			slices.DeleteFunc(order, func(e string) bool { return e == "conflict2" })), "true [block1 block2 block3 block4]")
	}, members...)
	c.each((*node).kill, members...)
}

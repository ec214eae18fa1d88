package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// outcome is an answer to a publish, with the numbers that it names.
func (m message) outcome() string {
	if m.Code == "ambiguous" {
		return fmt.Sprintf("ambiguous %d or %d", m.Earlier, m.Next)
	}
	return strings.TrimSpace(fmt.Sprint(m.Code, " ", m.Seq))
}

// say publishes a text. The outcome of a confirmed block is its number alone.
func (n *node) say(text, query string) string {
	return n.post("/v1/blocks?"+query, []byte(text)).outcome()
}

// sayOnceReady is say, repeated for as long as the node is not ready.
func (n *node) sayOnceReady(text, query string) string {
	got := n.say(text, query)
	for end := n.c.now() + recovery; got == "not_ready 0" && n.c.now() < end; pause(n.c.ctx, 5) {
		got = n.say(text, query)
	}
	return got
}

// curl publishes a text with `curl --retry 2`, and returns each answer.
func (n *node) curl(text, query string) (outcomes []string) {
	out, _ := exec.Command("curl", "-s", "--retry", "2", "--unix-socket", filepath.Join(n.dir, "api.sock"),
		"--data-binary", text, "http://node/v1/blocks?wait=1s"+query).Output() // No output is a wrong answer.
	for replies := json.NewDecoder(bytes.NewReader(out)); replies.More(); {
		var m message
		if replies.Decode(&m) != nil {
			break
		}
		outcomes = append(outcomes, m.outcome())
	}
	return outcomes
}

// retry repeats a publish without a number as ordinary clients do: while it is pending, and across a crash.
// A bare retry is refused with both numbers, and one with an ID stands for the same block.
func (c *cluster) retry() {
	members, p := c.draw(beta+1), c.nodes[0]
	c.raise(members...)
	c.nodes[1].kill()
	c.expect(1, "curl --retry 2 on a pending publish", p.curl("once", ""), "[pending 1 ambiguous 1 or 2]")
	c.expect(1, "the same with an ID", p.curl("named", "&request=a&retry=true"), "[pending 2 pending 2 pending 2]")
	p.crash()
	p.awaitReady()
	c.expect(1, "curl --retry 2 after a crash", p.curl("once", ""), "[ambiguous 1 or 3]")
	c.expect(1, "the same with an ID", p.curl("named", "&request=a&retry=true"), "[pending 2 pending 2 pending 2]")
	_, code := p.command([]byte("named"), "publish", "--wait", "1s", "-")
	c.expect(1, "the same bytes by the command, which has an ID of its own, make a pending block", fmt.Sprint(code, p.head(p)), "3 3")

	// A client gives up, but its connection lingers.
	conn, err := net.Dial("unix", filepath.Join(p.dir, "api.sock"))
	must(err)
	fmt.Fprint(conn, "POST /v1/blocks HTTP/1.1\r\nHost: node\r\nContent-Length: 5\r\n\r\npay 5")
	c.everywhere(blockID{0, 4, digest([]byte("pay 5"))}, 0)
	c.expect(1, "a retry while the first request still waits", p.say("pay 5", "wait=200ms"), "ambiguous 4 or 5")
	conn.Close()

	var wg sync.WaitGroup
	wg.Go(func() {
		out, code := p.command([]byte("patient"), "publish", "--wait", "40s", "-")
		c.expect(1, "the command, across a crash and a stop of its node", fmt.Sprint(code, strings.Contains(out, `"seq":5`)), "0 true")
	})
	c.everywhere(blockID{0, 5, digest([]byte("patient"))}, 0)
	p.crash()
	p.awaitReady()
	p.stop(syscall.SIGTERM)
	c.raise(0, 1)
	wg.Wait()

	p.crash()
	p.awaitReady()
	c.expect(1, "a bare retry of a block that was confirmed while nobody waited", p.say("once", ""), "ambiguous 1 or 6")
	c.expect(1, "a retry with its ID", p.say("named", "request=a&retry=true"), 2)
	c.expect(1, "a retry with the earlier number", p.say("once", "seq=1"), 1)
	c.expect(1, "the same bytes once that was answered", p.say("once", ""), "ambiguous 1 or 6")
	c.expect(1, "the same bytes with the next number", p.say("once", "seq=6"), 6)
	c.each((*node).kill, members...)
}

// repeatedBytes publishes bytes that an older block has. That block's number is never the answer. They make a new
// block with a number or an ID, and are refused with neither.
func (c *cluster) repeatedBytes() {
	members, p := c.draw(3), c.nodes[0]
	c.raise(members...)
	p.say("empty", "wait=0")
	c.expect(1, "a block after one that did not wait", p.say("two", ""), 2)
	c.expect(1, "the bytes of an older block", p.say("empty", ""), "ambiguous 1 or 3")
	c.expect(1, "the same with the next number", p.say("empty", "seq=3"), 3)
	c.expect(1, "the same with an ID", p.say("empty", "request=a"), 4)
	c.expect(1, "the same with another ID", p.say("empty", "request=b"), 5)
	c.expect(1, "new bytes", p.say("tick", ""), 6)
	c.expect(1, "new bytes", p.say("tock", ""), 7)
	c.expect(1, "bytes whose confirmation was heard", p.say("tock", ""), "ambiguous 7 or 8")
	p.kill()
	p.wipe()
	c.raise(0)
	c.expect(1, "the last block's bytes after a lost disk", p.say("tock", ""), "ambiguous 7 or 8")
	c.expect(1, "new bytes after a lost disk", p.say("fresh", ""), 8)
	c.expect(1, "older bytes after a lost disk", p.say("tick", ""), "ambiguous 6 or 9")
	c.expect(1, "the same with the next number", p.say("tick", "seq=9"), 9)
	c.each((*node).kill, members...)
}

// twoCallers has one client publish without waiting, and then another the same bytes. The node cannot tell that from a retry.
func (c *cluster) twoCallers() {
	members, p := c.draw(2), c.nodes[0]
	c.raise(members...)
	p.say("tick", "wait=0")
	c.expect(1, "a second client's publish", p.curl("tick", ""), "[ambiguous 1 or 2]")
	c.each((*node).kill, members...)
}

// twins cuts one of two nodes with one signer off for 2 s, while the other has blocks 2 and 3 confirmed.
// The first then publishes: just after the heal, or already during the cut.
func (c *cluster) twins() {
	a, b, signer := c.nodes[0], c.nodes[1], c.nodes[5]
	for _, t := range []struct {
		size, confirmations int
		early, guarded      bool
	}{{3, 1, false, false}, {4, 2, false, false}, {5, 3, false, false}, {5, 1, false, false}, {3, 1, true, false}, {5, 3, true, false}, {4, 2, false, true}, {4, 2, true, true}} {
		members, guard := c.draw(t.size), ""
		if t.guarded {
			guard = filepath.Join(c.dir, fmt.Sprint("guard-", t.early))
		}
		c.share(signer, guard, 0, 1)
		c.writeNetwork(c.networkOf("small", t.confirmations, []int{signer.index}, nil, []int{2}))
		c.raise(members...)
		c.acquaint(members...)
		as, when := "producer="+signer.key, fmt.Sprintf(" (%+v)", t)
		version := func(seq uint64, text string) blockID { return blockID{signer.index, seq, digest([]byte(text))} }
		c.expect(1, "a signer's first block"+when, a.say("one", as), 1)
		c.everywhere(version(1, "one"), members...)

		heal, end := c.cut(bothWays, 0), c.now()+2e9
		c.expect(1, "its blocks on the other node"+when, b.say("two", as)+b.say("three", as), "23")
		c.everywhere(version(3, "three"), members[1:]...)
		answered := make(chan answer)
		publish := func() { answered <- a.post("/v1/blocks?wait=15s&"+as, []byte("other")) }
		if t.early {
			go publish()
		}
		c.until(end)
		heal()
		if !t.early {
			go publish()
		}
		got := <-answered
		contested := got.status == http.StatusOK && got.Seq == 2
		refused := got.Seq == 0 && (got.Code == "not_ready" || t.guarded && bytes.Contains(got.body, []byte("refuses block 2")))
		spared := refused || got.status == http.StatusOK && got.Seq == 4
		c.expect(1, fmt.Sprintf("the node that was cut off uses no number again, or with no guard has a sibling confirmed%s: %s", when, got.body), spared || contested && !t.guarded, true)

		c.everywhere(version(3, "three"), 0)
		next := max(got.Seq, 3) + 1
		c.expect(1, "the key goes on above its highest number"+when, a.sayOnceReady("later", as), next)
		confirmed := []blockID{version(1, "one"), version(2, "two"), version(3, "three"), version(next, "later")}
		if contested {
			confirmed = append(confirmed, version(2, "other"))
			c.everywhere(version(2, "two"), 0)
			again := a.post("/v1/blocks?seq=2&"+as, []byte("other"))
			c.expect(1, "a repeat names the other version"+when, fmt.Sprint(again, again.Siblings), fmt.Sprintf("200 [%s]", version(2, "two").Hash))
		}
		for _, id := range confirmed {
			c.everywhere(id, members...)
		}
		c.each(func(n *node) {
			told, times := false, map[blockID]int{}
			for _, m := range n.take(origin, nil, next) {
				told = told || m.Event == "conflict"
				times[blockID{signer.index, m.Seq, m.Hash}]++
			}
			for _, id := range confirmed {
				c.expect(3, fmt.Sprintf("how often %v hands over %v%s", n, id, when), times[id], 1)
			}
			c.expect(3, n.String()+" tells of a conflict"+when, told, contested)
		}, members...)
		c.each((*node).kill, members...)
	}
}

// copiedKey runs one node.key on two nodes, against the manual's advice, and publishes on both at once.
// A number may be confirmed for both, and the other nodes must hand over every block that was.
func (c *cluster) copiedKey() {
	members, first, second := c.draw(5), c.nodes[0], c.nodes[1]
	system("", "cp", "-a", filepath.Join(first.dir, "node.key"), second.dir)
	c.writeNetwork(c.networkOf("small", 2, []int{0}, nil, []int{2}))
	c.raise(members...)
	var mu sync.Mutex
	var confirmed []blockID
	c.each(func(n *node) {
		for i := range 30 {
			got := n.post("/v1/blocks?wait=300ms", fmt.Append(nil, n, i))
			mu.Lock()
			if got.status == http.StatusOK {
				confirmed = append(confirmed, blockID{0, got.Seq, got.Hash})
			}
			mu.Unlock()
		}
	}, 0, 1)
	c.eventually(0, "a node with a copied key notes duplicate_key", func() any { return first.hasNote("duplicate_key") || second.hasNote("duplicate_key") }, true)
	second.kill()
	c.eventually(1, "the key confirms a block once it runs on one node", func() any {
		return first.post("/v1/blocks?wait=2s", fmt.Append(nil, c.now()))
	}, "200")
	c.each(func(n *node) {
		ctx, cancel := context.WithTimeout(c.ctx, recovery)
		defer cancel()
		lacks := slices.Clone(confirmed)
		n.listen(ctx, "/v1/events/blocks?after="+origin, "", func(m message) bool {
			lacks = slices.DeleteFunc(lacks, func(id blockID) bool { return id == blockID{0, m.Seq, m.Hash} })
			return len(lacks) > 0
		})
		c.expect(3, fmt.Sprintf("the blocks of a copied key that %v does not hand over, of %d", n, len(confirmed)), lacks, "[]")
	}, 2, 3, 4)
	c.each((*node).kill, 0, 2, 3, 4)
}

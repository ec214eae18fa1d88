package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// greedy has one listed key publish as fast as it can at nodes with little room: beyond a limit that only its
// own network file lacks, and then within the default limits.
func (c *cluster) greedy() {
	const size, rate, burst = 1 << 20, 1_000_000, 40 << 20
	honest, others, glutton := c.nodes[0], []int{0, 1, 2, 3}, c.nodes[5]
	for _, t := range []struct {
		room         int
		limits, note string
	}{
		{200 << 20, fmt.Sprintf("[limits]\nblock_bytes_per_second = %d\n", rate), "producer_over_rate"},
		{100 << 20, "", "producer_over_share"},
	} {
		room := t.room
		c.draw(glutton.index + 1)
		began := c.now()
		text := c.smallNetwork(beta, 0, glutton.index)
		c.writeNetwork(text)
		c.writeNetwork(text+t.limits, others...)
		c.each(func(n *node) { n.start("--disk-limit-mb", fmt.Sprint(room>>20)) }, others...)
		c.raise(glutton.index)
		c.each((*node).awaitReady, others...)
		honest.spread("before the flood", 1, 200_000)
		first := glutton.spread("before its flood", 1, size)

		ctx, cancel := context.WithTimeout(c.ctx, 25*time.Second)
		var wg sync.WaitGroup
		wg.Go(func() {
			for seq := 2; seq <= room/size+10 && pause(ctx, 30); {
				if _, got := glutton.offer(seq, size, "0"); got.status == http.StatusOK || got.Code == "pending" {
					seq++
				}
			}
		})
		seq := 2
		for ; pause(ctx, 1000); seq++ {
			_, got := honest.offer(seq, 200_000, "10s")
			c.expect(2, "an honest publish beside a greedy producer", got, "200")
			c.each(func(n *node) { c.expect(2, n.String()+" is ready beside a greedy producer", n.get("/readyz"), "200") }, others...)
		}
		cancel()
		wg.Wait()
		c.expect(0, "the greedy producer offered more than there is room for", int(glutton.head(glutton))*size > room, true)
		c.expect(2, "a vote beside a greedy producer is heard", c.nodes[1].hears(honest), true)
		c.each(func(n *node) {
			saved, most := int(n.head(glutton))*size, room/2+size
			if t.limits != "" {
				most = min(most, int((c.now()-began).Seconds()*rate)+burst)
			}
			log.Printf("  %v saved %d MiB of the greedy producer", n, saved>>20)
			c.expect(2, fmt.Sprintf("%v saved %d bytes of a greedy producer, of at most %d", n, saved, most), saved <= most, true)
			c.expect(2, n.String()+" notes "+t.note, n.hasNote(t.note), true)
		}, others...)

		// A node that restarts gets ready beside it. Once the key is removed, its blocks stay, even in a store that is nearly full.
		late := c.nodes[others[3]]
		late.kill()
		late.start("--disk-limit-mb", fmt.Sprint(room>>20))
		late.awaitReady()
		honest.spread("after a restart beside a greedy producer", seq, 200_000)
		c.writeNetwork(c.smallNetwork(beta, 0)+t.limits, others...)
		pause(c.ctx, 8000) // to read the file, and to prune
		if t.limits == "" {
			for range room * 2 / 5 / size {
				seq++
				_, got := honest.offer(seq, size, "10s")
				c.expect(2, "an honest publish beside a key that was removed", got, "200")
				pause(c.ctx, 200)
			}
			c.each(func(n *node) {
				c.eventually(2, n.String()+" fills an honest part beside a key that was removed", func() any { return n.head(honest) }, seq)
			}, others...)
		}
		c.each(func(n *node) { n.holdsAll("after their key's removal", []blockID{first}) }, others...)
		id := honest.spread("after the removal", seq+1, 200_000)
		holders := slices.DeleteFunc([]int{1, 2, 3, glutton.index}, func(i int) bool { return c.nodes[i].holds(id) != "yes" })
		c.expect(1, fmt.Sprintf("enough nodes hold a block at its confirmation after the removal (%v)", holders), len(holders) >= beta, true)
		c.everywhere(id, others...)
		c.each((*node).kill, append(others, glutton.index)...)
	}
}

// deletedSegment removes the files that running nodes write to. What is confirmed afterwards must survive a crash.
func (c *cluster) deletedSegment() {
	p := c.nodes[0]
	for _, t := range []struct{ spared, afterMS int }{{1, 0}, {0, 0}, {0, 35_000}} {
		spared, members := t.spared, c.draw(beta+1)
		c.raise(members...)
		ids := []blockID{p.spread("before the deletion", 1, 50_000, members...)}
		pause(c.ctx, t.afterMS)
		for _, i := range members[:len(members)-spared] {
			for _, path := range c.nodes[i].storeFiles("*.seg") {
				must(os.Remove(path))
			}
		}
		// With none spared, block 1 is gone unless a node still has it in memory, and has to be offered again.
		var second blockID
		var got answer
		for try := 0; try < 3 && got.status != http.StatusOK; try++ {
			second, got = p.offer(2, 50_000, "1s")
		}
		log.Printf("  with %d spared, the next publish ends with %v", spared, got)
		if ids = append(ids, second); got.status != http.StatusOK {
			if spared == 0 {
				p.spread("when it is offered again", 1, 50_000)
			}
			p.spread("after the deletion", 2, 50_000)
		}
		c.each((*node).kill, members...)
		for _, i := range members { // Each runs with nobody to ask.
			n := c.nodes[i]
			n.start()
			n.holdsAll("after a deleted segment and a crash", ids)
			n.kill()
		}
	}
}

// peakMemory returns the most memory that the node's process has had, in bytes.
func (n *node) peakMemory() int {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid))
	must(err)
	_, line, _ := strings.Cut(string(text), "VmHWM:")
	var kib int
	_, _ = fmt.Sscan(line, &kib) // A process that has ended has none, and is reported for that.
	return kib << 10
}

// memory stalls 100 uploads and 200 reads of the largest block. The manual allows clients 300 MB.
func (c *cluster) memory() {
	c.draw(1)
	c.raise(0)
	p := c.nodes[0]
	p.spread("on one node", 1, largestBlock)
	before, body := p.peakMemory(), make([]byte, largestBlock-1)
	var wg sync.WaitGroup
	for i := range 300 {
		conn, err := net.Dial("unix", filepath.Join(p.dir, "api.sock"))
		must(err)
		defer conn.Close()
		must(conn.SetDeadline(time.Now().Add(5 * time.Second)))
		if i%3 > 0 {
			fmt.Fprintf(conn, "GET /v1/blocks/%s/1 HTTP/1.1\r\nHost: node\r\n\r\n", p.key)
			continue
		}
		wg.Go(func() {
			fmt.Fprintf(conn, "POST /v1/blocks HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n", largestBlock)
			_, _ = conn.Write(body) // Most are refused.
		})
		pause(c.ctx, 30)
	}
	wg.Wait()
	p.spread("beside stalled clients", 2, 1_500_000)
	added := p.peakMemory() - before
	log.Printf("  stalled clients added %d MB", added/1e6)
	c.expect(0, fmt.Sprintf("stalled clients add at most 300 MB (%d)", added/1e6), added <= 300e6, true)
	p.kill()
}

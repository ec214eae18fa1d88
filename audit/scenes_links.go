package main

import (
	"fmt"
	"log"
	"net"
	"net/http"
	"path/filepath"
)

// slow limits one direction of a node's link, with a queue of 100 ms.
func (n *node) slow(way direction, mbit int) (lift func()) {
	log.Printf("  %v is slowed to %d Mbit/s (direction %d)", n, mbit, way)
	tc, device := []string{"tc"}, fmt.Sprint("v", n.index)
	if way == outbound {
		tc, device = []string{"tc", "-n", fmt.Sprint("n", n.index)}, "eth0"
	}
	system("", append(tc, "qdisc", "add", "dev", device, "root", "tbf", "rate", fmt.Sprint(mbit, "mbit"), "burst", "16k", "latency", "100ms")...)
	return func() { system("", append(tc, "qdisc", "del", "dev", device, "root")...) }
}

// slowLink empties a node behind a link that needs far more than 10 s for the history. Live blocks come first.
func (c *cluster) slowLink() {
	n := c.nodes[c.relays(1)[0]]
	n.kill()
	defer c.outage(false, n.index)() // its stream has to wait for the history
	n.wipe()
	defer n.slow(inbound, 15)()
	n.start()
	pause(c.ctx, 3000)
	for range 3 {
		began := c.now()
		id := c.nodes[scripted].emit(1_500_000)
		for n.holds(id) != "yes" && c.now() < began+reach {
			pause(c.ctx, 20)
		}
		c.expect(2, "a node that is catching up gets a live block within 10 s", n.holds(id), "yes")
		log.Printf("  a live block took %.1f s", (c.now() - began).Seconds())
	}
	c.expect(2, "a node that is catching up", n.get("/readyz"), "503 not_ready")
	c.expect(2, "it denies a block", n.get("/v1/blocks/"+c.nodes[scripted].key+"/999999"), "503 not_ready")
}

// unsent has blocks stranded on their producer: first with a disk that is kept, then with one that is lost.
func (c *cluster) unsent() {
	p := c.nodes[scripted]
	heal := c.cut(bothWays, scripted)
	var (
		id   blockID
		body []byte
	)
	for range 3 {
		var got answer
		id.Seq, body = p.draft(100_000)
		id, got = p.publish(numbered(id.Seq), body, "100ms")
		c.expect(1, "a publish that nobody else can save", got, "504 pending")
	}
	p.kill()
	p.start()
	heal()
	c.residents[seeds[0]].await(id) // with no request repeated
	p.confirm(numbered(id.Seq), body)

	// The header and a little of the body get out. If a peer kept the header, the number needs the explicit call.
	lift := p.slow(outbound, 8)
	seq, body := p.draft(largestBlock)
	_, got := p.publish(attempt{blockID: blockID{Seq: seq}, Stranded: true}, body, "1s")
	c.expect(1, "a publish on a slow link", got, "504 pending")
	p.kill()
	p.wipe()
	lift()
	p.start()
	p.awaitReady()
	body = c.noise(1000, -6, seq)
	if _, got = p.publish(numbered(seq), body, "10s"); got.status == http.StatusConflict {
		c.expect(1, "the number that a publish names as lost", fmt.Sprint(got, got.Lost), fmt.Sprint("409 lost_block ", seq))
		p.publish(numbered(seq), body, "10s&replace=true")
	}
	p.confirm(numbered(seq), body)
}

// stall opens both streams of a node and never reads them.
func (n *node) stall() {
	for _, stream := range []string{"blocks", "votes"} {
		conn, err := net.Dial("unix", filepath.Join(n.dir, "api.sock"))
		must(err)
		fmt.Fprintf(conn, "GET /v1/events/%s HTTP/1.1\r\nHost: node\r\n\r\n", stream)
		go func() {
			<-n.c.ctx.Done()
			conn.Close()
		}()
	}
}

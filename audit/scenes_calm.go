package main

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log"
	"math/big"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

const largestBlock = 16 << 20

// smallOrderKey is a key for which anybody can sign.
var smallOrderKey = strings.Repeat("0", 64)

// boot starts a fresh network, its bootstrap nodes last, and the applications.
func (c *cluster) boot() {
	ctx := c.ctx
	c.writeNetwork(c.lists(append([]int{scripted, forker}, steady...), voters))
	for _, n := range c.nodes {
		a := c.newApp("the application of "+n.String(), n.index)
		a.byPositions = n.index%3 == 2
		c.residents = append(c.residents, a)
		go a.stay(ctx, n)
		go n.hear(ctx, false)
		go n.hear(ctx, true)
	}
	for i := range 4 {
		a := c.newApp(fmt.Sprint("rover ", i), -1)
		a.byPositions = i >= 2
		c.apps = append(c.apps, a)
		go a.rove(ctx, rand.New(rand.NewPCG(c.seed, uint64(100+i))), i%2 == 0)
	}
	for i := len(c.nodes) - 1; i >= 0; i-- {
		c.nodes[i].start()
	}
	c.settle()
	c.each((*node).stall, c.relays(4)...)
}

// buckets counts a node's non-empty buckets. An ID is the SHA-256 of the key.
func (c *cluster) buckets(n *node) int {
	id := func(n *node) *big.Int {
		key, err := hex.DecodeString(n.key)
		must(err)
		sum := sha256.Sum256(key)
		return new(big.Int).SetBytes(sum[:])
	}
	distances := map[int]bool{}
	for _, other := range c.nodes {
		distances[new(big.Int).Xor(id(n), id(other)).BitLen()] = true
	}
	return len(distances) - 1
}

// measureUploads publishes single blocks into a quiet network.
func (c *cluster) measureUploads() {
	read := func() []sent {
		all := make([]sent, len(c.nodes))
		c.each(func(n *node) {
			// The two counts cannot be read at one instant, so they are read while the node sends next to nothing.
			for range 100 {
				wire := c.wireBytes()[n.index]
				s := n.status().Traffic.Sent
				all[n.index] = sent{Wire: wire, Live: s["live"], Repair: s["repair"] + s["catch_up"], Other: s["control"] + s["votes"]}
				if pause(c.ctx, 20); c.wireBytes()[n.index]-wire < 2000 {
					return
				}
			}
		})
		return all
	}
	pause(c.ctx, 3000)
	before := read()
	for _, size := range []int{1, 1200, smallBlock, 300_000, 1_500_000, largestBlock} {
		c.nodes[scripted].emit(size)
		c.settle()
		pause(c.ctx, 1000)
		u, total := upload{Producer: scripted, Size: size}, int64(0)
		after := read()
		for i, s := range after {
			b := before[i]
			u.Nodes = append(u.Nodes, sent{s.Wire - b.Wire, s.Live - b.Live, s.Repair - b.Repair, s.Other - b.Other, c.buckets(c.nodes[i])})
			total += s.Wire - b.Wire
		}
		before = after
		log.Printf("  %d bytes: a mean of %.2f block sizes on the wire, keepalives included", size, float64(total)/float64(len(c.nodes)*max(size, smallBlock)))
		c.edit(func(r *record) { r.Uploads = append(r.Uploads, u) })
	}
}

// badInput sends what has to be refused. The checker then finds none of it delivered.
func (c *cluster) badInput() {
	p, relay, voter := c.nodes[scripted], c.nodes[c.relays(1)[0]], c.nodes[voters[1]]
	p.emit(10)
	p.emit(10)
	c.settle()
	blocks, cursor, one := "/v1/blocks/"+p.key, p.get("/v1/checkpoint").Cursor, []byte("x")
	for _, t := range []struct {
		n       *node
		request string
		body    []byte
		want    string
	}{
		{p, "POST /v1/blocks", nil, "400 invalid"},
		{p, "POST /v1/blocks", make([]byte, largestBlock+1), "413 too_large"},
		{p, "POST /v1/blocks?seq=0", one, "400 invalid"},
		{p, "POST /v1/blocks?seq=", one, "400 invalid"},
		{p, "POST /v1/blocks?seq=-1", one, "400 invalid"},
		{p, "POST /v1/blocks?seq=1;wait=1s", one, "400 invalid"},
		{p, "POST /v1/blocks?seq=%zz", one, "400 invalid"},
		{p, "POST /v1/blocks?seq=18446744073709551616", one, "400 invalid"},
		{p, "POST /v1/blocks?seq=18446744073709551615", one, "409 wrong_seq"},
		{p, "POST /v1/blocks?seq=2", one, "409 wrong_seq"},
		{p, fmt.Sprint("POST /v1/blocks?seq=", c.next[scripted]+2), one, "409 wrong_seq"},
		{p, "POST /v1/blocks?sequence=1", one, "400 invalid"},
		{p, "POST /v1/blocks?wait=soon", one, "400 invalid"},
		{p, "DELETE /v1/blocks", nil, "405 method_not_allowed"},
		{relay, "POST /v1/blocks", one, "403 not_listed"},
		{relay, "POST /v1/votes", one, "403 not_listed"},
		{relay, "GET /v2/status", nil, "404 not_found"},
		{relay, "GET " + blocks + "/999999", nil, "404 not_found"},
		{relay, "GET " + blocks + "/1?hash=abc", nil, "400 invalid"},
		{relay, "GET " + blocks + "/0", nil, "400 invalid"},
		{relay, "GET /v1/blocks/" + relay.key + "/1", nil, "404 not_found"},
		{relay, "GET /v1/blocks/abc/1", nil, "400 invalid"},
		{relay, "GET /v1/events/blocks?after=" + cursor[:len(cursor)-3], nil, "400 invalid"},
		{relay, "GET /v1/events/blocks?after=yesterday", nil, "400 invalid"},
		{relay, "GET /v1/events/blocks?consumer=nobody", nil, "404 not_found"},
		{relay, "PUT /v1/consumers/-dash", nil, "400 invalid"},
		{relay, "PUT /v1/consumers/" + strings.Repeat("n", 65), nil, "400 invalid"},
		{relay, "POST /v1/consumers/nobody/ack", []byte(`{"cursor":"` + cursor + `"}`), "404 not_found"},
		{relay, "POST /v1/events/blocks", []byte(`{"positions":[{"producer":"abc","seq":1}]}`), "400 invalid"},
		{relay, "POST /v1/events/blocks", []byte(`{"cursor":"yesterday"}`), "400 invalid"},
		{relay, "GET /v1/events/votes?window=wide", nil, "400 invalid"},
		{relay, "PUT /v1/members", []byte(`{"producers":["abc"],"voters":[]}`), "400 invalid"},
		{relay, "PUT /v1/members", []byte(`{"producers":["` + smallOrderKey + `"],"voters":[]}`), "400 invalid"},
		{p, "POST /v1/blocks?label=" + strings.Repeat("l", 65), one, "400 invalid"},
		{p, "POST /v1/blocks?producer=" + c.nodes[forker].key, one, "403 not_listed"},
		{p, fmt.Sprint("POST /v1/blocks?replace=true&seq=", c.next[scripted]+2), one, "409 wrong_seq"},
		{voter, "POST /v1/votes", nil, "400 invalid"},
		{voter, "POST /v1/votes", make([]byte, 1025), "413 too_large"},
		{voter, "POST /v1/votes/batch", []byte(`{"votes":["YQ==",""]}`), "400 invalid"},
		{voter, "POST /v1/votes/batch", []byte(`{"votes":["YQ==","?"]}`), "400 invalid"},
		{voter, "POST /v1/votes/batch", []byte(`{"votes":["YQ=="]}{"votes":["Yg=="]}`), "400 invalid"},
		{voter, "POST /v1/votes/batch", []byte(`{"votes":[]}`), "400 invalid"},
	} {
		method, path, _ := strings.Cut(t.request, " ")
		c.expect(0, fmt.Sprintf("%.100s with %.40q", t.request, t.body), t.n.call(method, path, t.body), t.want)
	}
	c.eventually(0, "a version that nobody has, once the peers have been asked", func() any { return relay.get(blocks + "/1?hash=" + digest(nil)) }, "404 not_found")

	// An upload that breaks off must not become a shorter block.
	conn, err := net.Dial("unix", filepath.Join(p.dir, "api.sock"))
	must(err)
	fmt.Fprint(conn, "POST /v1/blocks HTTP/1.1\r\nHost: node\r\nContent-Length: 100\r\n\r\nhalf")
	conn.Close()

	// The address is that of the audit's own node, and no route leads out of its namespaces.
	conn, err = net.Dial("udp", address(p.index)+":7400")
	must(err)
	for i := range 2000 {
		_, _ = conn.Write(c.noise(i%1400, -2, uint64(i)))
	}
	conn.Close()

	wrongKey := filepath.Join(c.dir, "wrong.toml")
	must(os.WriteFile(wrongKey, []byte("up_mbits = 20\n"), 0o600))
	for what, words := range map[string][]string{
		"a data folder in use": {"node", "--network", p.networkFile(), "--listen", "127.0.0.1:0", "--no-port-mapping"},
		"an empty data folder": {"init", "--data", ""},
		"a wrong config key":   {"status", "--config", wrongKey},
		"an empty block":       {"publish", "-"},
		"a missing file":       {"publish", filepath.Join(c.dir, "absent")},
		"a wrong number":       {"publish", "--seq", "1", wrongKey},
		"number 0":             {"publish", "--seq", "0", wrongKey},
		"a broken cursor":      {"follow", "--after", cursor[1:]},
	} {
		_, code := p.command(nil, words[0], words[1:]...)
		c.expect(0, "the command fails on "+what, code == 1 || code == 2, true)
	}
	key, _ := p.command(nil, "init")
	c.expect(0, "a second init keeps the key", key, p.key+"\n")
	info, err := os.Stat(filepath.Join(p.dir, "api.sock"))
	must(err)
	c.expect(0, "others' rights to the socket", int(info.Mode().Perm()&0o077), 0)
	p.emit(10)
}

// bursts publishes in every hurried way, and then casts 5,000 votes a second beside blocks.
func (c *cluster) bursts() {
	p := c.nodes[scripted]
	early, earlyBody := p.draft(1)
	p.confirm(numbered(early), earlyBody)
	for range 60 {
		seq, body := p.draft(1 + c.rng.IntN(30_000))
		_, got := p.publish(numbered(seq), body, "0")
		c.expect(1, "a publish that does not wait is taken", got.status == http.StatusOK || got.Code == "pending", true)
	}
	p.emit(1)

	var wg sync.WaitGroup
	for range 20 {
		_, body := p.draft(100 + c.rng.IntN(200_000))
		wg.Go(func() { p.publish(attempt{Proper: true}, body, "10s") })
	}
	wg.Wait()

	// Ten requests race for one number with five bodies. The checker allows one winner.
	seq, _ := p.draft(0)
	for i := range 10 {
		wg.Go(func() { p.publish(numbered(seq), c.noise(5000+i/2, -3, 0), "10s") })
	}
	wg.Wait()
	p.confirm(numbered(early), earlyBody)

	seq, body := p.draft(largestBlock)
	for range 2 {
		a := attempt{blockID: blockID{Seq: seq}, Proper: true, From: c.now()}
		out, code := p.command(body, "publish", "--seq", fmt.Sprint(seq), "-")
		got := answer{}
		if code == 0 && json.Unmarshal([]byte(out), &got.message) == nil {
			got.status = http.StatusOK
		}
		p.published(a, body, got)
	}
	c.settle()

	// Two producers at once, each with large blocks back to back.
	for _, n := range []*node{p, c.nodes[forker]} {
		seq, body := n.draft(8 << 20)
		next, more := n.draft(4 << 20)
		wg.Go(func() {
			n.publish(numbered(seq), body, "0")
			n.confirm(numbered(next), more)
		})
	}
	wg.Wait()
	c.settle()

	for _, i := range voters {
		wg.Go(func() {
			tick := time.NewTicker(30 * time.Millisecond)
			defer tick.Stop()
			for range 130 {
				<-tick.C
				c.nodes[i].vote(50)
			}
		})
	}
	for range 2 {
		pause(c.ctx, 1200)
		p.emit(1_500_000)
	}
	wg.Wait()
	pause(c.ctx, int(voteWindow.Milliseconds()))
}

// token restarts a node with a TCP listener, inside the audit's namespaces.
func (c *cluster) token() {
	n := c.nodes[c.relays(1)[0]]
	n.stop(syscall.SIGTERM)
	n.start("--api", address(n.index)+":7399")
	token, err := os.ReadFile(filepath.Join(n.dir, "api.token"))
	must(err)
	direct := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: recovery}
	for header, want := range map[string]int{"": 401, "Bearer ": 401, "Bearer wrong": 401, "Bearer " + strings.TrimSpace(string(token)): 200} {
		for _, path := range []string{"/v1/status", "/metrics"} {
			request, err := http.NewRequest(http.MethodGet, "http://"+address(n.index)+":7399"+path, nil)
			must(err)
			request.Header.Set("Authorization", header)
			got := 0
			if response, err := direct.Do(request); err == nil {
				got = response.StatusCode
				response.Body.Close()
			}
			c.expect(0, fmt.Sprintf("%s over TCP with %.9q", path, header), got, want)
		}
	}
}

// changeLists retires a producer and lists a new one, on running nodes, after a file with a mistake.
func (c *cluster) changeLists() {
	old, fresh, joiner := c.nodes[forker], c.nodes[newcomer], c.nodes[c.relays(1)[0]]
	last := old.emit(2000)
	c.writeNetwork("name = \"audit\"\nproducers = [\"")
	pause(c.ctx, 4500)
	c.nodes[scripted].emit(100)

	// The new file reaches the relays only after the new producer's first block.
	text := c.lists(append([]int{scripted, newcomer}, steady...), append([]int{newcomer}, voters...)) +
		fmt.Sprintf("[limits]\nvotes_per_second = %d\n[[retired]]\nkey = %q\nseq = %d\nhash = %q\n", voteBurst/2, old.key, last.Seq, last.Hash)
	c.writeNetwork(text, 0, 1, 2, 3, 4, 5, 6, 7)
	pause(c.ctx, 4500)
	fresh.emit(100_000)
	c.writeNetwork(text)
	pause(c.ctx, 4500)
	_, got := old.publish(numbered(last.Seq+1), []byte("more"), "2s")
	c.expect(3, "a retired producer publishes", got, "403 not_listed")
	c.expect(0, "a new voter votes", fresh.vote(3), "202")
	got = fresh.vote(10 * voteBurst)
	c.expect(5, "a batch over the limit", fmt.Sprint(got, got.Accepted >= voteBurst-3), "429 busy true")
	pause(c.ctx, int(voteWindow.Milliseconds()))

	joiner.kill()
	joiner.wipe()
	joiner.start()
	c.replay(joiner, "after a retirement", "")
}

package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const (
	// lateAfter is the time from which a block gets a line in the log.
	lateAfter = 1500 * time.Millisecond
	// latencySlack is how far, in seconds, a node's figure for a block may be from the audit's, which includes both HTTP requests.
	latencySlack = 0.25
	// voteWait is the documented time for which a cast may wait, and requestSlack what the audit allows for the request itself.
	voteWait, requestSlack = 2 * time.Second, 500 * time.Millisecond
)

// latencies returns the node's histogram: how many blocks it has within each bound, and the sum of their seconds.
func (n *node) latencies() (within map[float64]float64, sum float64) {
	within = map[float64]float64{}
	lines := regexp.MustCompile(`(?m)^larkcast_block_latency_seconds_(?:sum|bucket\{le="(.*)"\}) (.*)$`)
	for _, line := range lines.FindAllStringSubmatch(string(n.get("/metrics").body), -1) {
		value, err := strconv.ParseFloat(line[2], 64)
		must(err)
		if line[1] == "" {
			sum = value
			continue
		}
		bound, err := strconv.ParseFloat(line[1], 64)
		must(err)
		within[bound] = value
	}
	return within, sum
}

// lateLines counts the log's lines that give a late block's number, time and cause.
func (n *node) lateLines() int {
	text, err := os.ReadFile(n.dir + ".log")
	must(err)
	return len(regexp.MustCompile(`"late block".* seq=\d+ .*seconds=[\d.]+ cause=\w+`).FindAll(text, -1))
}

// latency times ten blocks in a row from the publish call to a node's stream, and compares /metrics and the log with that.
func (c *cluster) latency() {
	const blocks = 10
	members, p, n := c.draw(5), c.nodes[0], c.nodes[4]
	c.raise(members...)
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	arrivals := make(chan moment, blocks)
	go n.listen(ctx, "/v1/events/blocks", "", func(m message) bool {
		if m.Event == "block" {
			arrivals <- c.now()
		}
		return true
	})
	seq := 0
	for _, t := range []struct {
		how   string
		size  int
		delay func() (lift func())
	}{
		{"on time", 100_000, func() func() { return func() {} }},
		{"cut off", 100_000, func() func() { return c.cut(bothWays, n.index) }},
		{"deaf", 1000, func() func() { return c.cut(inbound, n.index) }},
		{"paused", 1000, func() func() {
			n.suspend()
			return n.wake
		}},
		{"paused, with large blocks", 1_500_000, func() func() {
			n.suspend()
			return n.wake
		}},
	} {
		pause(c.ctx, 3000)
		before, sumBefore := n.latencies()
		linesBefore, lift := n.lateLines(), t.delay()
		var calls []moment
		for range blocks {
			seq++
			body := c.noise(t.size, -7, uint64(seq))
			calls = append(calls, c.now())
			c.expect(1, "a publish while a node is "+t.how, p.post("/v1/blocks", body), "200")
		}
		pause(c.ctx, 3000)
		lift()
		var measured []float64
		var sum float64
		for _, call := range calls {
			select {
			case at := <-arrivals:
				measured, sum = append(measured, (at-call).Seconds()), sum+(at-call).Seconds()
			case <-time.After(reach):
			}
		}
		pause(c.ctx, 500)
		after, sumAfter := n.latencies()
		mean, reported := sum/blocks, (sumAfter-sumBefore)/blocks
		log.Printf("  %s: a mean of %.3f s measured, and %.3f s reported", t.how, mean, reported)
		c.expect(0, "blocks that arrived and that were timed, "+t.how, fmt.Sprint(len(measured), after[math.Inf(1)]-before[math.Inf(1)]), "10 10")
		c.expect(0, fmt.Sprintf("the mean latency %s is right (%.3f s, and %.3f s measured)", t.how, reported, mean), math.Abs(reported-mean) <= latencySlack, true)
		fits := func(count int, bound float64) bool {
			return countWithin(measured, bound-latencySlack) <= count && count <= countWithin(measured, bound+latencySlack)
		}
		for bound := range after {
			count := int(after[bound] - before[bound])
			c.expect(0, fmt.Sprintf("%d blocks within %v s, %s, fits %.2f", count, bound, t.how, measured), fits(count, bound), true)
		}
		lines := n.lateLines() - linesBefore
		c.expect(0, fmt.Sprintf("%d lines for late blocks, %s, fit %.2f", lines, t.how, measured), fits(blocks-lines, lateAfter.Seconds()), true)
	}
	c.each((*node).kill, members...)
}

func countWithin(seconds []float64, bound float64) int {
	return len(slices.DeleteFunc(slices.Clone(seconds), func(s float64) bool { return s > bound }))
}

// refusesToStart requires that the node ends at once with an error that has some word.
func (n *node) refusesToStart(what, word string, flags ...string) {
	cmd := n.daemon(flags...)
	var out bytes.Buffer
	cmd.Stderr = &out
	must(cmd.Start())
	defer time.AfterFunc(reach, func() { _ = cmd.Process.Kill() }).Stop()
	_ = cmd.Wait() // The exit code is judged.
	n.c.expect(0, fmt.Sprintf("a node refuses to start with %s, and names it (%.200q)", what, &out),
		cmd.ProcessState.ExitCode() > 0 && bytes.Contains(out.Bytes(), []byte(word)), true)
}

// settings gives a node empty and zero-padded settings, and small files with one flipped bit or none at all.
func (c *cluster) settings() {
	c.draw(1)
	n := c.nodes[0]
	for _, name := range []string{"sentries", "bootstrap", "checkpoint", "private-peers", "advertise", "api"} {
		n.refusesToStart("an empty --"+name, name, "--"+name, "")
	}
	n.start("--disk-limit-mb", "0100")
	n.awaitReady()
	c.expect(0, "the MiB of --disk-limit-mb 0100", n.status().Disk.Limit>>20, 100)
	lists := memberLists{Producers: []string{n.key}, Voters: []string{n.key}}
	n.setMembers(lists)
	n.call(http.MethodPut, "/v1/consumers/books", nil)
	n.stop(syscall.SIGTERM)
	for _, name := range []string{"members", "node.key", "store/consumers.log"} {
		path := filepath.Join(n.dir, name)
		text, err := os.ReadFile(path)
		must(err)
		if name != "store/consumers.log" { // which has a second copy
			for range 10 {
				flipped, at := slices.Clone(text), c.rng.IntN(len(text)-1)
				flipped[at] ^= 1 << c.rng.IntN(4)
				must(os.WriteFile(path, flipped, 0o600))
				n.refusesToStart(fmt.Sprintf("a flipped bit in byte %d of %s", at, name), name)
			}
		}
		must(os.Remove(path))
		n.refusesToStart("no "+name, filepath.Base(name))
		must(os.WriteFile(path, text, 0o600))
	}
	c.raise(0)
	c.expect(0, "the members once the files are back", n.members(), lists)
	c.expect(3, "the consumer once the files are back", bytes.Contains(n.get("/v1/consumers").body, []byte("books")), true)
	n.kill()
}

// loudVoter offers 5,000 votes a second at a node with a slow uplink. What it accepts must reach the others.
func (c *cluster) loudVoter() {
	members, voter := c.draw(16), c.nodes[0]
	c.raise(members...)
	defer c.outage(false, voter.index)() // It may refuse, and the promise's shares are checked here.
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	for _, i := range members[1:] {
		go c.nodes[i].hear(ctx, false)
	}
	for _, mbit := range []int{10, 2} {
		lift := voter.slow(outbound, mbit)
		pause(c.ctx, 1000)
		first := 0
		c.edit(func(r *record) { first = len(r.Casts) })
		var wg sync.WaitGroup
		for end := c.now() + reach; c.now() < end; pause(c.ctx, 20) {
			wg.Go(func() { voter.vote(100) })
		}
		wg.Wait()
		c.until(c.now() + voteWindow + time.Second)
		lift()
		accepted, heard := 0, make([]int, len(members))
		c.edit(func(r *record) {
			for _, v := range r.Casts[first:] {
				if v.Status == http.StatusAccepted {
					accepted++
				}
			}
			for _, h := range r.Hearings {
				heard[h.Node] += len(slices.DeleteFunc(slices.Clone(h.Votes), func(id int) bool { return id < first }))
			}
		})
		pairs := 0
		for _, count := range heard {
			pairs += count
		}
		share, worst := float64(pairs)/float64(accepted*(len(members)-1)), float64(slices.Min(heard[1:]))/float64(accepted)
		what := fmt.Sprintf("%d votes accepted at %d Mbit/s reach %.4f of the pairs, and %.4f at the worst node", accepted, mbit, share, worst)
		log.Print("  ", what)
		c.expect(5, what, share >= 0.999 && worst >= 0.99, true)
	}
	c.each((*node).kill, members...)
}

// cutVoter casts at a node that can no longer send. It must hold casts back for the stated time at most, then refuse them,
// and say that those which it took have not spread. Once healed it must vote again.
func (c *cluster) cutVoter() {
	members, voter := c.draw(5), c.nodes[0]
	c.raise(members...)
	c.acquaint(members...)
	cast := func(count int) (answer, moment) {
		votes := make([][]byte, count)
		for i := range votes {
			votes[i] = c.noise(1000, i, uint64(c.now()))
		}
		began := c.now()
		got := voter.post("/v1/votes/batch", encode(map[string]any{"votes": votes}))
		return got, c.now() - began
	}
	for range 10 {
		got, took := cast(1)
		c.expect(5, fmt.Sprintf("a quiet voter takes a vote at once (%v after %v)", got, took), got.Accepted == 1 && took < requestSlack, true)
		pause(c.ctx, 200)
	}
	c.expect(5, "a healthy voter has the note votes_unspread", voter.hasNote("votes_unspread"), false)

	heal := c.cut(outbound, voter.index)
	accepted, refusals, longest := 0, 0, moment(0)
	for end := c.now() + 2*voteWindow; c.now() < end; pause(c.ctx, 100) {
		got, took := cast(100)
		accepted += got.Accepted
		longest = max(longest, took)
		if got.status == http.StatusTooManyRequests || got.status == http.StatusServiceUnavailable {
			refusals++
		}
	}
	log.Printf("  %d votes accepted, %d requests refused, and the longest took %v", accepted, refusals, longest)
	c.expect(5, "a voter that cannot send refuses casts", refusals > 0, true)
	c.expect(5, fmt.Sprintf("a cast waits for the stated time at most (%v)", longest), longest <= voteWait+requestSlack, true)
	c.eventually(5, fmt.Sprintf("whether a voter says that its %d votes have not spread", accepted), func() any {
		return voter.hasNote("votes_unspread")
	}, accepted > 0)
	heal()
	c.eventually(5, "a vote is heard after the voter's cut", func() any { return c.nodes[1].hears(voter) }, true)
	c.each((*node).kill, members...)
}

// loneGreedy has the only active producer publish far over its rate. The honest nodes must stay ready, hold it to
// its limit, and then carry another producer's first block and a vote.
func (c *cluster) loneGreedy() {
	const size, rate, burst = 2_000_000, 1_000_000, 40 << 20
	members, honest, glutton := c.draw(6), c.nodes[0], c.nodes[5]
	text, began := c.smallNetwork(beta, 0, glutton.index), c.now()
	c.writeNetwork(text)
	c.writeNetwork(text+fmt.Sprintf("[limits]\nblock_bytes_per_second = %d\n", rate), members[:5]...)
	c.raise(members...)
	for seq := 1; seq <= 100; seq++ {
		glutton.offer(seq, size, "0")
		pause(c.ctx, 300)
		c.each(func(n *node) {
			c.expect(2, n.String()+" is ready beside a lone greedy producer", n.get("/readyz"), "200")
		}, members[:5]...)
	}
	c.expect(2, "an honest first block beside a lone greedy producer", honest.say("first", "wait=10s"), 1)
	c.expect(2, "a vote beside a lone greedy producer is heard", c.nodes[1].hears(honest), true)
	c.each(func(n *node) {
		saved, most := int(n.head(glutton))*size, int((c.now()-began).Seconds()*rate)+burst
		c.expect(2, fmt.Sprintf("%v saved %d bytes of a lone greedy producer, of at most %d", n, saved, most), saved <= most, true)
	}, members[:5]...)
	c.each((*node).kill, members...)
}

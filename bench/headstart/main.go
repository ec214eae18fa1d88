// Command headstart times blocks whose transactions the nodes already hold in their own pools. It starts one process for each
// node, on loopback, behind the lab's shaper, and checks every byte that they deliver.
//
// Pools are filled at no cost, each lacking 1 to 10%, unless -topic has the transactions carried on the same links.
package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"github.com/larkcast/larkcast/bench/internal/rig"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

var (
	nodes   = flag.Int("nodes", 30, "how many")
	blocks  = flag.Int("blocks", 6, "how many are measured")
	file    = flag.String("block", "", "a file with a raw Bitcoin block, in place of random transactions of 100 to 700 bytes")
	size    = flag.Int("size", 1_500_000, "of a random block")
	private = flag.Float64("private", 0.1, "the share of the transactions that only the producer has")
	plain   = flag.Bool("plain", false, "publish without spans")
	topic   = flag.Bool("topic", false, "have a tenth of the nodes post the transactions, at an even rate")
	age     = flag.Duration("age", 500*time.Millisecond, "with -topic, how long before its publish a block's last transaction is posted")
	seed    = flag.Uint64("seed", 0, "of the links: by default a new one")
	links   = flag.String("links", "scenarios/larkspur.toml", "a scenario's file, for its links, regions and NAT")
)

func main() {
	flag.Parse()
	s := rig.Must(scenario.Load(*links))
	s.Seed, s.Nodes, s.Blocks.Producers = cmp.Or(*seed, rig.Seed()), *nodes, 1
	p, t := rig.Must(plan.New(s)), load()
	if rig.Index() >= 0 {
		runNode(p, t)
		return
	}
	outputs := make([]bytes.Buffer, *nodes)
	rig.Run(*nodes, []int{p.Slots[0].Producer}, func(ctx context.Context, node int, line []string) *exec.Cmd {
		c := exec.CommandContext(ctx, line[0], line[1:]...)
		c.Stdout = &outputs[node]
		return c
	})
	var delays []time.Duration
	sums := map[string]float64{}
	for i := range outputs {
		var r result
		rig.Must(0, json.Unmarshal(outputs[i].Bytes(), &r))
		if i != p.Slots[0].Producer {
			delays = append(delays, r.Delays...)
		}
		for name, count := range r.Bytes {
			sums[name] += float64(count) / float64(*blocks*len(t.body)*(*nodes-1))
		}
	}
	slices.Sort(delays)
	percentile := func(p int) float64 { return delays[(len(delays)-1)*p/100].Seconds() }
	fmt.Printf("%d bytes, %d public transactions: p50/p95/max %.3f/%.3f/%.3f s; in blocks for each delivery: known %.2f, upload %.2f, topic's upload %.2f\n",
		len(t.body), len(t.public), percentile(50), percentile(95), percentile(100), sums["known"], sums["live"]+sums["repair"]+sums["catch_up"], sums["streams"])
}

// Command topics measures how transactions spread on a topic. It starts one process for each subscriber, on loopback, behind the lab's shaper.
//
// A tenth of the nodes post, the busiest twice as much as the second, and so on. Sends are counted against the seconds before the first post.
// With -loud, other nodes also post as fast as they may, and the figures are still those of the first ones' messages.
// With -topics, each node reads a few of many: see many.go.
package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/larkcast/larkcast/bench/internal/rig"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

var (
	nodes    = flag.Int("nodes", 40, "how many")
	rate     = flag.Float64("rate", 2000, "messages a second, of all posters together")
	size     = flag.Int("size", 250, "of a message")
	duration = flag.Duration("duration", 20*time.Second, "of the posting")
	loud     = flag.Int("loud", 0, "how many further nodes post as fast as they may")
	blocks   = flag.Int("blocks", 0, "the size of a block to publish every 3 s")
	seed     = flag.Uint64("seed", 0, "of the links: by default a new one")
	links    = flag.String("links", "", "a scenario's file, for its links, regions and NAT, in place of 100 Mbit/s and 80 ms round trips for all")
)

// topology returns the links, and a node that others can reach.
func topology() (t *link.Topology, hub int) {
	if *links == "" {
		return &link.Topology{
			Seed: rig.Seed(), Regions: []scenario.Region{{RTTMs: []float64{76}}}, Places: make([]link.Place, *nodes),
			Classes: []scenario.Link{{Name: "all", UpMbit: 100, DownMbit: 100, AccessMs: 1, QueueMs: 50, MTU: 1280}},
		}, 0
	}
	s := rig.Must(scenario.Load(*links))
	s.Seed, s.Nodes, s.Blocks.Producers = cmp.Or(*seed, rig.Seed()), *nodes, 1
	p := rig.Must(plan.New(s))
	return p.Topology(), p.Bootstrap()[0]
}

func main() {
	flag.Parse()
	t, hub := topology()
	if rig.Index() >= 0 && *topicCount > 0 {
		runMember(t, hub)
		return
	} else if rig.Index() >= 0 {
		runNode(t, hub)
		return
	}
	outputs := make([]bytes.Buffer, *nodes)
	rig.Run(*nodes, []int{hub}, func(ctx context.Context, node int, line []string) *exec.Cmd {
		c := exec.CommandContext(ctx, line[0], line[1:]...)
		c.Stdout = &outputs[node]
		return c
	})
	if *topicCount > 0 {
		all := make([]diary, *nodes)
		for i := range all {
			rig.Must(0, json.Unmarshal(outputs[i].Bytes(), &all[i]))
		}
		reportMany(all)
		return
	}
	all, byClass, posted := make([]result, *nodes), map[string][]result{}, 0
	for i := range all {
		rig.Must(0, json.Unmarshal(outputs[i].Bytes(), &all[i]))
		byClass[t.Class(i).Name] = append(byClass[t.Class(i).Name], all[i])
		posted += all[i].Posted
	}
	byClass["all"] = all
	fmt.Printf("%d messages to %d subscribers. Costs are a node's mean, and the highest.\n", posted, *nodes)
	for _, class := range slices.Sorted(maps.Keys(byClass)) {
		report(class, byClass[class], posted)
	}
	counts := map[string]uint64{}
	for _, r := range all {
		for name, count := range r.Counts {
			if strings.HasPrefix(name, "topic_") || strings.HasPrefix(name, "stream_") {
				counts[name] += count
			}
		}
	}
	fmt.Println(counts)
	fmt.Print("The longest delay of each second's messages:")
	for second := range all[0].Slowest {
		worst := slices.MaxFunc(all, func(a, b result) int { return cmp.Compare(a.Slowest[second], b.Slowest[second]) })
		fmt.Printf(" %.1f", worst.Slowest[second].Seconds())
	}
	fmt.Println()
}

func report(class string, results []result, posted int) {
	var within [steps]float64 // the share of all deliveries that are owed
	for _, r := range results {
		arrived := 0
		for i, count := range r.Delays {
			arrived += count
			within[i] += float64(arrived) / float64(posted*len(results))
		}
	}
	quantile := func(q float64) string {
		if i := slices.IndexFunc(within[:steps-1], func(share float64) bool { return share >= q }); i >= 0 {
			return fmt.Sprintf("%.2f", float64(i+1)*step.Seconds())
		}
		return "-"
	}
	cost := func(digits int, of func(result) float64) string {
		sum, most := 0.0, 0.0
		for _, r := range results {
			sum, most = sum+of(r), max(most, of(r))
		}
		return fmt.Sprintf("%.*f (%.*f)", digits, sum/float64(len(results)), digits, most)
	}
	fmt.Printf("%-5s %.3f%% came, %.3f%% within 2 s; p50/p95/p99.9 %s/%s/%s s; upload %s, more sends %s, peers %s, cores %s, MB %s, lag in ms %s\n",
		class, 100*within[steps-1], 100*within[2*time.Second/step-1], quantile(0.5), quantile(0.95), quantile(0.999),
		cost(2, func(r result) float64 { return r.Upload }), cost(0, func(r result) float64 { return r.MoreSends }),
		cost(1, func(r result) float64 { return float64(r.Peers) }), cost(3, func(r result) float64 { return r.Cores }),
		cost(0, func(r result) float64 { return float64(r.ResidentMB) }), cost(0, func(r result) float64 { return 1000 * r.Lag }))
}

package timing

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var (
	scenarioName = flag.String("scenario", "", "the scenario for BenchmarkAccuracy, such as larkspur")
	nodes        = flag.Int("nodes", 500, "its size")
	seed         = flag.Int("seed", 1, "its seed")
	blockSize    = flag.Int("block-size", 1_500_000, "its blocks' bytes")
	liarEvery    = flag.Int("liar-every", 0, "makes every nth node that is no producer lie about ages")
	falseAge     = flag.Duration("false-age", 0, "the age that liars give every block")
)

// BenchmarkAccuracy prints how far the nodes' own figures are from the truth.
func BenchmarkAccuracy(b *testing.B) {
	if *scenarioName == "" {
		b.Skip("needs -scenario")
	}
	trial := load(b, *scenarioName, fmt.Sprint("nodes=", *nodes), fmt.Sprint("seed=", *seed), fmt.Sprint("blocks.size=", *blockSize))
	if *liarEvery > 0 {
		lie(trial, func(node int) bool { return node%*liarEvery == 0 && !trial.Plan.Nodes[node].Producer }, *falseAge)
	}
	var truths, figures, misses []time.Duration
	counts := map[string]int{}
	for _, s := range measure(b, trial) {
		if s.live() {
			truths = append(truths, s.truth)
		}
		if s.live() && s.truth > late {
			counts["late"]++
		}
		switch {
		case s.timing == nil && s.live():
			counts["live, not timed"]++
		case s.timing != nil && !s.live():
			counts["history, timed"]++
		}
		if s.timing == nil {
			continue
		}
		figures = append(figures, s.timing.Took)
		misses = append(misses, s.miss().Abs())
		if s.timing.Took > late {
			counts["reported late"]++
		}
		if s.timing.Witnesses < 3 {
			counts["under 3 witnesses"]++
		}
	}
	row := func(name string, times []time.Duration) {
		fmt.Printf("%-8s %6d blocks: p50 %v, p95 %v, p99 %v, most %v\n", name, len(times),
			quantile(times, 0.5), quantile(times, 0.95), quantile(times, 0.99), quantile(times, 1))
	}
	row("true", truths)
	row("reported", figures)
	row("error", misses)
	fmt.Println(counts)
}

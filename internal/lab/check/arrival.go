package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
)

// samples is the latencies of a run, sorted in several ways.
type samples struct {
	all, floor, delivery []Seconds
	byNode               [][]Seconds
	byBlock              [][]Arrival
}

// checkArrivals judges the ten-second promise and the end of the drain, and takes the samples.
func (c *checker) checkArrivals() {
	s := samples{byNode: make([][]Seconds, len(c.nodes))}
	for _, v := range c.versions {
		var arrivals []Arrival
		sources := c.sources(v)
		for _, n := range c.nodes {
			owed := v.slot.Measured() && c.owed(v, n, sources, v.publish.At)
			if missed := c.checkArrival(v, n, owed); missed && v.slot.Measured() {
				v.figures.Missed++
				c.result.Missed++
			}
			if owed && c.owed(v, n, sources, v.publish.At-settling) {
				arrivals = append(arrivals, c.sample(&s, v, n))
			}
		}
		if v.slot.Measured() {
			s.byBlock = append(s.byBlock, arrivals)
		}
	}
	c.summarize(&s)
}

// sources returns the nodes that could supply a block within its ten seconds: they had it in the first
// half, and served to the end. Without any, the block died with its producer and is owed to nobody.
func (c *checker) sources(v *version) (sources []*node) {
	at, by := v.publish.At, c.dueBy(v.publish.At)
	for _, n := range c.nodes {
		held := v.held[n.Index].covers(min(at+settling, by), by)
		if (held || n == v.producer && v.savedAt(n) < plan.Forever) && n.serves.covers(at, by) {
			sources = append(sources, n)
		}
	}
	return sources
}

// owed reports whether n is up and connected to the producer from a time until the block is due.
func (c *checker) owed(v *version, n *node, sources []*node, from time.Duration) bool {
	by := c.dueBy(v.publish.At)
	return n != v.producer && n.saves.covers(from, by) && c.connected(v.producer, n, from, by) &&
		slices.ContainsFunc(sources, func(source *node) bool {
			return c.connected(source, n, v.publish.At, by) && c.acquainted(source, n, v.publish.At, by)
		})
}

// checkArrival reports whether the pair is missed.
func (c *checker) checkArrival(v *version, n *node, owed bool) bool {
	end, at := c.plan.End, v.savedAt(n)
	rivals := c.byPlace[positionOf(v.Block)]
	if len(rivals) > keptVersions && !c.named(v) { // a further version: any two will do
		return false
	}
	switch {
	case owed && at == plan.Forever:
		c.violate(Late, "%v never got %v", n, v)
	case owed && at > v.publish.At+deadline+c.record.Tolerance:
		c.violate(Late, "%v got %v after %s", n, v, stamp(at-v.publish.At))
	case !v.held[n.Index].contains(end+c.record.Tolerance) && v.retained(end) && n.saves.contains(end) &&
		c.obtainable(v, n, min(end, max(end-settling, v.publish.At+settling)), end):
		c.violate(Lacking, "%v still lacks %v at the end", n, v)
	default:
		return false
	}
	return true
}

// named reports whether a later block has v as its predecessor.
func (c *checker) named(v *version) bool {
	return slices.ContainsFunc(c.byPlace[position{v.Producer, v.Seq + 1}], func(next *version) bool {
		return slices.Contains(next.prevs, v.Hash)
	})
}

func (c *checker) sample(s *samples, v *version, n *node) Arrival {
	at := v.publish.At
	latency := seconds(max(0, v.savedAt(n)-at))
	s.all, s.byNode[n.Index] = append(s.all, latency), append(s.byNode[n.Index], latency)
	s.floor = append(s.floor, seconds(c.topology.Floor(v.producer.Index, n.Index, v.slot.Size)))
	if n.app.covers(at-settling, c.dueBy(at)) {
		delivery := Never
		if got, ok := n.delivered[positionOf(v.Block)]; ok {
			delivery = seconds(max(0, got-at))
		}
		s.delivery = append(s.delivery, delivery)
	}
	return Arrival{n.Index, latency}
}

func (c *checker) summarize(s *samples) {
	floor := percentiles(s.floor)
	l := Latency{
		Percentiles: percentiles(s.all), FloorP95: floor.P95, FloorCurve: floor.Curve,
		DeliveryP95: percentiles(s.delivery).P95, ByLink: map[string]Percentiles{},
	}
	byLink := map[string][]Seconds{}
	for i, own := range s.byNode {
		if slices.Sort(own); len(own) > 0 {
			byLink[c.nodes[i].class] = append(byLink[c.nodes[i].class], own...)
			if rank(own, 95) > LatencyLimit {
				l.SlowNodes++
			}
		}
	}
	for class, own := range byLink {
		l.ByLink[class] = percentiles(own)
	}
	var sampled []int
	blocks := c.result.PerBlock
	for i, arrivals := range s.byBlock {
		latencies := make([]Seconds, len(arrivals))
		for k, a := range arrivals {
			latencies[k] = a.Latency
		}
		p := percentiles(latencies)
		if blocks[i].Samples, blocks[i].P50, blocks[i].P95 = p.Samples, p.P50, p.P95; p.Samples > 0 {
			sampled = append(sampled, i)
		}
	}
	if l.WorstBlockP95 = Never; len(sampled) > 0 {
		slices.SortStableFunc(sampled, func(a, b int) int { return cmp.Compare(blocks[a].P95, blocks[b].P95) })
		l.WorstBlockP95 = blocks[sampled[len(sampled)-1]].P95
		median := rank(sampled, 50)
		c.result.Spread = Spread{median, s.byBlock[median]}
	}
	c.result.Latency, c.result.Samples = l, l.Samples
}

// percentiles sorts its argument.
func percentiles(times []Seconds) Percentiles {
	if len(times) == 0 {
		return Percentiles{P50: Never, P95: Never, P99: Never, Curve: []Seconds{}}
	}
	slices.Sort(times)
	curve := make([]Seconds, 101)
	for percent := range curve {
		curve[percent] = rank(times, percent)
	}
	return Percentiles{Samples: len(times), P50: curve[50], P95: curve[95], P99: curve[99], Curve: curve}
}

// rank returns a percentile by nearest rank, so that it is always a real sample.
func rank[T any](sorted []T, percent int) T { return sorted[nthOf(int64(len(sorted)), percent)-1] }

func nthOf(count int64, percent int) int64 {
	return max(1, int64(math.Ceil(float64(count*int64(percent))/100)))
}

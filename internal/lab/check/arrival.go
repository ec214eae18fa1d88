package check

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// samples is the latencies of a run, sorted in several ways.
type samples struct {
	all, floor, delivery []Seconds
	byNode               [][]Seconds
	byBlock              [][]Arrival
}

// lag is a time in which a node lacked a block that was in its reach.
type lag struct {
	span
	v *version
}

// checkArrivals judges the ten-second promise and the end of the drain, and takes the samples.
func (c *checker) checkArrivals() {
	s := samples{byNode: make([][]Seconds, len(c.nodes))}
	for _, v := range c.versions {
		var arrivals []Arrival
		for _, n := range c.nodes {
			reach := v.inReach(n)
			if missed := c.needed(v) && c.checkArrival(v, n, reach); missed && v.figures != nil {
				v.figures.Missed++
				c.result.Missed++
			}
			if v.figures != nil && c.owedLive(v, n, reach, v.at-settling) {
				arrivals = append(arrivals, c.sample(&s, v, n))
			}
		}
		if v.figures != nil {
			s.byBlock = append(s.byBlock, arrivals)
		}
	}
	c.summarize(&s)
	c.result.Timeline = c.timeline(s.byBlock)
}

// owedLive reports whether n is up and connected to the producer from a time until the block is due,
// and the block did not die with its producer.
func (c *checker) owedLive(v *version, n *node, reach spans, from time.Duration) bool {
	by := c.dueBy(v.at)
	return n != v.signer && n.accepts(v.producer).covers(from, by) && c.connected(v.signer, n, from, by) &&
		reach.covers(min(v.at+settling, by), by)
}

// checkArrival holds that a node gets a block within 10 s of an honest holder being in reach, each
// time that it lacks it. It reports whether the pair is missed.
func (c *checker) checkArrival(v *version, n *node, reach spans) (missed bool) {
	first, end := v.at, c.plan.End
	if n == v.signer {
		first = v.savedAt(n)
	}
	if !n.serves.meets(first, end) {
		return false
	}
	lacking := spans{{first, min(end, v.at+retention)}}.without(v.held[n.Index])
	lags := lacking.and(reach).and(spans{{v.allowed, end}})
	for _, l := range lags {
		c.noteLag(n, lag{l, v})
	}
	var excuse Excuse
	for _, wait := range lags.and(n.accepts(v.producer)) {
		never := wait.to == end && !v.held[n.Index].contains(end+c.record.Tolerance)
		if wait.length() > max(deadline/2, c.result.LongestWait) && !c.busy(v, n, wait) && !c.atTheLimit(v, n, wait) {
			c.result.LongestWait = wait.length()
		}
		switch {
		case wait.length() <= deadline+c.record.Tolerance && (!never || wait.length() < settling && wait.from > v.at):
		case c.busy(v, n, wait):
			excuse, n.overloaded = Capacity, n.overloaded.or(wait)
		case !never && c.atTheLimit(v, n, wait):
			excuse = Unlisted
		case never:
			c.violate(Lacking, "%v still lacks %v at the end; it was in reach from %s", n, v, stamp(wait.from))
			missed = true
		default:
			c.violate(Late, "%v lacked %v for %s from %s, with it in reach", n, v, stamp(wait.length()), stamp(wait.from))
			missed = true
		}
	}
	if missed {
		excuse = ""
	} else if excuse == "" {
		excuse = c.whyLacking(v, n, lacking)
	}
	c.result.Excused.count(Arrivals, excuse)
	return missed
}

// whyLacking returns the excuse for which a node that was up went without a block for over 10 s, if it did.
func (c *checker) whyLacking(v *version, n *node, lacking spans) Excuse {
	for _, part := range lacking.and(n.awake).and(n.honest) {
		switch first, last := part.from, part.to-1; {
		case part.length() <= deadline+c.record.Tolerance:
		case n.unlisted[v.producer.Index].meets(first, last) || v.allowed > first && v.allowed > v.at:
			return Unlisted
		case n.full.meets(first, last):
			return DiskFailing
		default:
			return Unreachable
		}
	}
	return ""
}

// noteLag keeps what the rules for readiness need: whether the node may count itself behind, or must.
func (c *checker) noteLag(n *node, l lag) {
	greedy := l.v.allowed > l.v.at // such a key cannot make a running node unready
	if l.length() > deadline && !greedy {
		n.lags = append(n.lags, l)
	}
	if greedy && c.ownerOf(n) != l.v.producer && n.ready.contains(l.from) {
		return
	}
	// A node must begin to act early to say so in time. Its peers are only a sample, so it may take a third of the nodes for most.
	// In a real run a partition's end counts only from the next edge, and a node of the small side may have fetched the block by then.
	edge := c.round(l.from)
	if l.length() > deadline-notice || n == l.v.signer ||
		l.to > l.v.at+deadline && !n.behind.covers(l.from, l.to-1) && 3*c.heldBy(l.v, n, edge, edge) >= 1 {
		n.behind = n.behind.or(l.span)
	}
}

func (c *checker) sample(s *samples, v *version, n *node) Arrival {
	at := v.at
	latency := seconds(max(0, v.savedAt(n)-at))
	s.all, s.byNode[n.Index] = append(s.all, latency), append(s.byNode[n.Index], latency)
	s.floor = append(s.floor, seconds(c.topology.Floor(v.signer.Index, n.Index, v.size)))
	if n.app.covers(at-settling, c.dueBy(at)) {
		delivery := Never
		if got, ok := n.delivered[v.Block]; ok {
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
		DeliveryP95: percentiles(s.delivery).P95, ByLink: map[string]LinkLatency{},
		Worst: s.worst(func(int) bool { return true }),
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
		l.ByLink[class] = LinkLatency{percentiles(own), s.worst(func(i int) bool { return c.nodes[i].class == class })}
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

// worst returns the worst of the nodes that match.
func (s *samples) worst(match func(node int) bool) Worst {
	w := Worst{-1, Never}
	for i, own := range s.byNode {
		if len(own) == 0 || !match(i) {
			continue
		}
		slices.Sort(own)
		if p99 := rank(own, 99); w.WorstNode < 0 || p99 > w.WorstNodeP99 {
			w = Worst{i, p99}
		}
	}
	return w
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

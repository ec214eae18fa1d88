package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// starting is the longest wait for readiness, and draining for the last deliveries. settling lets the nodes measure their links.
	starting, settling, draining = 20 * time.Second, 2 * time.Second, 30 * time.Second
	lookEvery                    = 500 * time.Millisecond
)

// look is the nodes at one moment.
type look struct {
	at        time.Time
	cpu       time.Duration // of all, so far
	megabytes uint64        // of the largest
	unready   int
}

// measure runs one network, and prints its line.
func measure(rate float64) (err error) {
	ctx, cancel := context.WithCancel(context.Background())
	net := network{port: *firstPort}
	defer func() { cancel(); err = errors.Join(err, net.close()) }()
	if err := net.start(ctx); err != nil {
		return err
	}
	counted := time.Now().Add(settling + min(*duration/5, 5*time.Second))
	l := newLoad(net.nodes, counted)
	l.follow(ctx)
	time.Sleep(settling)
	var (
		work  errgroup.Group
		looks []look
		until = time.Now().Add(*duration)
	)
	work.Go(func() error { l.offerBlocks(ctx, rate, until); return nil })
	work.Go(func() error { l.cast(ctx, until); return nil })
	work.Go(func() (err error) { looks, err = l.watch(ctx, until, *every); return err })
	work.Go(func() error { return l.nodes[len(l.nodes)-2].stutter(until) })
	if *beside > 0 {
		work.Go(func() error { return l.compare(ctx, until) })
	}
	for _, n := range l.nodes {
		if *profiles != "" {
			work.Go(func() error { return n.profile(counted, until) })
		}
	}
	if err := work.Wait(); err != nil {
		return err
	}
	blocks, votes := l.missing()
	for end := time.Now().Add(draining); blocks+votes > 0 && time.Now().Before(end); blocks, votes = l.missing() {
		time.Sleep(lookEvery)
	}
	drained := time.Since(until)
	summary := l.describe(l.counting(looks))
	l.mu.Lock()
	defer l.mu.Unlock()
	fmt.Printf("offered %g: %s; votes: %d refused, %d lost, slowest %d ms; done %.0f s after the load\n",
		rate, summary, l.votesBusy, votes, l.slowestVote.Milliseconds(), drained.Seconds())
	if *counters {
		l.printCounters(ctx)
	}
	if blocks > 0 {
		l.complain("%d accepted blocks have not reached every node", blocks)
	}
	return l.wrong
}

// counting leaves out the looks from before the time that counts.
func (l *load) counting(looks []look) []look {
	return slices.DeleteFunc(looks, func(k look) bool { return k.at.Before(l.counted) })
}

// printCounters prints the drops and events of all nodes together, without the rarest.
func (l *load) printCounters(ctx context.Context) {
	sums := map[string]uint64{}
	for _, n := range l.nodes {
		status, _ := n.Status(ctx) // one that has ended shows in the result
		for name, count := range status.Drops {
			sums["drop_"+name] += count
		}
		for name, count := range status.Events {
			sums[name] += count
		}
		sums["sent_mb"] += (status.Traffic.SentBytes["live"] + status.Traffic.SentBytes["repair"]) / 1e6
	}
	maps.DeleteFunc(sums, func(_ string, count uint64) bool { return count <= sums["saved_blocks"]/50 })
	fmt.Println(" ", sums)
}

// printLaggard prints how many blocks each node's stream is behind the foremost, and the counters of the last.
func (l *load) printLaggard(ctx context.Context) {
	behind := make([]uint64, len(l.nodes))
	l.mu.Lock()
	for node, heads := range l.last {
		for _, seq := range heads {
			behind[node] += seq
		}
	}
	l.mu.Unlock()
	most, last := slices.Max(behind), slices.Index(behind, slices.Min(behind))
	for node := range behind {
		behind[node] = most - behind[node]
	}
	status, _ := l.nodes[last].Status(ctx) // one that has ended shows in the result
	maps.DeleteFunc(status.Drops, func(_ string, count uint64) bool { return count < 100 })
	fmt.Printf("          behind %v; node %d: lag %.2f s, saved %d, pulls %d, drops %v\n", behind, last, status.LagSeconds, status.Events["saved_blocks"], status.Events["live_pulls"], status.Drops)
}

func (l *load) watch(ctx context.Context, until time.Time, every time.Duration) (looks []look, _ error) {
	for printed := 0; time.Now().Before(until); time.Sleep(lookEvery) {
		var k look
		for _, n := range l.nodes {
			if n.Ready(ctx) != nil {
				k.unready++
			}
		}
		for _, n := range l.nodes {
			cpu, megabytes, err := n.usage()
			if err := errors.Join(err, n.hollow()); err != nil {
				return nil, err
			}
			k.at, k.cpu, k.megabytes = time.Now(), k.cpu+cpu, max(k.megabytes, megabytes)
		}
		if looks = append(looks, k); every > 0 && k.at.Sub(looks[printed].at) >= every {
			fmt.Printf("  %4.0f s: %s\n", k.at.Sub(looks[0].at).Seconds(), l.describe(looks[printed:]))
			if printed = len(looks) - 1; *counters {
				l.printLaggard(ctx)
			}
		}
	}
	return looks, nil
}

// describe sums up the time from the first look to the last. A block counts once every node has delivered it.
func (l *load) describe(looks []look) string {
	if len(looks) < 2 {
		return "the nodes did not answer"
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var (
		first, last     = looks[0], looks[len(looks)-1]
		within          = func(t time.Time) bool { return t.After(first.at) && !t.After(last.at) }
		seconds         = last.at.Sub(first.at).Seconds()
		waits, refusals []time.Duration
		counts          [outcomes]int
		bytes, unready  int
		megabytes       uint64
		slowest         time.Duration // from the first stream to the last
	)
	for _, o := range l.offers {
		if within(o.everywhere) {
			waits, bytes = append(waits, o.everywhere.Sub(o.due)), bytes+o.size
			slowest = max(slowest, o.everywhere.Sub(o.first))
		}
		if within(o.due) {
			if counts[o.outcome]++; o.outcome == refused {
				refusals = append(refusals, o.answered.Sub(o.due))
			}
		}
	}
	for _, k := range looks {
		unready, megabytes = unready+k.unready, max(megabytes, k.megabytes)
	}
	return fmt.Sprintf("%.1f blocks/s, %.1f MB/s in %s, spreading in %.1f s at most; %d refused in %s, %d pending, %d unsent; unready %d; %d MB; %.3f ms of CPU a node and block",
		float64(len(waits))/seconds, float64(bytes)/seconds/1e6, percentiles(waits), slowest.Seconds(), counts[refused], percentiles(refusals), counts[pending], counts[unsent],
		unready, megabytes, (last.cpu-first.cpu).Seconds()*1000/float64(len(l.nodes)*max(1, len(waits))))
}

// percentiles returns the p50 and the p99.
func percentiles(times []time.Duration) string {
	if slices.Sort(times); len(times) == 0 {
		return "-"
	}
	return fmt.Sprintf("%d/%d ms", times[len(times)/2].Milliseconds(), times[len(times)*99/100].Milliseconds())
}

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

// A busy machine's speed changes by half within minutes, so a capacity from an earlier run says little. With -beside, new networks
// run one after the other on the same cores as the overloaded one. Their callers wait, so they are full and refuse next to nothing.

const (
	besideFor   = 40 * time.Second // each, of which the first besideWarms are not counted
	besideWarms = 5 * time.Second
	besidePorts = 100 // above the first network's
)

// compare runs those networks, and prints what share of their rate the load's has meanwhile.
func (l *load) compare(ctx context.Context, until time.Time) error {
	var ours, theirs int
	for time.Until(until) > besideFor+besideWarms {
		full, looks, err := runFull(ctx)
		if err != nil {
			return fmt.Errorf("the network beside: %w", err)
		}
		from, to := looks[0].at, looks[len(looks)-1].at
		got, capacity := l.deliveredIn(from, to), full.deliveredIn(from, to)
		fmt.Printf("  %d%% of the capacity beside: %s\n", 100*got/max(1, capacity), full.describe(looks))
		ours, theirs = ours+got, theirs+capacity
	}
	fmt.Printf("  in all, %.1f%% of the capacity\n", 100*float64(ours)/float64(max(1, theirs)))
	return nil
}

// runFull keeps a new network full, and returns the looks that count.
func runFull(ctx context.Context) (l *load, looks []look, err error) {
	ctx, cancel := context.WithCancel(ctx)
	net := network{port: *firstPort + besidePorts}
	defer func() { cancel(); err = errors.Join(err, net.close()) }()
	if err := net.start(ctx); err != nil {
		return nil, nil, err
	}
	until := time.Now().Add(besideFor)
	l = newLoad(net.nodes, time.Now().Add(besideWarms))
	l.follow(ctx)
	var work errgroup.Group
	work.Go(func() error { l.callInTurn(ctx, *beside, until); return nil })
	work.Go(func() error { l.cast(ctx, until); return nil })
	work.Go(func() (err error) { looks, err = l.watch(ctx, until, 0); return err })
	if err := work.Wait(); err != nil {
		return nil, nil, err
	}
	if looks = l.counting(looks); len(looks) < 2 {
		return nil, nil, errors.New("the nodes did not answer")
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l, looks, l.wrong
}

// deliveredIn returns the bytes that have reached every node between two times.
func (l *load) deliveredIn(from, to time.Time) (bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, o := range l.offers {
		if o.everywhere.After(from) && !o.everywhere.After(to) {
			bytes += o.size
		}
	}
	return bytes
}

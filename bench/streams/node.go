package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/bench/internal/rig"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// Each load has one slot that is not measured.
const warmup, slot, voteEvery = 15 * time.Second, 3 * time.Second, 50 * time.Millisecond

func start(load int) time.Duration { return warmup + time.Duration(load*(*slots+1))*slot }

func topology() *link.Topology {
	topology := &link.Topology{
		Seed: rig.Seed(), Regions: []scenario.Region{{RTTMs: []float64{40}}}, Places: make([]link.Place, *nodes),
		Classes: []scenario.Link{
			{UpMbit: 1000, DownMbit: 1000, AccessMs: 1, QueueMs: 20, MTU: 1280},
			{UpMbit: 20, DownMbit: 50, AccessMs: 9, QueueMs: 100, MTU: 1280},
		},
	}
	topology.Places[home].Class = 1
	return topology
}

// delays is how long blocks or votes took, by the load under which they were sent.
type delays struct {
	mu sync.Mutex
	of [len(loads)][]time.Duration
}

func (d *delays) add(stamp []byte) {
	sent := rig.StampOf(stamp)
	d.mu.Lock()
	defer d.mu.Unlock()
	for load := range loads {
		if sent >= start(load)+slot && sent < start(load+1) {
			d.of[load] = append(d.of[load], rig.Now()-sent)
		}
	}
}

func (d *delays) print(what string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var cells []string
	for load, all := range d.of {
		if slices.Sort(all); len(all) > 0 {
			p50, p95 := all[len(all)/2], all[(len(all)*95+99)/100-1]
			cells = append(cells, fmt.Sprintf("%s %.1f/%.1f (%d)", loads[load].name, 1000*p50.Seconds(), 1000*p95.Seconds(), len(all)))
		}
	}
	fmt.Printf("%s, p50/p95 in ms: %s\n", what, strings.Join(cells, ", "))
}

func runNode() {
	ctx := context.Background()
	n, _ := rig.Start(topology(), cloud)
	end := start(len(loads)) + slot/2
	if rig.Index() != cloud && rig.Index() != home {
		applyLoads(n)
		rig.SleepUntil(end)
		return
	}
	var blocks, votes delays
	go read(ctx, n, &blocks, &votes)
	go sign(ctx, n)
	way := "from"
	if rig.Index() == home {
		way = "to"
		serveLoads(n)
	}
	rig.SleepUntil(end)
	blocks.print("blocks " + way + " the home link")
	votes.print("votes " + way + " the home link")
}

func sign(ctx context.Context, n *larkcast.Node) {
	for at := warmup; at < start(len(loads)); at += voteEvery {
		rig.SleepUntil(at)
		if (at+time.Duration(rig.Index()/home)*slot/2)%slot == 0 {
			go func() { _, _ = n.Publish(ctx, larkcast.NextSeq, rig.Stamped(*size)) }()
		}
		go func() { _ = n.Vote(rig.Stamped(200)) }() // the counts show refusals
	}
}

func read(ctx context.Context, n *larkcast.Node, blocks, votes *delays) {
	go func() {
		for s := rig.Must(n.Follow("")); ; {
			if e := rig.Must(s.Next(ctx)); e.Kind == larkcast.EventBlock && e.Block.Producer != n.Key() {
				blocks.add(e.Block.Body)
			}
		}
	}()
	for s := n.Votes(); ; {
		batch, _, err := s.Next(ctx)
		for _, v := range rig.Must(batch, err) {
			if v.Voter != n.Key() {
				votes.add(v.Data)
			}
		}
	}
}

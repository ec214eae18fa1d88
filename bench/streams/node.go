package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/machine"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/shaper"
)

// Each load has one slot that is not measured.
const warmup, slot, voteEvery = 15 * time.Second, 3 * time.Second, 50 * time.Millisecond

func start(load int) time.Duration { return warmup + time.Duration(load*(*slots+1))*slot }

func sleepUntil(at time.Duration) { time.Sleep(at - now()) }

// shaped is a machine behind its link, and the directory of all.
type shaped struct{ machine.Real }

func (shaped) Address(node int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(*port+node))
}

func (shaped) Node(a netip.AddrPort) (int, bool) {
	node := int(a.Port()) - *port
	return node, node >= 0 && node < *nodes
}

func (m shaped) Listen(address string, buffer int) (udp.Socket, error) {
	topology := &link.Topology{
		Seed: uint64(*began), Regions: []scenario.Region{{RTTMs: []float64{40}}}, Places: make([]link.Place, *nodes),
		Classes: []scenario.Link{
			{UpMbit: 1000, DownMbit: 1000, AccessMs: 1, QueueMs: 20, MTU: 1280},
			{UpMbit: 20, DownMbit: 50, AccessMs: 9, QueueMs: 100, MTU: 1280},
		},
	}
	topology.Places[home].Class = 1
	return shaper.New(shaper.Config{Topology: topology, Node: *index, Directory: m, Now: now, MaxPacket: 60000}).Wrap(must(udp.Listen(address, buffer))), nil
}

// delays is how long blocks or votes took, by the load under which they were sent.
type delays struct {
	mu sync.Mutex
	of [len(loads)][]time.Duration
}

func stamped(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	binary.BigEndian.PutUint64(b, uint64(now()))
	return b
}

func (d *delays) add(stamp []byte) {
	sent := time.Duration(binary.BigEndian.Uint64(stamp))
	d.mu.Lock()
	defer d.mu.Unlock()
	for load := range loads {
		if sent >= start(load)+slot && sent < start(load+1) {
			d.of[load] = append(d.of[load], now()-sent)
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
	n := must(larkcast.StartOn(ctx, shaped{}, larkcast.Config{
		DataDir: folder(*index), NetworkFile: networkFile(), NoPortMapping: true,
		Listen: shaped{}.Address(*index).String(), Bootstrap: []string{shaped{}.Address(cloud).String()},
	}))
	end := start(len(loads)) + slot/2
	if *index != cloud && *index != home {
		applyLoads(n)
		sleepUntil(end)
		return
	}
	var blocks, votes delays
	go read(ctx, n, &blocks, &votes)
	go sign(ctx, n)
	way := "from"
	if *index == home {
		way = "to"
		serveLoads(n)
	}
	sleepUntil(end)
	blocks.print("blocks " + way + " the home link")
	votes.print("votes " + way + " the home link")
}

func residentMB() uint64 {
	return must(must(process.NewProcess(int32(os.Getpid()))).MemoryInfo()).RSS / 1e6
}

func sign(ctx context.Context, n *larkcast.Node) {
	for at := warmup; at < start(len(loads)); at += voteEvery {
		sleepUntil(at)
		if (at+time.Duration(*index/home)*slot/2)%slot == 0 {
			go func() { _, _ = n.Publish(ctx, larkcast.NextSeq, stamped(*size)) }()
		}
		go func() { _ = n.Vote(stamped(200)) }() // the counts show refusals
	}
}

func read(ctx context.Context, n *larkcast.Node, blocks, votes *delays) {
	go func() {
		for s := must(n.Follow("")); ; {
			if e := must(s.Next(ctx)); e.Kind == larkcast.EventBlock && e.Block.Producer != n.Key() {
				blocks.add(e.Block.Body)
			}
		}
	}()
	for s := n.Votes(); ; {
		batch, _, err := s.Next(ctx)
		for _, v := range must(batch, err) {
			if v.Voter != n.Key() {
				votes.add(v.Data)
			}
		}
	}
}

package main

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/bench/internal/rig"
)

// loads has the home node's services that each load uses, and with how many streams.
var loads = [...]struct {
	name     string
	services []string
	streams  int
}{
	{"none", nil, 0},
	{"download", []string{"sink"}, 1},
	{"upload", []string{"source"}, 1},
	{"flood", []string{"sink", "source", "stall0", "stall1", "stall2", "stall3", "stall4", "stall5", "surplus", "absent"}, 16},
	{"topic", nil, 0},
	{"topic-flood", nil, 0},
}

// The places in loads of the last three.
const flood, fullTopic, topicFlood = 3, 4, 5

// move writes or reads until that fails.
func move(transfer func([]byte) (int, error), total *atomic.Int64) {
	for b := make([]byte, 16<<10); ; {
		n, err := transfer(b)
		if total.Add(int64(n)); err != nil {
			return
		}
	}
}

// applyLoads is the part of every node that neither publishes nor votes.
func applyLoads(n *larkcast.Node) {
	rig.SleepUntil(warmup)
	target := rig.Key(home)
	for i, load := range loads {
		ctx, cancel := context.WithTimeout(context.Background(), start(i+1)-rig.Now())
		for j := 0; j < len(load.services)*load.streams && (i == flood || rig.Index() == far); j++ {
			go use(ctx, n, target, load.services[j/load.streams])
		}
		if i >= fullTopic {
			go useTopic(ctx, n, i)
		}
		<-ctx.Done()
		cancel()
	}
}

func use(ctx context.Context, n *larkcast.Node, target larkcast.Key, service string) {
	for ctx.Err() == nil {
		c, err := n.Dial(ctx, target, service)
		if err != nil {
			continue
		}
		stop, transfer := context.AfterFunc(ctx, func() { c.Abort(nil) }), c.Write
		if service == "source" {
			transfer = c.Read
		}
		move(transfer, new(atomic.Int64))
		stop()
		c.Abort(nil)
	}
}

// serveLoads is the home node's part. It prints what each load moved.
func serveLoads(n *larkcast.Node) {
	var in, out atomic.Int64
	accept := func(l net.Listener, service string) {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				if service == "sink" {
					move(c.Read, &in)
				} else {
					move(c.Write, &out)
				}
			}()
		}
	}
	for _, service := range loads[flood].services {
		switch service {
		case "sink", "source":
			go accept(rig.Must(n.Listen(service)), service)
		case "absent":
		default:
			rig.Must(n.Listen(service))
		}
	}
	for i, load := range loads {
		ctx, cancel := context.WithCancel(context.Background())
		if i >= fullTopic {
			go joinTopic(ctx, n, i, &in, &out)
		}
		rig.SleepUntil(start(i) + slot)
		in.Store(0)
		out.Store(0)
		rig.SleepUntil(start(i + 1))
		cancel()
		mbit := func(bytes *atomic.Int64) float64 {
			return float64(bytes.Load()) * 8e-6 / (time.Duration(*slots) * slot).Seconds()
		}
		status := rig.Must(n.Status())
		fmt.Printf("%s: %.1f Mbit/s in, %.1f out, %d MB resident, link taken for %.0f/%.0f, %d handshakes and %d connections refused\n",
			load.name, mbit(&in), mbit(&out), rig.ResidentMB(), status.Traffic.UpMbit, status.Traffic.DownMbit,
			status.Drops["stream_handshake"], status.Drops["stream_connection"])
	}
}

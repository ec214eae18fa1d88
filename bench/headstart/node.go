package main

import (
	"bytes"
	"context"
	"encoding/json"
	"log"
	"math/rand/v2"
	"os"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/bench/internal/rig"
	"github.com/larkcast/larkcast/internal/lab/plan"
)

const (
	// The nodes start within joining, and the first block is published at start.
	joining, start, interval = 3 * time.Second, 11 * time.Second, 3 * time.Second
	// warmup is how many blocks are not measured.
	warmup = 3
)

// result is what one node prints, of the measured blocks.
type result struct {
	Delays []time.Duration
	// Bytes has what it sent in each class, and as "known" what it found in its pool.
	Bytes map[string]uint64
}

func timeOf(slot int) time.Duration { return start + time.Duration(slot)*interval }

func runNode(p *plan.Plan, t template) {
	hub, self := p.Bootstrap()[0], p.Nodes[rig.Index()]
	bodies := make([][]byte, warmup+*blocks)
	for slot := range bodies {
		bodies[slot] = t.block(slot)
	}
	rig.SleepUntil(joining * time.Duration((rig.Index()-hub+*nodes)%*nodes) / time.Duration(*nodes))
	n, _ := rig.Start(p.Topology(), hub, func(c *larkcast.Config) { c.PoolSize, c.UpMbit, c.DownMbit = 64<<20, self.UpMbit, self.DownMbit })
	if *topic {
		rig.Must(n.Subscribe("txs", larkcast.TopicConfig{}))
		go post(n, t, bodies)
	} else {
		go fill(n, t, bodies)
	}
	if rig.Index() == p.Slots[0].Producer {
		go publish(n, t, bodies)
	}
	delays := make(chan []time.Duration)
	go func() { delays <- read(n, bodies)[warmup:] }()
	before, r := bytesBefore(n, warmup), result{Bytes: bytesBefore(n, len(bodies)), Delays: <-delays}
	for name, count := range before {
		r.Bytes[name] -= count
	}
	rig.Must(0, json.NewEncoder(os.Stdout).Encode(r))
}

// bytesBefore waits until just before a slot, and returns the node's counts.
func bytesBefore(n *larkcast.Node, slot int) map[string]uint64 {
	rig.SleepUntil(timeOf(slot) - interval/10)
	status := rig.Must(n.Status())
	status.Traffic.SentBytes["known"] = status.Events["known_bytes"]
	return status.Traffic.SentBytes
}

func fill(n *larkcast.Node, t template, bodies [][]byte) {
	misses := 0.01 + 0.09*rand.Float64()
	for slot, body := range bodies {
		rig.SleepUntil(timeOf(slot) - interval/3)
		for _, tx := range t.public {
			if rand.Float64() >= misses {
				rig.Must(0, n.AddToPool(larkcast.Transaction{Data: body[tx.Offset:][:tx.Length]}))
			}
		}
	}
}

func post(n *larkcast.Node, t template, bodies [][]byte) {
	posters := max(1, *nodes/10)
	for slot, body := range bodies {
		for i, tx := range t.public {
			if i%posters != rig.Index() || tx.Length > larkcast.MaxMessageSize {
				continue
			}
			// A block is ordered by fee, so its newest transactions lie anywhere in it.
			time.AfterFunc(timeOf(slot)-*age-rand.N(interval)-rig.Now(), func() {
				rig.Must(0, n.Post(context.Background(), "txs", body[tx.Offset:][:tx.Length]))
			})
		}
	}
}

func publish(n *larkcast.Node, t template, bodies [][]byte) {
	for slot, body := range bodies {
		d := larkcast.Draft{Body: body}
		if rig.SleepUntil(timeOf(slot) - interval/3); !*plain {
			d.Known = t.spans(body)
		}
		rig.SleepUntil(timeOf(slot))
		rig.Must(n.PublishDraft(context.Background(), d))
	}
}

// read ends the run if a block is wrong or does not come.
func read(n *larkcast.Node, bodies [][]byte) (delays []time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeOf(len(bodies))-rig.Now())
	defer cancel()
	stream := rig.Must(n.Follow(""))
	for slot, body := range bodies {
		got := rig.Must(stream.Next(ctx))
		if got.Kind == larkcast.EventStart {
			got = rig.Must(stream.Next(ctx))
		}
		if delays = append(delays, rig.Now()-timeOf(slot)); !bytes.Equal(got.Block.Body, body) {
			log.Panicf("block %d is not what was published", slot+1)
		}
	}
	return delays
}

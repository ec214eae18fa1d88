package check_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// BenchmarkRun judges 10,000 nodes under partitions and restarts, with 55 blocks and 82,500 votes. In the
// collapsed run every other node gets each block 15 s late, loses votes and stays ready.
func BenchmarkRun(b *testing.B) {
	b.Run("sound", func(b *testing.B) { benchmarkRun(b, 0) })
	b.Run("collapsed", func(b *testing.B) { benchmarkRun(b, 15*sec) })
}

func benchmarkRun(b *testing.B, lag time.Duration) {
	s, err := scenario.Load("../../../scenarios/outages.toml")
	if err != nil {
		b.Fatal(err)
	}
	p, err := plan.New(s)
	if err != nil {
		b.Fatal(err)
	}
	schedule, whole := p.Schedule(), new(record.Record)
	var recorders []*record.Recorder
	var all record.Bits
	for id := range schedule.Len() {
		all.Set(id)
	}
	for i := range p.Nodes {
		r := record.NewRecorder(i, schedule)
		r.Votes.Accepted, r.Votes.Got = all, all
		if lag > 0 && i%2 == 1 {
			r.Votes.Got = all[:len(all)/2]
		}
		r.Ready(-p.Warmup, true)
		recorders, whole.Nodes = append(recorders, r), append(whole.Nodes, &r.Node)
	}
	latest := map[int]block.Header{}
	for i, slot := range p.Slots {
		prev := latest[slot.Producer]
		h := block.Header{Producer: p.Nodes[slot.Producer].Key, Seq: prev.Seq + 1, Prev: prev.Hash, Hash: ident.Hash{byte(i), 1}}
		latest[slot.Producer] = h
		recorders[slot.Producer].Offered(slot.At, i, h.Hash)
		recorders[slot.Producer].Confirmed(slot.At+sec, i, record.BlockOf(&h))
		for node, r := range recorders {
			at := slot.At
			if node != slot.Producer {
				at += lag * time.Duration(node%2)
			}
			r.Saved(at, &h)
			r.Delivered(at, record.BlockOf(&h), h.Hash)
			r.Hand(0, h.Ref(), 8)
		}
	}
	for _, a := range p.Actions() {
		if recorders[a.Node].Did(a.At, a); a.Do == plan.Start {
			r := recorders[a.Node]
			var caughtUp []record.Block
			for _, save := range r.Saves {
				if save.At <= a.At+sec {
					caughtUp = append(caughtUp, save.Block)
				}
			}
			r.Holds(a.At+sec, caughtUp)
			for peer := range 3 {
				r.Exchanges = append(r.Exchanges, record.Exchange{Arrived: record.Arrived{At: a.At, From: peer}, Began: a.At, Ready: true})
			}
			r.Ready(a.At+sec, true)
		}
	}
	for b.Loop() {
		if _, err := check.Run(p, whole); err != nil {
			b.Fatal(err)
		}
	}
}

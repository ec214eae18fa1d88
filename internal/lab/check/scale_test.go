package check_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// BenchmarkRun judges 10,000 nodes under partitions and restarts, with 55 blocks and 82,500 votes.
func BenchmarkRun(b *testing.B) {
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
		for _, r := range recorders {
			r.Saved(slot.At, &h)
			r.Delivered(slot.At, record.BlockOf(&h), h.Hash)
			r.Hand(h.Ref(), 8)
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
			r.Ready(a.At+sec, true)
		}
	}
	for b.Loop() {
		if _, err := check.Run(p, whole); err != nil {
			b.Fatal(err)
		}
	}
}

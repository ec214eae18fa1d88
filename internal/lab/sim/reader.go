package sim

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// ReadAll asks the node for every block that it lists, so that it finds any damage.
func (n *Node) ReadAll() {
	n.whenRecorded((*Node).ReadAll, func(h *host) {
		var all []record.Block
		for header := range record.Listed(h.process.store) {
			all = append(all, record.BlockOf(header))
		}
		for _, b := range all {
			h.read(b)
		}
	})
}

// ReadAround asks the node, for each producer, for the two numbers after the last that its application
// got, and for an earlier one.
func (n *Node) ReadAround() {
	n.whenRecorded((*Node).ReadAround, func(h *host) {
		for _, producer := range h.world.network.Producers {
			at := h.consumer.cursor.At(producer).Seq
			for _, seq := range []uint64{at + 1, at + 2, 1 + uint64(h.now)%(at+1)} {
				h.read(record.Block{Producer: producer, Seq: seq})
			}
		}
	})
}

// whenRecorded reads if the node answers, but not between a save and the moment that the record hears of it.
func (n *Node) whenRecorded(again func(*Node), read func(*host)) {
	switch h := n.host; {
	case !h.running():
	case h.process.writes.unreported > 0:
		n.After(time.Millisecond, again)
	default:
		read(h)
	}
}

func (h *host) read(b record.Block) {
	var got ident.Hash
	body, answer := h.process.client.Read(b)
	if answer == record.Found {
		got = h.world.suite.Sum(body)
	}
	h.recorder.Asked(h.clock(), b, answer, got)
}

var absences = map[chain.Absence]record.Answer{
	chain.NotReady: record.NotReady, chain.Surveying: record.NotReady, chain.Fetching: record.Fetching, chain.Expired: record.Expired,
	chain.Skipped:    record.Fetching,
	chain.NotYetHere: record.NotYet, chain.OtherHash: record.Absent, chain.Closed: record.NotYet, chain.Excluded: record.Fetching,
}

func (c client) Read(b record.Block) ([]byte, record.Answer) {
	versions := slices.DeleteFunc(slices.Clone(c.p.store.Headers(b.Producer, b.Seq)), func(h *block.Header) bool {
		return b.Hash != h.Hash && b.Hash != ident.Hash{}
	})
	if len(versions) == 0 {
		return nil, absences[c.p.core.Chain.Lacking(store.Position(b))]
	}
	if slices.ContainsFunc(versions, func(h *block.Header) bool { return h.Hash != versions[0].Hash }) {
		return nil, record.Several
	}
	body, err := c.p.store.Read(versions[0])
	if err != nil {
		return nil, record.Fetching
	}
	return body, record.Found
}

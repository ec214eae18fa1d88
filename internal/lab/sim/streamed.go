package sim

import (
	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/plan"
)

// streamed is a block that the application writes to its node while it builds it.
type streamed struct {
	body     []byte
	process  *process
	building *chain.Building // nil if the node has refused it
}

// begin opens the block of one of the plan's slots.
func (h *host) begin(slot int) {
	if h.producer.building == nil {
		h.producer.building = map[int]*streamed{}
	}
	h.producer.building[slot] = h.stream(h.world.plan.Slots[slot])
}

// BuildInVain writes a block to the node as its bytes appear, and abandons it at its slot.
func (n *Node) BuildInVain(slot plan.Slot) {
	h := n.host
	s := h.stream(slot)
	h.at(max(h.now, h.world.origin+slot.At), func() { h.abandon(s) })
}

// stream opens a block whose slot is still to come. It returns nil if the node cannot be asked.
func (h *host) stream(slot plan.Slot) *streamed {
	if !h.running() || !h.process.ready {
		return nil
	}
	s := &streamed{body: slot.Body(), process: h.process}
	s.process.do(func() {
		written := func() []byte { return s.body[:slot.WrittenAt(h.clock())] }
		s.building, _ = s.process.core.Chain.Begin(chain.Opening{Producer: h.owner().Key, Written: written}) // if refused, it is published whole
	})
	return s
}

// seal returns what an offer's call seals, or nil if that is a plain publish: a repeat, or one after a restart.
func (h *host) seal(o *offer) *chain.Built {
	s := o.streamed
	o.streamed = nil
	if s == nil || s.process != h.process || s.building == nil {
		return nil
	}
	return &chain.Built{Building: s.building, Hash: h.world.suite.Sum(s.body)}
}

// abandon ends a block whose slot the node has missed. s may be nil.
func (h *host) abandon(s *streamed) {
	if s == nil || s.process != h.process {
		return
	}
	s.process.do(func() {
		if s.building != nil {
			s.building.End()
		}
	})
}

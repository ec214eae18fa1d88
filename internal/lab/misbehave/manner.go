package misbehave

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

type layoutOf struct {
	ref block.Ref
	block.Layout
}

// SetManner says how the node behaves while it is mute. It may be called from any goroutine.
func (f *Filter) SetManner(m scenario.Manner) { f.manner.Store(&m) }

// Boast has the node claim an uplink even while it is not mute. It must be called before the node starts.
func (f *Filter) Boast(mbit float64) { f.boast = mbit }

// claiming returns a message with the uplink that it claims replaced, unless mbit is zero.
func claiming(mbit float64, m wire.Message) wire.Message {
	if mbit == 0 {
		return m
	}
	claim := uint32(min(mbit*1000, math.MaxUint32))
	switch m := m.(type) {
	case *wire.Ping:
		boast := *m
		boast.Claims.UpKbit = claim
		return &boast
	case *wire.Pong:
		boast := *m
		boast.Claims.UpKbit = claim
		return &boast
	}
	return m
}

func (f *Filter) inManner(manner *scenario.Manner, m wire.Message) wire.Message {
	m = claiming(manner.ClaimMbit, m)
	switch m := m.(type) {
	case *wire.Arrivals:
		if manner.Complains {
			return &wire.Arrivals{Last: m.Last, Runs: []uint16{1, 127}}
		}
	case *wire.Idle:
		if manner.Accuses {
			return f.slander(m)
		}
	case *wire.Seen:
		if manner.Covers {
			return &wire.Seen{Block: m.Block, Done: true, Stripes: bytes.Repeat([]byte{0xff}, max(len(m.Stripes), 16))}
		}
	}
	if manner.Stripes == 0 && manner.Blocks == 0 {
		return f.withhold(m)
	}
	if ref, stripe, ok := f.stripeOf(m); ok && (f.draw(ref, -1) < manner.Blocks || f.draw(ref, stripe) < manner.Stripes) {
		return f.withhold(m)
	}
	return m
}

// noteMember keeps the tag of a peer that the node pushes to, and so has in its neighbourhood.
func (f *Filter) noteMember(p *peer.Peer) {
	if !slices.Contains(f.members, p.Tag()) {
		f.members = env.AppendLatest(f.members, wire.MaxIdle, p.Tag())
	}
}

// slander names the members that a true Idle does not.
func (f *Filter) slander(truth *wire.Idle) *wire.Idle {
	lie := &wire.Idle{}
	for _, tag := range f.members {
		if !slices.ContainsFunc(truth.Relays, func(r wire.IdleRelay) bool { return r.Tag == tag }) {
			lie.Relays = append(lie.Relays, wire.IdleRelay{Tag: tag})
		}
	}
	return lie
}

// stripeOf returns the stripe that a message is part of, if it is block data.
func (f *Filter) stripeOf(m wire.Message) (ref block.Ref, stripe int, ok bool) {
	var index uint16
	switch m := m.(type) {
	case *wire.Manifest:
		if ref = m.Proof.Header.Ref(); f.layout(ref) < 0 {
			f.layouts = env.AppendLatest(f.layouts, ownBlocks, layoutOf{ref, m.Proof.Header.Layout()})
		}
		return ref, int(m.Proof.Stripe), true
	case *wire.Shred:
		ref, index = m.Block, m.Index
	case *wire.Chunk:
		ref, index = m.Block, m.Index
	default:
		return 0, 0, false
	}
	if i := f.layout(ref); i >= 0 {
		return ref, f.layouts[i].StripeOf(int(index)), true
	}
	return ref, int(index) / block.MaxStripe, true
}

func (f *Filter) layout(ref block.Ref) int {
	return slices.IndexFunc(f.layouts, func(l layoutOf) bool { return l.ref == ref })
}

// draw is this node's fixed random number in [0, 1) for a stripe.
func (f *Filter) draw(ref block.Ref, stripe int) float64 {
	var source rand.PCG
	source.Seed(binary.BigEndian.Uint64(f.self[:])^uint64(ref), uint64(stripe))
	source.Uint64()
	return float64(source.Uint64()>>11) / (1 << 53)
}

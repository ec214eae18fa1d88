package tunnel

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// Streams are granted downShare of the downlink, and shareInBlock while a block arrives.
	downShare, shareInBlock = 0.5, 0.03
	// A lower grant takes a round trip to work. Peers beyond nearRTT are granted less in proportion, so that what is
	// under way when a block begins costs it at most downShare of nearRTT.
	nearRTT = 40 * time.Millisecond
	// measureEvery is how often the senders' rates are measured. Between peaks, a rate falls to decay of the last.
	measureEvery, decay = 100 * time.Millisecond, 0.75
	// A grant that differs from the last by more than this factor is sent at once.
	notable = 1.25
	// An origin's packets are dropped once they are floodBurst ahead of floodShare of the downlink.
	floodShare, floodBurst = 0.6, 500 * time.Millisecond
)

// incoming is what comes from one peer.
type incoming struct {
	listed   bool
	heard    env.Time
	bytes    int     // since the last measurement
	rate     float64 // the recent peak
	told     grant
	renewing bool // a grant waits to be piggybacked
}

func (in *incoming) demand() float64 { return max(in.rate, float64(in.bytes)/measureEvery.Seconds()) }

// source is the peers of one origin that have sent packets lately.
type source struct {
	origin overlay.Origin
	paths  []*Path
	flood  env.Bucket
}

// receiver divides the downlink among those who send.
type receiver struct {
	sources  []*source
	byOrigin map[overlay.Origin]*source
	inBlock  bool // when the grants were last revised
	outdated bool // a sender is about to run out of its free burst
	favoured bool // so that streams do not give way to blocks
	timer    *env.Timer
}

// Favour sets whether streams keep all of downShare while a block arrives.
func (t *Tunnel) Favour(on bool) { t.receiver.favoured, t.receiver.outdated = on, true }

func (t *Tunnel) givesWay() bool { return !t.receiver.favoured && t.Busy() }

func (t *Tunnel) receive(p *Path, m *wire.Packet) {
	now, size := t.Env.Now(), uplink.WireSize(m)
	_, down := t.Uplink.Rates()
	if !t.list(p).flood.Take(now, float64(size), floodShare*down, freeBurst+floodShare*down*floodBurst.Seconds()) {
		t.Env.Count("drop_stream_flood")
		return
	}
	fate := Refused
	if t.Host != nil {
		fate = t.Host.Deliver(p, m.Data)
	}
	switch fate {
	case Taken:
		t.receiver.outdated = t.receiver.outdated || p.in.bytes < freeBurst/2 && p.in.bytes+size >= freeBurst/2 && p.in.told.inForce(now) == freeRate
		p.in.bytes += size
	case Refused:
		t.Uplink.Reply(p.peer, &wire.NotListening{})
		fallthrough
	case Dropped:
		t.Env.Count("drop_stream_packet")
	}
}

// list notes that a peer sends, and returns its source.
func (t *Tunnel) list(p *Path) *source {
	r := &t.receiver
	s := r.byOrigin[p.Origin]
	if s == nil {
		s = &source{origin: p.Origin}
		r.sources, r.byOrigin[p.Origin] = append(r.sources, s), s
		r.timer.Within(measureEvery)
	}
	if p.in.heard = t.Env.Now(); !p.in.listed {
		p.in.listed, s.paths = true, append(s.paths, p)
	}
	return s
}

// Flush is that of mesh.Service. It slows the senders as soon as a block begins to arrive.
func (t *Tunnel) Flush() {
	if r := &t.receiver; len(r.sources) > 0 && (r.outdated || r.inBlock != t.givesWay()) {
		t.revise()
	}
}

// tick measures the senders, and forgets those that have stopped.
func (t *Tunnel) tick() {
	r, now := &t.receiver, t.Env.Now()
	r.sources = slices.DeleteFunc(r.sources, func(s *source) bool {
		s.paths = slices.DeleteFunc(s.paths, func(p *Path) bool {
			if !r.inBlock { // in which a low rate says nothing of demand
				p.in.rate *= decay
			}
			p.in.rate, p.in.bytes = p.in.demand(), 0
			if p.peer.Gone || now-p.in.heard > grantLasts {
				p.in.listed, p.in.rate = false, 0
			}
			return !p.in.listed
		})
		if len(s.paths) == 0 {
			delete(r.byOrigin, s.origin)
		}
		return len(s.paths) == 0
	})
	if len(r.sources) > 0 {
		r.timer.Within(measureEvery)
		t.revise()
	}
}

// cost is what a byte from a peer counts for.
func (r *receiver) cost(p *Path) float64 {
	if r.favoured {
		return 1
	}
	return max(1, float64(p.peer.RTT)/float64(nearRTT))
}

// revise divides the share of the downlink among origins, and each origin's among its peers.
func (t *Tunnel) revise() {
	r := &t.receiver
	r.inBlock, r.outdated = t.givesWay(), false
	_, down := t.Uplink.Rates()
	scale := 1.0
	if r.inBlock {
		scale = shareInBlock / downShare
	}
	totals, demands := make([]float64, len(r.sources)), make([][]float64, len(r.sources))
	for i, s := range r.sources {
		for _, p := range s.paths {
			demand := p.in.demand() * r.cost(p)
			totals[i], demands[i] = totals[i]+demand, append(demands[i], demand)
		}
	}
	each := fairShare(downShare*down, totals)
	for i, s := range r.sources {
		rate := scale * fairShare(each, demands[i])
		for _, p := range s.paths {
			t.grant(p, max(rate/r.cost(p), leastGrant))
		}
	}
}

// fairShare returns what each sender may have of a capacity, after those that use under half of that have had theirs.
// It sorts the rates.
func fairShare(capacity float64, rates []float64) (share float64) {
	slices.Sort(rates)
	for i, rate := range rates {
		if share = capacity / float64(len(rates)-i); 2*rate >= share {
			break
		}
		capacity -= rate
	}
	return share
}

// grant tells a peer its rate, unless it sends too little to be held back by either that or the last.
func (t *Tunnel) grant(p *Path, rate float64) {
	in, now := &p.in, t.Env.Now()
	last := in.told.inForce(now)
	if 2*in.demand() < min(rate, last) {
		return
	}
	tell := func() wire.Message {
		in.told.at = t.Env.Now()
		return &wire.Grant{Kbit: uint32(min(in.told.rate/wire.Kbit, math.MaxUint32))}
	}
	in.told.rate = rate
	if max(rate, last) > notable*min(rate, last) {
		t.Uplink.Send(p.peer, wire.Control, tell())
	} else if !in.renewing { // which also makes up for one that was lost
		in.renewing = true
		t.Uplink.Piggyback(p.peer, grantLasts/2, func() wire.Message {
			in.renewing = false
			return tell()
		})
	}
}

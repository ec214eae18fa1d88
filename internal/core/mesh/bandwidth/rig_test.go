package bandwidth

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/env/envtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// pipe is one direction of a link: a token bucket behind a drop-tail queue, then a wire.
type pipe struct {
	mbit         float64
	queue, burst int // bytes
	jitter       time.Duration
	loss         float64
	reorders     bool // jitter lets datagrams overtake each other

	freeAt env.Time
}

// pass returns when a datagram leaves the pipe, before any jitter.
func (p *pipe) pass(now env.Time, bytes int, chance *rand.Rand) (env.Time, bool) {
	rate := p.mbit * wire.Mbit
	done := max(p.freeAt, now-uplink.Duration(p.burst, rate)) + uplink.Duration(bytes, rate)
	if done-now > uplink.Duration(p.queue, rate) {
		return 0, false
	}
	p.freeAt = done
	return max(now, done), chance.Float64() >= p.loss
}

// node is an estimator and a scheduler behind a link.
type node struct {
	*Estimator
	peer.Table
	self         *peer.Peer
	tested       *peer.Peer // a peer's view of the node under test
	contacts     []*peer.Peer
	link         *uplink.Scheduler
	pump         *env.Timer
	up, down     pipe
	arrival      map[*node]env.Time // of the last datagram to each, which jitter must not let the next overtake
	heard        map[*node]uint32   // the sessions' next counters
	offered, got int                // bytes of block data that it has sent, and received
	alter        func(wire.Message) wire.Message
}

func (n *node) Within(ident.Subtree) []*peer.Peer { return n.contacts }

func (*node) BehindSentries() bool { return false }

// rig is the node under test among peers on gigabit links, 20 ms away.
type rig struct {
	*node
	clock     envtest.Clock
	peers     []*node
	nodes     map[*peer.Peer]*node
	receivers []*peer.Peer // of the stripes
	stripes   int          // that have been handed out
}

func newRig(seed byte, toldMbit float64, link pipe) *rig {
	r := &rig{clock: envtest.Clock{Env: env.New([32]byte{seed}, time.Second, time.Time{}, nil, nil)}, nodes: map[*peer.Peer]*node{}}
	r.node = r.add(toldMbit, link)
	for range 12 {
		n := r.add(1000, pipe{mbit: 1000, queue: 2 << 20})
		n.tested = &peer.Peer{UpKbit: 1e6, DownKbit: 1e6, RTT: r.self.RTT, NeighbourLag: r.self.NeighbourLag}
		r.nodes[n.tested] = r.node
		r.peers, r.contacts = append(r.peers, n), append(r.contacts, n.self)
	}
	r.receivers = r.contacts
	return r
}

func (r *rig) add(toldMbit float64, link pipe) *node {
	n := &node{up: link, down: link, arrival: map[*node]env.Time{}, heard: map[*node]uint32{},
		self: &peer.Peer{UpKbit: 1e6, DownKbit: 1e6, RTT: 40*time.Millisecond + link.jitter}}
	n.self.NeighbourLag = peer.NewNeighbourLag(r.clock.Env, func() []*peer.Peer { return nil })
	n.Estimator = New(Config{Env: r.clock.Env, UpMbit: toldMbit, DownMbit: toldMbit})
	n.link = uplink.New(uplink.Config{Env: r.clock.Env, Estimator: n.Estimator, Feedback: n.Estimator, Emit: func(wire.Datagram) {},
		Seal: func(to *peer.Peer, m wire.Message, _ []byte) (wire.Datagram, bool) {
			r.carry(n, r.nodes[to], to.Sealed, m)
			to.Sealed++
			return wire.Datagram{Size: wire.Size(m) + wire.MaxEnvelope}, true
		}})
	n.pump = r.clock.NewTimer(func() {})
	n.Start(n, n.link, NoTraffic())
	r.nodes[n.self] = n
	return n
}

func (r *rig) carry(from, to *node, counter uint32, m wire.Message) {
	size, chance, messages := uplink.WireSize(m), r.clock.Rand, wire.AppendMessages(nil, m)
	for i := range messages {
		if from.alter != nil {
			messages[i] = from.alter(messages[i])
		}
	}
	carrier, data := messages[len(messages)-1].Type(), 0
	if carrier == wire.TypeShred {
		data = size
	}
	from.offered += data
	left, passed := from.up.pass(r.clock.Now(), size, chance)
	if !passed {
		return
	}
	jitter := time.Duration(chance.Float64()*float64(from.up.jitter) + chance.Float64()*float64(to.down.jitter))
	if from.up.reorders || to.down.reorders {
		delete(from.arrival, to)
	}
	from.arrival[to] = max(from.arrival[to]+1, left+20*time.Millisecond+jitter)
	r.clock.After(from.arrival[to]-r.clock.Now(), func() {
		if at, passed := to.down.pass(r.clock.Now(), size, chance); passed {
			r.clock.After(at-r.clock.Now(), func() {
				sender := cmp.Or(to.tested, from.self)
				next := to.heard[from]
				sender.Counter, sender.Skipped, sender.Overtaken = counter, max(counter, next)-next, counter < next
				to.heard[from] = max(next, counter+1)
				to.got += data
				to.Received(sender, carrier, size, 0)
				for _, m := range messages {
					if m.Type().Family() == wire.FamilyLink {
						to.Handle(sender, m, 0)
					} else if m == wire.Message(manifest) {
						to.link.Piggyback(sender, 20*ms, func() wire.Message { return &wire.Ack{} })
					}
				}
			})
		}
	})
}

func (r *rig) run(d time.Duration) {
	r.clock.RunUntil(d, func() bool {
		for _, n := range append(r.peers, r.node) {
			if next := n.link.Pump(); next != env.Never {
				n.pump.Reset(next - r.clock.Now())
			}
		}
		return false
	})
}

// A manifest stands for the start of a handoff, and is acked.
var shred, manifest = &wire.Shred{Data: make([]byte, 1150)}, &wire.Shred{Data: make([]byte, 1100)}

// block sends 1.5 MB each way, and lets the rest of a 3 s slot pass.
func (r *rig) block() {
	for i := range 1300 {
		far := r.peers[i/16%len(r.peers)]
		r.link.Send(far.self, wire.Live, shred)
		r.clock.After(time.Duration(i)*100*time.Microsecond, func() { far.link.Send(far.tested, wire.Live, shred) })
	}
	r.run(3 * time.Second)
}

// within reports whether both estimates are between two shares of the link's rates.
func (r *rig) within(least, most float64) bool {
	up, down := r.Rates()
	up, down = up/r.up.mbit/wire.Mbit, down/r.down.mbit/wire.Mbit
	return min(up, down) >= least && max(up, down) <= most
}

func (r *rig) mbits() [2]int {
	up, down := r.Rates()
	return [2]int{int(up / wire.Mbit), int(down / wire.Mbit)}
}

package striped

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/core/mesh/bandwidth"
	"github.com/larkcast/larkcast/internal/core/mesh/nettest"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const rigUpMbit = 20

// rig is one node's strategy, estimator and uplink on a virtual clock, among peers that a test plays.
type rig struct {
	*strategy
	nettest.Table
	host      nettest.Host
	estimator *bandwidth.Estimator
	link      *uplink.Scheduler

	verdict   spread.Verdict
	admitted  *block.Header
	admits    int
	delivered map[block.Ref][]byte
	onSend    func(to *peer.Peer, m wire.Message)
}

func newRig(peers, depth int) *rig {
	r := &rig{Table: nettest.Table{Levels: depth}, delivered: map[block.Ref][]byte{}, onSend: func(*peer.Peer, wire.Message) {}}
	e := r.host.Boot(nettest.New(time.Second), nettest.Process{})
	crowd := peer.NewNeighbourLag(e, func() []*peer.Peer { return r.Contacts })
	for i := range peers {
		key := ident.Key{1, byte(i)}
		r.Contacts = append(r.Contacts, &peer.Peer{
			Key: key, ID: key.ID(), Reachable: true, Depth: uint8(depth), UpKbit: 100_000, DownKbit: 100_000, RTT: 20 * time.Millisecond,
			NeighbourLag: crowd,
		})
	}
	slices.SortFunc(r.Contacts, func(a, b *peer.Peer) int { return a.ID.Compare(b.ID) })
	r.estimator = bandwidth.New(bandwidth.Config{Env: e, UpMbit: rigUpMbit, DownMbit: 100})
	r.link = r.host.Connect(nettest.Link{Estimator: r.estimator, Leave: func(p nettest.Packet) {
		for _, m := range p.Messages {
			r.onSend(p.To, m)
		}
	}})
	r.strategy = New(spread.Parts{Env: e, Suite: suite.Real(), Table: r, NeighbourLag: crowd, Uplink: r.link, Ledger: r, Handed: func(block.Ref, int) {}}).(*strategy)
	traffic := bandwidth.NoTraffic()
	traffic.Busy = r.Busy
	r.estimator.Start(r, r.link, traffic)
	return r
}

func (r *rig) Collect(ref block.Ref) (parts *assembly.Assembly) {
	parts = assembly.New(r.admitted, assembly.Config{
		Env: r.Env, Buffer: shred.NewBuffer(r.admitted), Added: func(*peer.Peer, int) {},
		Changed: func() {
			if r.SayDone(ref); parts.State() == assembly.Complete {
				r.delivered[ref] = parts.Body()
			}
		},
	})
	return parts
}

// awaits reports whether a block is left to the push.
func (r *rig) awaits(ref block.Ref) bool { return r.Expects(ref, time.Second) > 0 }

func (r *rig) MayPredateRun(*block.Header) bool { return false }

func (r *rig) Admit(h *block.Header) spread.Verdict {
	r.admits, r.admitted = r.admits+1, new(*h)
	return r.verdict
}

func (r *rig) hear(from *peer.Peer, messages ...wire.Message) {
	from.Heard = r.Env.Now()
	for _, m := range messages {
		if m.Type().Family() == wire.FamilyLink {
			r.estimator.Handle(from, m, 0)
		} else {
			r.Handle(from, m)
			r.Settle()
		}
	}
}

func (r *rig) run(d time.Duration) { r.host.Drive(d, func() bool { return false }) }

// sample is a block and its encoding. The rig's ledger checks no signature.
type sample struct {
	*block.Header
	body  []byte
	coded *shred.Coded
}

func newSample(producer byte, size, beta int) sample {
	body := make([]byte, size)
	for i := range body {
		body[i] = byte(i % 251)
	}
	coded := shred.Encode(body, beta)
	h := &block.Header{Producer: ident.Key{2, producer}, Seq: 1, Hash: sha256.Sum256(body), Root: coded.Root(), Size: uint32(size), Beta: uint8(beta)}
	return sample{h, body, coded}
}

// numbered returns the same body as another block.
func (s sample) numbered(seq int) sample {
	h := *s.Header
	h.Seq, s.Header = uint64(seq), &h
	return s
}

func (s sample) manifest(stripe int, depth uint8) *wire.Manifest {
	return &wire.Manifest{Depth: depth, Proof: s.coded.Prove(s.Header, stripe)}
}

func (s sample) shreds(stripe int) []wire.Message {
	return assembly.Cut(s.Header, s.Ref(), s.coded, stripe).Append(nil, ^assembly.Mask(0))
}

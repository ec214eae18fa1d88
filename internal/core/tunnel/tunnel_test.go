package tunnel_test

import (
	"errors"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh"
	"github.com/larkcast/larkcast/internal/core/mesh/meshtest"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/core/tunnel"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

var full = &wire.Packet{Data: make([]byte, wire.MaxPacket)}

// node is a tunnel with its host, on a link of fixed rates.
type node struct {
	*meshtest.Node
	uplink.Sender
	tunnel          *tunnel.Tunnel
	up, down        float64
	busy, deaf      bool
	got             map[ident.Key]int // bytes on the wire
	unsent          map[*tunnel.Path]int
	refused, closed int
}

func (n *node) Rates() (up, down float64)      { return n.up, n.down }
func (n *node) Left(p *tunnel.Path, count int) { n.unsent[p] -= count }
func (n *node) NotListening(*tunnel.Path)      { n.refused++ }
func (*node) Renewed(*tunnel.Path)             {}
func (n *node) Closed(*tunnel.Path)            { n.closed++ }

func (n *node) Deliver(from *tunnel.Path, _ []byte) tunnel.Fate {
	if n.deaf {
		return tunnel.Refused
	}
	n.got[from.Key] += uplink.WireSize(full)
	return tunnel.Taken
}

func start(count int) (*meshtest.Network, []*node) {
	w, nodes := meshtest.New(), make([]*node, count)
	for i := range nodes {
		n := &node{up: 10 * wire.Mbit, down: 4 * wire.Mbit, got: map[ident.Key]int{}, unsent: map[*tunnel.Path]int{}}
		nodes[i] = n
		w.Add(func(m *meshtest.Node) {
			n.Node, n.Sender = m, m.Uplink
			n.tunnel = tunnel.New(tunnel.Config{Env: m.Env, Overlay: m.Overlay, Uplink: n, Busy: func() bool { return n.busy }, Host: n})
			m.Register(mesh.Service{
				Families: []wire.Family{wire.FamilyStreams}, Closed: n.tunnel.Closed, Flush: n.tunnel.Flush,
				Handle: func(from *peer.Peer, m wire.Message, _ time.Duration) { n.tunnel.Handle(from, m) },
			})
		})
		w.Run(50 * time.Millisecond)
	}
	w.Run(10 * time.Second)
	return w, nodes
}

func (n *node) reach(w *meshtest.Network, key ident.Key) (path *tunnel.Path, err error) {
	n.Do(func() { n.tunnel.Reach(key, func(p *tunnel.Path, e error) { path, err = p, e }) })
	w.Run(time.Second)
	return path, err
}

// pour offers another node a packet at every interval, as a host does whose writers wait.
func (n *node) pour(w *meshtest.Network, to *node, every time.Duration) {
	p, _ := n.reach(w, to.Key)
	w.Every(every, func() {
		if n.unsent[p] < 32 {
			n.unsent[p]++
			n.Do(func() { n.tunnel.Send(p, []wire.Message{full}) })
		}
	})
}

// wantMbit checks what a node gets from each of some others in the next two seconds, to a tenth.
func (n *node) wantMbit(t *testing.T, w *meshtest.Network, want map[*node]float64) {
	t.Helper()
	clear(n.got)
	w.Run(2 * time.Second)
	for from, mbit := range want {
		if got := float64(n.got[from.Key]) / 2 / wire.Mbit; got < 0.9*mbit || got > 1.1*mbit {
			t.Errorf("%.2f Mbit/s arrived, want %.2f", got, mbit)
		}
	}
}

func TestSendersShareHalfOfTheDownlinkAndGiveWayToABlock(t *testing.T) {
	w, n := start(4)
	n[1].pour(w, n[0], time.Millisecond)
	w.Run(time.Second)
	n[0].wantMbit(t, w, map[*node]float64{n[1]: 2})

	n[2].pour(w, n[0], time.Millisecond)
	n[3].pour(w, n[0], 50*time.Millisecond)
	w.Run(time.Second)
	shared := map[*node]float64{n[1]: 0.9, n[2]: 0.9, n[3]: 0.2}
	n[0].wantMbit(t, w, shared)

	n[0].Do(func() { n[0].busy = true })
	w.Run(2*meshtest.OneWay + time.Millisecond)
	clear(n[0].got)
	w.Run(400 * time.Millisecond)
	if got := n[0].got[n[1].Key] + n[0].got[n[2].Key]; got > 40_000 {
		t.Errorf("%d bytes arrived during a block", got)
	}
	n[0].Do(func() { n[0].busy = false })
	w.Run(time.Second)
	n[0].wantMbit(t, w, shared)
	if drops := n[0].Env.Counts()["drop_stream_flood"]; drops > 0 {
		t.Errorf("%d packets of honest senders were dropped", drops)
	}
}

func TestReceiversShareTheUplinkEquallyAndLeaveItRoom(t *testing.T) {
	w, n := start(3)
	n[0].up = 2 * wire.Mbit
	n[0].pour(w, n[1], time.Millisecond)
	n[0].pour(w, n[2], 5*time.Millisecond)
	w.Run(time.Second)
	n[1].wantMbit(t, w, map[*node]float64{n[0]: 0.7})
	n[2].wantMbit(t, w, map[*node]float64{n[0]: 0.7})
}

func TestASenderThatIgnoresItsGrantIsCutDown(t *testing.T) {
	w, n := start(2)
	w.Every(2*time.Millisecond, func() { n[1].Do(func() { n[1].Send(n[1].Peer(n[0].Node), wire.Live, full) }) })
	w.Run(2 * time.Second)
	n[0].wantMbit(t, w, map[*node]float64{n[1]: 2.4})
}

func TestTheHostLearnsOfRefusalsAndRestarts(t *testing.T) {
	w, n := start(2)
	n[1].deaf = true
	p, _ := n[0].reach(w, n[1].Key)
	n[0].Do(func() { n[0].tunnel.Send(p, []wire.Message{full}) })
	w.Run(time.Second)
	n[1].Restart()
	w.Run(5 * time.Second)
	if n[0].refused != 1 || n[0].closed != 1 {
		t.Errorf("%d refusals and %d ends, want one of each", n[0].refused, n[0].closed)
	}
	if next, _ := n[0].reach(w, n[1].Key); next == nil || next == p {
		t.Error("the new session has no path of its own")
	}
}

func TestReachSaysWhyItFails(t *testing.T) {
	w, n := start(2)
	if _, err := n[0].reach(w, ident.Key{1}); !errors.Is(err, tunnel.ErrNoSession) {
		t.Errorf("a key that nobody has gave %v", err)
	}
}

func TestTheHostHearsNothingOfAPathAfterItsEnd(t *testing.T) {
	w, n := start(2)
	p, _ := n[0].reach(w, n[1].Key)
	stuck := &stuckUplink{Sender: n[0].Sender}
	n[0].Sender = stuck
	n[0].Do(func() { n[0].tunnel.Send(p, []wire.Message{full}) })
	n[1].Restart()
	w.Run(5 * time.Second)
	n[0].Do(func() { stuck.run.Left(false) })
	if n[0].closed != 1 || n[0].unsent[p] != 0 {
		t.Errorf("after %d ends, the host was told that %d packets have left", n[0].closed, -n[0].unsent[p])
	}
}

// stuckUplink keeps a run in its queue.
type stuckUplink struct {
	uplink.Sender
	run uplink.Run
}

func (u *stuckUplink) Queue(r uplink.Run) bool {
	u.run = r
	return true
}

func TestFavouredStreamsHaveHalfOfTheDownlinkFromAfarAndBesideBlocks(t *testing.T) {
	w, n := start(2)
	n[1].pour(w, n[0], time.Millisecond)
	w.Every(time.Millisecond, func() { n[0].Peer(n[1].Node).RTT = 160 * time.Millisecond })
	for _, favoured := range []bool{false, true, false} {
		n[0].Do(func() { n[0].busy = favoured; n[0].tunnel.Favour(favoured) })
		w.Run(time.Second)
		n[0].wantMbit(t, w, map[*node]float64{n[1]: map[bool]float64{false: 0.5, true: 2}[favoured]})
	}
}

package nettest

import (
	"fmt"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Link is how a process sends.
type Link struct {
	// Estimator sets the pace. Rates is the simplest.
	Estimator uplink.Estimator
	// Alter points to a function that, while set, sees each message as it leaves and returns what to send instead, or nil.
	Alter *func(wire.Message) wire.Message
	// Leave gets each packet as it leaves.
	Leave func(Packet)
}

// Packet is a datagram that has left.
type Packet struct {
	wire.Datagram
	To *peer.Peer
	// Messages have been encoded and parsed, so they share nothing with what was sent.
	Messages []wire.Message
}

// Rates is an estimator that knows its link's bytes a second without measuring.
type Rates func() (up, down float64)

// Rates implements uplink.Estimator.
func (r Rates) Rates() (up, down float64) { return r() }

// Sent implements uplink.Estimator.
func (Rates) Sent(int) {}

// Connect gives the present process a real uplink scheduler. Sending a message that does not parse panics.
func (h *Host) Connect(l Link) *uplink.Scheduler {
	var to *peer.Peer // the scheduler emits each datagram before it seals the next
	s := uplink.New(uplink.Config{
		Env: h.env, Estimator: l.Estimator,
		Seal: func(p *peer.Peer, m wire.Message, _ []byte) (wire.Datagram, bool) {
			to = p
			return l.encode(m)
		},
		Emit: func(d wire.Datagram) { l.Leave(Packet{Datagram: d, To: to, Messages: parse(d.Bytes)}) },
	})
	h.uplinks = append(h.uplinks, s)
	return s
}

func (l Link) encode(m wire.Message) (wire.Datagram, bool) {
	if wire.Size(m) > wire.MaxMessage {
		panic(fmt.Sprintf("a host sent a %T of %d bytes, which a session would drop", m, wire.Size(m)))
	}
	if l.Alter != nil && *l.Alter != nil {
		if m = wire.AlterEach(m, *l.Alter); m == nil {
			return wire.Datagram{}, false
		}
	}
	bytes := wire.Append(nil, m)
	return wire.Datagram{Size: len(bytes) + wire.MaxEnvelope, Bytes: bytes}, true
}

func parse(payload []byte) []wire.Message {
	contents, err := new(wire.Parser).Unpack(payload)
	if err != nil || len(contents.Messages) == 0 {
		panic(fmt.Sprintf("a host sent %x, which does not parse: %v", payload, err))
	}
	return contents.Messages
}

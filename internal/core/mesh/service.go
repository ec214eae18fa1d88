package mesh

import (
	"fmt"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Handler takes one message from a peer. waited is how long the message had been on this host when it was read.
type Handler func(from *peer.Peer, m wire.Message, waited time.Duration)

// Service is a protocol that runs on the mesh. It leaves nil the calls that it does not need.
// The mesh calls its services in the order in which they were registered.
type Service struct {
	// Families are those whose messages go to Handle.
	Families []wire.Family
	Handle   Handler
	// Heard comes before the messages of each datagram, whichever service they are for.
	Heard func(from *peer.Peer, waited time.Duration)
	// Resumed comes before any other call once the node has been suspended.
	Resumed func()
	// PeersChanged says that the routing table may have changed.
	PeersChanged func()
	// Renewed says that a session has new keys. The peer may have ended it meanwhile, and forgotten all that it kept for it.
	Renewed func(*peer.Peer)
	// Closed comes after a peer's last message. The peer's slots are emptied after it.
	Closed func(*peer.Peer)
	// Flush comes after a batch of datagrams and calls, before timers fire and anything is sent.
	Flush func()
}

// calls has, for each of a Service's calls, those of the services that want it. A datagram touches no other service's memory.
type calls struct {
	heard                        []func(*peer.Peer, time.Duration)
	flush, resumed, peersChanged []func()
	renewed, closed              []func(*peer.Peer)
}

// with adds a call to a list, unless it is nil.
func with[F func() | func(*peer.Peer) | func(*peer.Peer, time.Duration)](list []F, call F) []F {
	if call == nil {
		return list
	}
	return append(list, call)
}

// Register adds a service. Call it before the first datagram. It panics if a family already has a service.
func (m *Mesh) Register(s Service) {
	for _, f := range s.Families {
		if m.handlers[f] != nil {
			panic(fmt.Sprintf("mesh: two services for message family %d", f))
		}
		m.handlers[f] = s.Handle
	}
	c := &m.calls
	c.heard, c.flush, c.closed = with(c.heard, s.Heard), with(c.flush, s.Flush), with(c.closed, s.Closed)
	c.resumed, c.peersChanged, c.renewed = with(c.resumed, s.Resumed), with(c.peersChanged, s.PeersChanged), with(c.renewed, s.Renewed)
}

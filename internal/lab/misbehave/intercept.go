package misbehave

import (
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Intercept shows alter each message as it leaves. It returns what to send instead, or nil.
// Of several, the one that was added last sees a message first.
func Intercept(link *uplink.Scheduler, alter func(to *peer.Peer, m wire.Message) wire.Message) {
	seal := link.Seal
	link.Seal = func(to *peer.Peer, m wire.Message, buf []byte) (wire.Datagram, bool) {
		m = alterEach(to, m, alter)
		if m == nil {
			return wire.Datagram{}, false
		}
		return seal(to, m, buf)
	}
	sealLater := link.SealLater
	if sealLater == nil {
		return
	}
	link.SealLater = func(to *peer.Peer, run *wire.Run) (wire.Datagram, bool) {
		kept := run.Messages[:0]
		for _, m := range run.Messages {
			if m = alterEach(to, m, alter); m != nil {
				kept = append(kept, m)
			}
		}
		if run.Messages = kept; len(kept) == 0 {
			return wire.Datagram{}, false
		}
		return sealLater(to, run)
	}
}

// alterEach shows alter a message, or each message of a bundle.
func alterEach(to *peer.Peer, m wire.Message, alter func(*peer.Peer, wire.Message) wire.Message) wire.Message {
	return wire.AlterEach(m, func(part wire.Message) wire.Message { return alter(to, part) })
}

package overlay

import "github.com/larkcast/larkcast/internal/proto/wire"

// stoppingCopies is how often each peer is told of a stop. Nobody is left to repeat it if it is lost.
const stoppingCopies = 3

// SayStopping tells every peer that this run is about to end. Unlike Bye it closes no session: the peers find the
// node silent, and call its address, as they would after a crash. They only know that no partition is the cause.
func (o *Overlay) SayStopping(send func(wire.Datagram)) {
	for range stoppingCopies {
		for _, c := range o.roster.items {
			if d, ok := o.Seal(&c.Peer, &wire.Stopping{}, nil); ok {
				send(d)
			}
		}
	}
}

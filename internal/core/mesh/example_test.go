package mesh_test

import (
	"fmt"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh"
	"github.com/larkcast/larkcast/internal/core/mesh/meshtest"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A service that counts each peer's messages. It borrows a message of the chain, which does not run here.
func Example() {
	register := func(n *meshtest.Node) {
		var counts peer.Slot[int]
		n.Register(mesh.Service{
			Families: []wire.Family{wire.FamilyChain},
			Handle: func(from *peer.Peer, _ wire.Message, _ time.Duration) {
				*counts.Of(from)++
				fmt.Println("message", counts.Get(from))
			},
			Closed: func(p *peer.Peer) { fmt.Println("closed after", counts.Get(p)) },
		})
	}
	network := meshtest.New()
	a, b := network.Add(register), network.Add(register)
	send := func() {
		network.Run(5 * time.Second)
		b.Do(func() { b.Uplink.Send(b.Peer(a), wire.Control, &wire.Hint{}) })
		network.Run(time.Second)
	}
	send()
	send()
	b.Restart()
	send()
	// Output:
	// message 1
	// message 2
	// closed after 2
	// message 1
}

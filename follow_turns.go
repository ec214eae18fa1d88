package larkcast

import (
	"context"
	"io"

	"github.com/larkcast/larkcast/internal/host/turnstile"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// A reader's turn ends at these, each of which takes under a millisecond.
const eventsInTurn, bodyBytesInTurn, voteBytesInTurn = 64, 512 << 10, 64 << 10

// turnstiles are where the readers of each kind wait for the network's work.
type turnstiles struct {
	// blocks is held while a stream looks at the store's index, so that the event loop waits for one stream at most.
	blocks                  turnstile.Turnstile
	bodies, votes, messages turnstile.Turnstile
}

// bodyTurn waits for a turn at reading bodies.
func (n *Node) bodyTurn() { _ = n.turnstiles.bodies.Pass(context.Background()) } // only the context could fail it

// readBetweenTurns reads a body for a stream that is inside the turnstile of blocks, and lets others in meanwhile.
func (n *Node) readBetweenTurns(h *block.Header) ([]byte, error) {
	n.turnstiles.blocks.Leave()
	defer func() { _ = n.turnstiles.blocks.Enter(context.Background()) }()
	n.bodyTurn()
	return n.store.Read(h)
}

// bodyReader reads a body in turns.
type bodyReader struct {
	body io.Reader
	node *Node
	read int // in this turn
}

func (r *bodyReader) Read(b []byte) (int, error) {
	if r.read >= bodyBytesInTurn {
		r.read = 0
		r.node.bodyTurn()
	}
	n, err := r.body.Read(b)
	r.read += n
	return n, err
}

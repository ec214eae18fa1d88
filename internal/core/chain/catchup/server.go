package catchup

import (
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Server answers peers' questions about what this node holds: Digests with heads, and Lists with headers.
type Server struct {
	node      *log.Node
	logs      *log.Set
	heads     *peers.Table
	memory    *peers.Memory
	wants     *Wants
	pursuer   *Pursuer
	records   *Records
	readiness *Tracker
}

// NewServer returns a Server, which also answers the Digests that sentries relay.
func NewServer(node *log.Node, logs *log.Set, heads *peers.Table, memory *peers.Memory, wants *Wants, pursuer *Pursuer, records *Records, readiness *Tracker) *Server {
	sr := &Server{node: node, logs: logs, heads: heads, memory: memory, wants: wants, pursuer: pursuer, records: records, readiness: readiness}
	node.Trust.Serve(wire.WordHeads, sr.serveWord)
	return sr
}

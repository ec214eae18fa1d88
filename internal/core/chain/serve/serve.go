// Package serve answers peers' questions.
package serve

import (
	"github.com/larkcast/larkcast/internal/core/chain/heads"
	"github.com/larkcast/larkcast/internal/core/chain/intake"
	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/readiness"
	"github.com/larkcast/larkcast/internal/core/chain/replica"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Server answers peers' questions about what this node holds: Digests with heads, and Lists with headers.
type Server struct {
	node      *local.Node
	logs      *logs.Set
	heads     *peers.Table
	memory    *peers.Memory
	wants     *intake.Wants
	pursuer   *heads.Pursuer
	records   *replica.Records
	readiness *readiness.Tracker
}

// NewServer returns a Server, which also answers the Digests that sentries relay.
func NewServer(node *local.Node, logs *logs.Set, heads *peers.Table, memory *peers.Memory, wants *intake.Wants, pursuer *heads.Pursuer, records *replica.Records, readiness *readiness.Tracker) *Server {
	sr := &Server{node: node, logs: logs, heads: heads, memory: memory, wants: wants, pursuer: pursuer, records: records, readiness: readiness}
	node.Trust.Serve(wire.WordHeads, sr.serveWord)
	return sr
}

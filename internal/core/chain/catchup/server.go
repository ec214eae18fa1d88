package catchup

import "github.com/larkcast/larkcast/internal/proto/wire"

// Server answers peers' questions about what this node holds: Digests with heads, and Lists with headers.
type Server struct {
	ground
	wants   *Wants
	pursuer *Pursuer
	records *Records
	tracker *Tracker
}

// newServer returns a Server, which also answers the Digests that sentries relay.
func newServer(g ground, wants *Wants, pursuer *Pursuer, records *Records, tracker *Tracker) *Server {
	sr := &Server{ground: g, wants: wants, pursuer: pursuer, records: records, tracker: tracker}
	g.node.Trust.Serve(wire.WordHeads, sr.serveWord)
	return sr
}

// Package serve answers the requests of peers for the bytes of saved blocks, within limits that keep
// live traffic first and a flood of requests harmless.
package serve

import (
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/store"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// A request is refused if its last chunk would leave later than this.
	repairWait  = 150 * time.Millisecond
	catchUpWait = 400 * time.Millisecond
	// stranded is the age from which a block that few others hold is taken to be scarce.
	stranded = 2 * time.Second
	// anyLink is a backlog in bytes that is accepted however slow the uplink.
	anyLink = 24 << 10
	// A request for so little of a scarce block is likely to complete it, and needs no place as a guest.
	lastBytes = 16 << 10
	// stale is how long queued chunks remain of use: by then they have been asked for elsewhere.
	stale = 2 * time.Second

	// A peer may ask for this many bytes a second, a request counting at least leastCharge, and a
	// read from disk a quarter of its size.
	peerRate    = 64 << 20
	leastCharge = 16 << 10
)

// Config is what a Server needs.
type Config struct {
	Env    *env.Env
	Store  *store.Store
	Uplink uplink.Sender
	Self   ident.ID
	Table  peer.Table
	// Answer sends a control message that a peer has caused, within a budget.
	Answer func(to *peer.Peer, m wire.Message) bool
	// Unsaved, if set, returns the header and age of a checked block that waits for the disk, or nil.
	Unsaved func(block.Ref) (*block.Header, time.Duration)
}

// Server serves one node's blocks.
type Server struct {
	Config
	recent, read shelf
	reading      map[block.Ref][]func([]byte)
	readingBytes int
	clients      map[*peer.Peer]*client
	watched      []watch // oldest first
	rations      rations
	secret       uint64 // behind the lots
	guests       [wire.Classes]guests
}

// New returns a Server with an empty cache.
func New(c Config) *Server {
	return &Server{
		Config: c, reading: map[block.Ref][]func([]byte){}, clients: map[*peer.Peer]*client{},
		rations: rations{byRef: map[block.Ref]*ration{}},
	}
}

// Forget drops what is kept about a peer.
func (s *Server) Forget(p *peer.Peer) { delete(s.clients, p) }

// Pull answers a request with chunks, or at once with Lack.
func (s *Server) Pull(from *peer.Peer, m *wire.Pull) {
	now, c := s.Env.Now(), s.clients[from]
	if c == nil {
		c = new(client)
		s.clients[from] = c
	}
	if !c.rate.Take(now, leastCharge, peerRate, peerRate/4) {
		s.Env.Count("drop_pull_flood")
		return
	}
	h, age := s.find(m.Block)
	if h == nil {
		s.Answer(from, &wire.Lack{Block: m.Block})
		return
	}
	layout := h.Layout()
	chunks, ok := count(m.Ranges, layout.Data)
	if !ok {
		s.Env.Count("drop_pull_malformed")
		return
	}
	class, queue, inMemory := wire.CatchUp, block.Ref(0), s.cached(m.Block) != nil
	if m.Live && age < keepRecent {
		class, queue = wire.Repair, m.Block
	}
	bytes := chunks * (layout.ShredSize + uplink.WireSize(&wire.Chunk{}))
	charge := bytes
	if !inMemory && s.reading[m.Block] == nil {
		charge += layout.Size / 4
	}
	rare := s.rare(m.Block, age, from)
	scarce := rare && age > stranded && class == wire.Repair
	switch {
	case !s.hasRoom(from, class, queue, bytes, scarce):
		s.busy(from, m, "drop_pull_uplink_busy")
		return
	case !c.rate.Take(now, float64(charge), peerRate, peerRate/4) || !c.mayHave(now, m.Block, chunks, layout.Data):
		s.busy(from, m, "drop_pull_peer_limit")
		return
	case class == wire.Repair && !inMemory && !scarce: // another holder will be quicker than the disk
		s.busy(from, m, "drop_pull_not_in_memory")
		s.WithBody(h, m.Block, func([]byte) {})
		return
	}
	part, allowed := s.portion(from, m.Block, class, float64(bytes)/float64(max(layout.Size, block.LeastCounted)), age, rare)
	switch {
	case !allowed:
		s.busy(from, m, "drop_pull_ration")
	case class == wire.Repair && !s.withinRepairLimit(bytes, scarce):
		s.busy(from, m, "drop_pull_repair_limit")
	case !s.WithBody(h, m.Block, func(body []byte) { s.send(from, m, class, scarce, layout, body) }):
		s.busy(from, m, "drop_pull_disk_busy")
	default:
		s.guests[class].admit(now, from, queue)
		s.rations.spend(now, m.Block, part)
	}
}

// find returns the header and age of a block that can be served, or nil. One that is not saved is never
// claimed, but served while its body is kept: it may be the only way from one node behind NAT to another.
func (s *Server) find(ref block.Ref) (*block.Header, time.Duration) {
	if h := s.Store.ByRef(ref); h != nil {
		age, _ := s.Store.Age(h, s.Env.Now())
		return h, age
	}
	if s.Unsaved == nil || s.recent.find(ref) < 0 {
		return nil, 0
	}
	return s.Unsaved(ref)
}

// count returns how many chunks ranges ask for, and whether that is a valid request.
func count(ranges []wire.Range, data int) (chunks int, ok bool) {
	for _, r := range ranges {
		if int(r.First)+int(r.Count) > data {
			return 0, false
		}
		chunks += int(r.Count)
	}
	return chunks, chunks > 0 && chunks <= wire.MaxChunks
}

// hasRoom reports whether bytes more would leave in time, and p is among those being served. Repair
// of a scarce block does not make way for pushes: its own has failed, and the asker has nobody else.
func (s *Server) hasRoom(p *peer.Peer, class wire.Class, queue block.Ref, bytes int, scarce bool) bool {
	up, _ := s.Uplink.Rates()
	queued, limit := s.Uplink.Backlog(class), catchUpWait
	if scarce {
		queued = s.Uplink.Backlog(uplink.Scarce)
		if bytes <= lastBytes && uplink.Duration(queued+bytes, up) <= repairWait {
			return true
		}
	}
	if !s.guests[class].welcome(s.Env.Now(), p, queue, uplink.Duration(queued, up), up, scarce) {
		return false
	}
	if class == wire.Repair && !scarce {
		queued, limit = queued+s.Uplink.Backlog(wire.Live)+s.Uplink.Backlog(uplink.Scarce), repairWait
	}
	return queued+bytes <= anyLink || uplink.Duration(queued+bytes, up) <= limit
}

// withinRepairLimit counts bytes against the limit. Those of a scarce block may fill the uplink.
func (s *Server) withinRepairLimit(bytes int, scarce bool) bool {
	if scarce {
		bytes = int(float64(bytes) * uplink.RepairShare)
	}
	return s.Uplink.AllowRepair(bytes)
}

func (s *Server) busy(to *peer.Peer, m *wire.Pull, cause env.Counter) {
	s.Env.Count(cause)
	s.Answer(to, &wire.Lack{Block: m.Block, Busy: true})
}

func (s *Server) send(to *peer.Peer, m *wire.Pull, class wire.Class, scarce bool, layout block.Layout, body []byte) {
	if body == nil {
		s.Answer(to, &wire.Lack{Block: m.Block})
		return
	}
	n, _ := count(m.Ranges, layout.Data)
	chunks, messages := make([]wire.Chunk, 0, n), make([]wire.Message, 0, n)
	for _, r := range m.Ranges {
		for i := range r.Count {
			index := r.First + i
			chunks = append(chunks, wire.Chunk{Block: m.Block, Index: index, Data: layout.DataShred(body, int(index))})
			messages = append(messages, &chunks[len(chunks)-1])
		}
	}
	deadline := s.Env.Now() + stale
	if !s.Uplink.Queue(uplink.Run{
		To: to, Class: class, Scarce: scarce, Block: m.Block, Messages: messages,
		Wanted: func() bool {
			if s.Env.Now() > deadline {
				s.Env.Count("drop_pull_stale")
			}
			return s.Env.Now() <= deadline
		},
	}) {
		s.busy(to, m, "drop_pull_uplink_busy")
		return
	}
	s.clients[to].served(s.Env.Now(), m.Block, n)
}

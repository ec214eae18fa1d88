package udp

import (
	"bytes"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// A detour that nobody has answered ends after detourTrial. One in use ends after detourLife, by when
	// a gateway has forgotten the idle flow of the node's own port.
	detourTrial, detourLife = 5 * time.Second, 4 * time.Minute
	// maxDetours bounds the extra ports, and maxDetoured the datagrams from them that wait for Read.
	maxDetours, maxDetoured = 16, 4096
)

// WithDetours returns s with a way around a gateway that still sends the flow of its port to a host that is gone.
// Retries keep such an entry alive for good, while any new flow gets through.
//
// A datagram with Detour set also leaves from a new port, which open binds. If the answer comes there, all datagrams
// for that address take the new port, until detourLife has passed or the address is heard on the port of s.
func WithDetours(s Socket, open func() (Socket, error)) Socket {
	return &detours{Socket: s, open: open, paths: map[netip.AddrPort]*detour{}}
}

type detours struct {
	Socket
	open    func() (Socket, error)
	readers sync.WaitGroup
	// busy is false while paths and arrived are empty, which spares Read and Write the lock.
	busy atomic.Bool

	mu      sync.Mutex
	paths   map[netip.AddrPort]*detour
	arrived []wire.Datagram
	closed  bool
}

// detour is a port for one far address. Its reader closes it, once it has left paths.
type detour struct {
	Socket
	began    time.Time
	answered bool
}

func (s *detours) Write(batch []wire.Datagram) {
	if !s.busy.Load() && !slices.ContainsFunc(batch, func(d wire.Datagram) bool { return d.Detour }) {
		s.Socket.Write(batch)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var direct []wire.Datagram
	diverted := map[*detour][]wire.Datagram{}
	for _, d := range batch {
		if d.Detour {
			s.begin(d.Addr)
		}
		path := s.paths[d.Addr]
		if path == nil || !path.answered {
			direct = append(direct, d)
		}
		if path != nil && (path.answered || d.Detour) {
			diverted[path] = append(diverted[path], d)
		}
	}
	s.Socket.Write(direct)
	for path, datagrams := range diverted {
		path.Write(datagrams)
	}
}

// begin replaces an address's detour, whose own flow may be stale too. Without a port there is none.
func (s *detours) begin(to netip.AddrPort) {
	if s.end(to); s.closed || len(s.paths) == maxDetours {
		return
	}
	port, err := s.open()
	if err != nil {
		return
	}
	path := &detour{Socket: port, began: time.Now()}
	s.paths[to] = path
	s.busy.Store(true)
	s.readers.Go(func() {
		defer path.Close()
		for s.collect(to, path) {
			path.Wait(time.Second, 0)
		}
	})
}

func (s *detours) end(to netip.AddrPort) {
	if path := s.paths[to]; path != nil {
		delete(s.paths, to)
		path.Wake()
	}
}

// collect keeps for Read what has come by a detour, and reports whether that goes on.
func (s *detours) collect(from netip.AddrPort, path *detour) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.paths[from] != path {
		return false
	}
	batch, _ := path.Read() // Wait returns at once for the rest
	for _, d := range batch {
		if d.Addr == from && len(s.arrived) < maxDetoured {
			d.Bytes = bytes.Clone(d.Bytes)
			s.arrived, path.answered = append(s.arrived, d), true
		}
	}
	if len(s.arrived) > 0 {
		s.Wake()
	}
	if age := time.Since(path.began); age > detourLife || age > detourTrial && !path.answered {
		s.end(from)
	}
	return true
}

func (s *detours) Read() (batch []wire.Datagram, more bool) {
	if batch, more = s.Socket.Read(); !s.busy.Load() {
		return batch, more
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range batch {
		s.end(batch[i].Addr)
	}
	batch, s.arrived = append(slices.Clip(batch), s.arrived...), nil
	s.busy.Store(len(s.paths) > 0)
	return batch, more
}

func (s *detours) Close() error {
	s.mu.Lock()
	s.closed = true
	for to := range s.paths {
		s.end(to)
	}
	s.mu.Unlock()
	s.readers.Wait()
	return s.Socket.Close()
}

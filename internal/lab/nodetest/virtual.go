package nodetest

import (
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/host/machine"
	"github.com/larkcast/larkcast/internal/host/tcp"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/host/udp/udptest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// OneWay is how long a datagram travels in virtual time.
const OneWay = 100 * time.Microsecond

// Virtual runs a test under [synctest.Test], so that time passes only while all its goroutines wait, and work takes none.
// Whatever this package makes for the inner t, be it nodes, ports or listeners, is on a network in memory. Folders are real.
// Call t.Parallel, t.Run and knownbug.Expect outside. Time stands still while a goroutine waits for a mutex or a real socket.
// The order of goroutines, and the keys, still differ from run to run.
func Virtual(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		w := &world{began: time.Now(), nextPort: 20000, sockets: map[netip.AddrPort]*socket{}, listeners: map[string]*listener{}}
		worlds.Store(t.Context(), w)
		t.Cleanup(func() {
			time.Sleep(patience) // time stops with the test, and a goroutine that still sleeps would count as a leak
			worlds.Delete(t.Context())
		})
		test(t)
	})
}

// worlds has the world of each running virtual test. Its key is the test's context, which a type that embeds the test shares.
var worlds sync.Map

// worldOf returns nil for a test in real time.
func worldOf(t testing.TB) *world {
	found, _ := worlds.Load(t.Context())
	w, _ := found.(*world)
	return w
}

// world is the machine of all nodes in a virtual test. Its network loses nothing, and keeps the order of datagrams.
type world struct {
	machine.Real
	began time.Time

	mu        sync.Mutex
	nextPort  uint16
	sockets   map[netip.AddrPort]*socket
	listeners map[string]*listener
	inFlight  []flight // the oldest first
}

type flight struct {
	from  netip.AddrPort
	batch []wire.Datagram
}

// reserve returns the first of some unused ports.
func (w *world) reserve(ports uint16) uint16 {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.nextPort += ports
	return w.nextPort - ports
}

func (w *world) Uptime() time.Duration { return time.Since(w.began) }

func (w *world) Listen(address string, _ int) (udp.Socket, error) {
	addr, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	if addr.Port() == 0 {
		addr = netip.AddrPortFrom(addr.Addr(), w.reserve(1))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sockets[addr] != nil {
		return nil, syscall.EADDRINUSE
	}
	w.sockets[addr] = &socket{udptest.NewInbox(), w, addr}
	return w.sockets[addr], nil
}

func (w *world) TCP() tcp.Network { return connector{world: w} }

func (w *world) SendAside(listen netip.Addr, d wire.Datagram) {
	w.send(netip.AddrPortFrom(listen, w.reserve(1)), []wire.Datagram{d})
}

func (w *world) send(from netip.AddrPort, batch []wire.Datagram) {
	batch = slices.Clone(batch)
	for i := range batch {
		batch[i].Bytes = slices.Clone(batch[i].Bytes)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inFlight = append(w.inFlight, flight{from, batch})
	time.AfterFunc(OneWay, w.deliver)
}

// deliver takes the oldest batch and not its timer's own, since timers of one instant fire in any order.
func (w *world) deliver() {
	w.mu.Lock()
	defer w.mu.Unlock()
	f := w.inFlight[0]
	w.inFlight[0], w.inFlight = flight{}, w.inFlight[1:]
	for _, d := range f.batch {
		if to := w.sockets[d.Addr]; to != nil {
			to.Put(wire.Datagram{Addr: f.from, Size: len(d.Bytes), Bytes: d.Bytes, Waited: -w.Uptime()}) // Read adds its own time
		}
	}
}

type socket struct {
	*udptest.Inbox
	world *world
	addr  netip.AddrPort
}

func (s *socket) Read() (batch []wire.Datagram, more bool) {
	batch, more = s.Inbox.Read()
	for i := range batch {
		batch[i].Waited += s.world.Uptime()
	}
	return batch, more
}

func (s *socket) Write(batch []wire.Datagram) { s.world.send(s.addr, batch) }
func (s *socket) Addr() netip.AddrPort        { return s.addr }
func (s *socket) Stats() udp.Stats            { return udp.Stats{} }

func (s *socket) Close() error {
	s.world.mu.Lock()
	defer s.world.mu.Unlock()
	delete(s.world.sockets, s.addr)
	return nil
}

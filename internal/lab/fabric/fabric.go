// Package fabric joins programs in network namespaces by modelled links, so that TCP and UDP meet the same network.
package fabric

import (
	"container/heap"
	"io"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// MaxNodes is how many nodes AddressOf can tell apart.
	MaxNodes  = 1 << 16
	maxPacket = 1500
	// tick is how often each link is served. Waking for every packet costs more than carrying it.
	tick = time.Millisecond
	// turn is how many packets are taken from a node before it is handed its own again, so that a busy sender still hears.
	turn = 128
)

var buffers = sync.Pool{New: func() any { return new([maxPacket]byte) }}

// AddressOf gives each node a /24 of its own, as strangers on the Internet have.
func AddressOf(node int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(node >> 8), byte(node), 1})
}

// destination returns the node that an IP packet is for.
func destination(packet []byte, nodes int) (node int, ok bool) {
	if len(packet) < wire.IPOverhead || packet[0]>>4 != 4 {
		return 0, false
	}
	node = int(packet[17])<<8 | int(packet[18])
	return node, node < nodes && netip.AddrFrom4([4]byte(packet[16:20])) == AddressOf(node)
}

// Fabric carries IP packets between the nodes' devices as the link model says. It cannot see what a
// packet is for, so it counts every byte as live data.
type Fabric struct {
	places  []link.Place
	now     func() time.Duration
	ends    []*end
	closed  atomic.Bool
	running sync.WaitGroup
}

// end is one node's access link. One goroutine serves it.
type end struct {
	device io.ReadWriteCloser // one packet for each call; Read fails, and does not wait, if there is none
	queued []parcel           // in the downlink, in order

	mu       sync.Mutex
	port     *link.Port
	flying   flights       // on their way to the downlink
	admitted time.Duration // of the last packet that reached the downlink
	load     record.Load
}

type parcel struct {
	at         time.Duration
	from, size int
	bytes      *[maxPacket]byte
}

// flights is a min-heap by time.
type flights []parcel

func (f flights) Len() int           { return len(f) }
func (f flights) Less(i, j int) bool { return f[i].at < f[j].at }
func (f flights) Swap(i, j int)      { f[i], f[j] = f[j], f[i] }
func (f *flights) Push(p any)        { *f = append(*f, p.(parcel)) }

func (f *flights) Pop() any {
	last := (*f)[len(*f)-1]
	*f = (*f)[:len(*f)-1]
	return last
}

// New takes over the devices. It carries nothing until Start.
func New(t *link.Topology, devices []io.ReadWriteCloser) *Fabric {
	zero := time.Now()
	f := &Fabric{places: t.Places, now: func() time.Duration { return time.Since(zero) }}
	open := *t // a port would take every packet for UDP
	open.Places = slices.Clone(t.Places)
	for node, device := range devices {
		open.Places[node].NoUDP = false
		f.ends = append(f.ends, &end{device: device, port: link.NewPort(&open, node)})
	}
	return f
}

// Start begins to carry packets.
func (f *Fabric) Start() {
	for node := range f.ends {
		f.running.Go(func() {
			for !f.closed.Load() {
				f.serve(node)
				time.Sleep(tick - f.now()%tick)
			}
		})
	}
}

// serve moves what is due on one link. The model runs on its own times, so a late turn delays the
// packets of that turn and takes nothing from the link's rate.
func (f *Fabric) serve(node int) {
	for sent := 0; ; sent++ {
		if sent%turn == 0 {
			f.deliver(f.ends[node])
		}
		if !f.collect(node) {
			return
		}
	}
}

// collect puts a packet on a node's uplink, and reports whether there was one.
func (f *Fabric) collect(from int) bool {
	e, bytes := f.ends[from], buffers.Get().(*[maxPacket]byte)
	size, err := e.device.Read(bytes[:])
	if err != nil {
		buffers.Put(bytes)
		return false
	}
	if to, ok := destination(bytes[:size], len(f.ends)); ok && !f.unpunchable(from, to) && !f.blocked(bytes[:size], from, to) {
		e.mu.Lock()
		// The model adds the IP and UDP headers to a size, and this packet has its own already.
		flight := e.port.Send(f.now(), link.Destination{Node: to}, size-wire.IPOverhead, wire.Tag{Class: wire.Live})
		e.mu.Unlock()
		if flight.Drop == link.Passed {
			f.ends[to].expect(parcel{flight.At, from, size, bytes})
		}
	}
	return true
}

// blocked reports whether a packet is UDP, and one end has none.
func (f *Fabric) blocked(packet []byte, from, to int) bool {
	const protocolAt, udp = 9, 17
	return packet[protocolAt] == udp && (f.places[from].NoUDP || f.places[to].NoUDP)
}

// unpunchable stands for a hard NAT, since the fabric rewrites no address: nothing passes between one and another NAT.
func (f *Fabric) unpunchable(from, to int) bool {
	a, b := f.places[from], f.places[to]
	return a.NAT && b.NAT && (a.HardNAT || b.HardNAT)
}

func (e *end) expect(p parcel) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if p.at < e.admitted {
		p.at = e.admitted
		e.load.Overdue++
	}
	heap.Push(&e.flying, p)
}

// deliver hands a node the packets that have left its downlink.
func (f *Fabric) deliver(e *end) {
	now := f.now()
	e.admit(now)
	for ; len(e.queued) > 0 && e.queued[0].at <= now; e.queued = e.queued[1:] {
		p := e.queued[0]
		_, err := e.device.Write(p.bytes[:p.size])
		buffers.Put(p.bytes)
		e.mu.Lock()
		if e.load.Lateness.Add(f.now() - p.at); err != nil {
			e.load.Lost++
		} else {
			e.load.Received++
		}
		e.mu.Unlock()
	}
}

// admit puts the packets that have arrived by now in the downlink.
func (e *end) admit(now time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for len(e.flying) > 0 && e.flying[0].at <= now {
		p := heap.Pop(&e.flying).(parcel)
		e.admitted = p.at
		if at, drop := e.port.Receive(p.at, p.from, p.size-wire.IPOverhead); drop == link.Passed {
			p.at = at
			e.queued = append(e.queued, p)
		}
	}
}

// Take returns what each link has counted since the last call, and how well the fabric kept up.
func (f *Fabric) Take() (counts []link.Counts, load record.Load) {
	for _, e := range f.ends {
		e.mu.Lock()
		counts = append(counts, e.port.Take())
		load.Add(&e.load)
		e.load = record.Load{}
		e.mu.Unlock()
	}
	return counts, load
}

// Close stops the links and closes the devices.
func (f *Fabric) Close() {
	f.closed.Store(true)
	f.running.Wait()
	for _, e := range f.ends {
		e.device.Close()
	}
}

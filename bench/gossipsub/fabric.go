package main

import (
	"container/heap"
	"io"
	"net/netip"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// maxNodes is how many nodes addressOf can tell apart.
	maxNodes  = 1 << 16
	maxPacket = 1500
	idle      = time.Hour
)

// addressOf gives each node a /24 of its own, as strangers on the Internet have.
func addressOf(node int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(node >> 8), byte(node), 1})
}

// destination returns the node that an IP packet is for.
func destination(packet []byte, nodes int) (node int, ok bool) {
	if len(packet) < wire.IPOverhead || packet[0]>>4 != 4 {
		return 0, false
	}
	node = int(packet[17])<<8 | int(packet[18])
	return node, node < nodes && netip.AddrFrom4([4]byte(packet[16:20])) == addressOf(node)
}

// fabric carries IP packets between the nodes' devices as the link model says. It cannot see what a
// packet is for, so it counts every byte as live data.
type fabric struct {
	zero    time.Time
	ends    []*end
	closed  chan struct{}
	running sync.WaitGroup
}

// end is one node's access link.
type end struct {
	device io.ReadWriteCloser // one packet for each call
	wake   chan struct{}

	mu       sync.Mutex
	port     *link.Port
	flying   flights       // on their way to the downlink
	queued   []parcel      // in the downlink, in order
	wakeAt   time.Duration // when deliver next looks
	admitted time.Duration // of the last packet that reached the downlink
	load     record.Load
}

type parcel struct {
	at     time.Duration
	from   int
	packet []byte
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

// newFabric starts to carry packets, and takes over the devices.
func newFabric(t *link.Topology, devices []io.ReadWriteCloser) *fabric {
	f := &fabric{zero: time.Now(), closed: make(chan struct{})}
	for node, device := range devices {
		f.ends = append(f.ends, &end{device: device, wake: make(chan struct{}, 1), port: link.NewPort(t, node)})
	}
	for node, e := range f.ends {
		f.running.Go(func() { f.collect(node) })
		f.running.Go(func() { f.deliver(e) })
	}
	return f
}

func (f *fabric) now() time.Duration { return time.Since(f.zero) }

// collect puts all that a node sends on its uplink.
func (f *fabric) collect(from int) {
	for e := f.ends[from]; ; {
		packet := make([]byte, maxPacket)
		size, err := e.device.Read(packet)
		if err != nil {
			return
		}
		to, ok := destination(packet[:size], len(f.ends))
		if !ok {
			continue
		}
		e.mu.Lock()
		// The model adds the IP and UDP headers to a size, and this packet has its own already.
		flight := e.port.Send(f.now(), to, size-wire.IPOverhead, wire.Tag{Class: wire.Live})
		e.mu.Unlock()
		if flight.Drop == link.Passed {
			f.ends[to].expect(parcel{flight.At, from, packet[:size]})
		}
	}
}

func (e *end) expect(p parcel) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if p.at < e.admitted {
		p.at = e.admitted
		e.load.Overdue++
	}
	if heap.Push(&e.flying, p); p.at < e.wakeAt {
		e.wakeAt = p.at
		select {
		case e.wake <- struct{}{}:
		default:
		}
	}
}

// deliver hands packets to a node when they are due. The model runs on its own times, so a late turn
// delays the packets of that turn and takes nothing from the link's rate.
func (f *fabric) deliver(e *end) {
	timer := time.NewTimer(idle)
	defer timer.Stop()
	for {
		due, next := e.advance(f.now())
		var load record.Load
		for _, p := range due {
			load.Lateness.Add(f.now() - p.at)
			if _, err := e.device.Write(p.packet); err != nil {
				load.Lost++
			} else {
				load.Received++
			}
		}
		e.mu.Lock()
		e.load.Add(&load)
		e.mu.Unlock()
		timer.Reset(next - f.now())
		select {
		case <-timer.C:
		case <-e.wake:
		case <-f.closed:
			return
		}
	}
}

// advance returns the packets that have left the downlink by now, and when there is more to do.
func (e *end) advance(now time.Duration) (due []parcel, next time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for len(e.flying) > 0 && e.flying[0].at <= now {
		p := heap.Pop(&e.flying).(parcel)
		e.admitted = p.at
		if at, drop := e.port.Receive(p.at, p.from, len(p.packet)-wire.IPOverhead); drop == link.Passed {
			p.at = at
			e.queued = append(e.queued, p)
		}
	}
	count := 0
	for count < len(e.queued) && e.queued[count].at <= now {
		count++
	}
	due, e.queued, e.wakeAt = e.queued[:count], e.queued[count:], now+idle
	if len(e.flying) > 0 {
		e.wakeAt = e.flying[0].at
	}
	if len(e.queued) > 0 {
		e.wakeAt = min(e.wakeAt, e.queued[0].at)
	}
	return due, e.wakeAt
}

// take returns what each link has counted since the last call, and how well the fabric kept up.
func (f *fabric) take() (counts []link.Counts, load record.Load) {
	for _, e := range f.ends {
		e.mu.Lock()
		counts = append(counts, e.port.Take())
		load.Add(&e.load)
		e.load = record.Load{}
		e.mu.Unlock()
	}
	return counts, load
}

func (f *fabric) close() {
	close(f.closed)
	for _, e := range f.ends {
		e.device.Close()
	}
	f.running.Wait()
}

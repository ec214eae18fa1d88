// Package driver runs the protocol core in real time. One goroutine owns the core and feeds it
// datagrams, finished jobs, calls and the clock; everything that can block happens elsewhere.
package driver

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/udp"
	"github.com/larkcast/larkcast/internal/wire"
)

// Core is the state machine that a Driver runs.
type Core interface {
	Receive(wire.Datagram)
	// Flush fires due timers, sends what may leave, and returns when to call it again.
	Flush() env.Time
}

// ErrStopped is the answer of a Driver that has been closed.
var ErrStopped = errors.New("the node has stopped")

const (
	// maxWaiting bounds the datagrams that wait for the core: a few blocks, and 5 MB at most.
	maxWaiting = 4096
	// maxOutgoing is how many datagrams are gathered before they go to the socket.
	maxOutgoing = 256
	// readPause keeps a socket that fails every read from taking a whole processor.
	readPause = 100 * time.Millisecond
)

// Driver owns a socket, an Env and the goroutines around one Core.
type Driver struct {
	// Env is for building the core, and for functions that run on the owner.
	Env *env.Env

	socket  udp.Socket
	started time.Time
	workers *workers
	out     batch // the owner's

	mu      sync.Mutex
	waiting mail
	// received counts the bytes on the wire of every datagram that was read.
	received uint64

	wake    chan struct{} // holds a token whenever waiting may not be empty
	stop    chan struct{}
	stopped chan struct{} // closed once the owner has returned
	reading sync.WaitGroup
}

// mail is what the owner has yet to handle.
type mail struct {
	datagrams batch
	dropped   int // datagrams that found no room
	// calls is bounded by its writers: the core limits its jobs, and Do waits.
	calls []func()
}

// New returns a driver that takes over the socket. Build the core on its Env and Send, then Start it.
func New(socket udp.Socket, log *slog.Logger) *Driver {
	d := &Driver{
		socket: socket, started: time.Now(),
		wake: make(chan struct{}, 1), stop: make(chan struct{}), stopped: make(chan struct{}),
	}
	d.workers = newWorkers(d.post)
	var seed [32]byte
	rand.Read(seed[:])
	d.Env = env.New(seed, 0, d.started.Round(0), log, d.workers.start)
	return d
}

// Start begins to run core. From now on only functions passed to Do may touch it.
func (d *Driver) Start(core Core) {
	d.reading.Go(d.read)
	go d.own(core)
}

// Send is the core's way out. Only the owner calls it.
func (d *Driver) Send(datagram wire.Datagram) {
	if d.out.add(datagram); len(d.out.list) == maxOutgoing {
		d.write()
	}
}

// Do runs f on the owner and waits for it. f must not block.
func (d *Driver) Do(f func()) error {
	done := make(chan struct{})
	select {
	case <-d.stopped:
		return ErrStopped
	default:
		d.post(func() { f(); close(done) })
	}
	select {
	case <-done:
		return nil
	case <-d.stopped:
	}
	select {
	case <-done: // it ran in the owner's last turn
		return nil
	default:
		return ErrStopped
	}
}

// Close stops a started driver, closes the socket and waits for the jobs that are running.
// Jobs that have not begun are dropped, as in a crash.
func (d *Driver) Close() error {
	close(d.stop)
	d.signal()
	<-d.stopped
	err := d.socket.Close()
	d.reading.Wait()
	d.workers.close()
	return err
}

// Stats is what a driver measures.
type Stats struct {
	udp.Stats
	ReceivedBytes uint64
	// WriteTime is how long Write jobs have lately taken, or the running one so far if that is longer.
	WriteTime time.Duration
}

// Stats may be called from any goroutine.
func (d *Driver) Stats() Stats {
	s := Stats{Stats: d.socket.Stats(), WriteTime: d.workers.takes(env.Write)}
	d.mu.Lock()
	defer d.mu.Unlock()
	s.ReceivedBytes = d.received
	return s
}

func (d *Driver) post(f func()) {
	d.mu.Lock()
	d.waiting.calls = append(d.waiting.calls, f)
	d.mu.Unlock()
	d.signal()
}

func (d *Driver) signal() {
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// read empties the socket. It never waits for the core: what finds no room is dropped and counted.
func (d *Driver) read() {
	for {
		got, err := d.socket.Read()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			d.Env.Log.Warn("cannot read from the UDP socket", "error", err)
			time.Sleep(readPause)
			continue
		}
		d.mu.Lock()
		room := min(len(got), maxWaiting-len(d.waiting.datagrams.list))
		for _, datagram := range got[:room] {
			// One byte too many is enough for the core to refuse it, and bounds the queue's memory.
			datagram.Bytes = datagram.Bytes[:min(len(datagram.Bytes), wire.MaxDatagram+1)]
			d.waiting.datagrams.add(datagram)
		}
		d.waiting.dropped += len(got) - room
		for i := range got {
			d.received += uint64(got[i].Size + wire.IPOverhead)
		}
		d.mu.Unlock()
		d.signal()
	}
}

// own is the owner's loop. A turn handles all the mail before any timer fires, so that a node that
// was held up reads its peers' answers before it finds them overdue.
func (d *Driver) own(core Core) {
	defer close(d.stopped)
	timer := time.NewTimer(0)
	defer timer.Stop()
	var (
		turn  mail
		armed = env.Never // when timer fires
	)
	for {
		select {
		case <-d.wake:
		case <-timer.C:
			armed = env.Never
		}
		select {
		case <-d.stop:
			return
		default:
		}
		d.mu.Lock()
		turn, d.waiting = d.waiting, turn
		d.mu.Unlock()
		d.handle(core, &turn)

		next := core.Flush()
		d.write()
		// A timer that is set too early stays set: one idle turn costs less than moving it every turn.
		if next < armed {
			armed = next
			timer.Reset(next - time.Since(d.started))
		}
	}
}

// handle gives the core one turn's mail, and leaves m empty.
func (d *Driver) handle(core Core, m *mail) {
	now := time.Now()
	d.Env.SetClock(now.Sub(d.started), now.Round(0))
	if m.dropped > 0 {
		d.Env.Add("drop_receive_queue", m.dropped)
	}
	for _, datagram := range m.datagrams.list {
		core.Receive(datagram)
	}
	for _, call := range m.calls {
		call()
	}
	m.datagrams.reset()
	clear(m.calls)
	m.calls, m.dropped = m.calls[:0], 0
}

func (d *Driver) write() {
	if len(d.out.list) > 0 {
		d.socket.Write(d.out.list)
		d.out.reset()
	}
}

// batch is datagrams with their own copy of their bytes, in memory that is used again.
type batch struct {
	list  []wire.Datagram
	bytes []byte
}

func (b *batch) add(d wire.Datagram) {
	at := len(b.bytes)
	b.bytes = append(b.bytes, d.Bytes...)
	d.Bytes = b.bytes[at:len(b.bytes):len(b.bytes)]
	b.list = append(b.list, d)
}

func (b *batch) reset() {
	clear(b.list) // so that an outgrown array can be freed
	b.list, b.bytes = b.list[:0], b.bytes[:0]
}

package tcp

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// A connection that carries no session after proveWithin is closed, whatever it has sent.
	proveWithin = 10 * time.Second
	// A caller sends a keepalive every 25 s, so its connection ends after callerQuiet without a datagram from it. The other end
	// pings at least every seven minutes while it has a session.
	callerQuiet, calleeQuiet = time.Minute, 10 * time.Minute
	// After a failure, an address gets no call for redialPause.
	redialPause = time.Second / 2
	// A call that has been silent for helloPatience since a handshake's datagram is made anew for the next. A proxy takes the
	// bytes for a dead machine, and the kernel notices a lost flow only after StallLimit. The path may be slow instead, so each
	// such call waits twice as long as the one that it replaces, up to mostPatience.
	helloPatience, mostPatience = time.Second, 8 * time.Second
)

// Table is a node's connections, with their queues and the rules of their lives. It has no clock, goroutine or socket,
// so that a Socket and the simulator both run it. It is not safe for concurrent use.
type Table struct {
	limits Limits
	dial   func(*Conn) Link
	hangup func(wire.Datagram)
	conns  map[netip.AddrPort]*Conn
	pools  [poolKinds]pool
	stats  Stats
}

// Link carries the frames of one Conn. It tells the Table what happens, through Connected, Heard, Expire and Remove.
// The Table calls it in the middle of a change, so its methods may use the Table only later.
type Link interface {
	// Write has the link call Take, whenever it has room, until that gives nothing.
	Write()
	// Close ends the link. It is called once.
	Close()
}

// Conn is the connection with one address.
type Conn struct {
	Addr   netip.AddrPort
	subnet session.Subnet
	pool   poolKind
	link   Link

	began time.Time
	heard time.Time // the last datagram
	used  time.Time // when this node last sent in a session on it, or zero
	// asked is when the first handshake's datagram since heard was handed to the open connection, or zero.
	asked time.Time
	// patience is how long it may be silent after that.
	patience time.Duration
	named    bool // see wire.Datagram

	queue     queue
	outflow   outflow
	connected bool
	writing   bool // the link empties the queue
	removed   bool
}

// NewTable returns an empty Table. dial begins a call, and hangup hands a wire.Hangup to the core.
func NewTable(limits Limits, dial func(*Conn) Link, hangup func(wire.Datagram)) *Table {
	return &Table{limits: limits, dial: dial, hangup: hangup, conns: map[netip.AddrPort]*Conn{}}
}

func (t *Table) add(now time.Time, addr netip.AddrPort, kind poolKind, open func(*Conn) Link) *Conn {
	c := &Conn{Addr: addr, subnet: session.AnySubnetOf(addr), began: now, heard: now, patience: helloPatience}
	c.link, t.conns[addr] = open(c), c
	t.admit(c, kind)
	return c
}

// Accept takes a call from a TCP port.
func (t *Table) Accept(now time.Time, source netip.AddrPort, open func(*Conn) Link) {
	addr := wire.TCPCaller(source)
	if old := t.conns[addr]; old != nil { // the same port has called another address of this host
		t.Remove(old)
	}
	t.Connected(t.add(now, addr, strangers, open))
}

// Connected says that a call has been answered.
func (t *Table) Connected(c *Conn) {
	c.connected = true
	c.startWriting()
}

// Heard notes a datagram that has come in a connection.
func (t *Table) Heard(now time.Time, c *Conn) {
	c.heard, c.asked, c.patience = now, time.Time{}, helloPatience
}

// ignoresHellos reports whether this node's call has left a handshake unanswered for too long.
func (c *Conn) ignoresHellos(now time.Time) bool {
	return c.pool == dialed && !c.asked.IsZero() && now.Sub(c.asked) >= c.patience
}

// deadline returns when the connection is of no more use, unless something is sent or heard.
func (c *Conn) deadline() time.Time {
	switch {
	case c.used.IsZero():
		return c.began.Add(proveWithin)
	case c.pool == dialed:
		return c.used.Add(callerQuiet)
	case c.heard.Add(callerQuiet).Before(c.used.Add(calleeQuiet)):
		return c.heard.Add(callerQuiet)
	}
	return c.used.Add(calleeQuiet)
}

// Expire removes a connection that is of no more use. Otherwise it returns how soon to call it again.
func (t *Table) Expire(now time.Time, c *Conn) (left time.Duration, kept bool) {
	if left = c.deadline().Sub(now); left <= 0 {
		t.Remove(c)
	}
	return left, !c.removed
}

// Rest returns how long a connection whose link has failed stays in the Table, so that its address gets no new call.
func (c *Conn) Rest(now time.Time) time.Duration {
	if c.pool != dialed {
		return 0
	}
	return max(0, c.began.Add(redialPause).Sub(now))
}

// Remove ends a connection, and tells the core if a session was on it.
func (t *Table) Remove(c *Conn) {
	if c.removed {
		return
	}
	c.removed = true
	delete(t.conns, c.Addr)
	t.pools[c.pool].remove(c)
	t.stats.QueuedBytes -= c.queue.bytes
	t.stats.NoConnection += uint64(c.queue.len())
	c.queue = queue{}
	c.link.Close()
	if c.connected && !c.used.IsZero() {
		t.hangup(wire.Hangup(c.Addr))
	}
}

// all returns the connections, in an order that does not depend on chance.
func (t *Table) all() []*Conn { return slices.Concat(t.pools[:]...) }

// RemoveAll ends every connection.
func (t *Table) RemoveAll() {
	for _, c := range t.all() {
		t.Remove(c)
	}
}

// Stats returns what the Table holds and has lost.
func (t *Table) Stats() Stats {
	stats := t.stats
	stats.Accepted, stats.Dialed = len(t.pools[strangers])+len(t.pools[callers]), len(t.pools[dialed])
	return stats
}

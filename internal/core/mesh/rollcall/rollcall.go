// Package rollcall opens a session with every node whose address it is given, so that a node that
// starts can ask them all for their blocks. The routing table needs only some of them.
//
// Invariants:
//   - An address is absent from when it is added until a session with its node has been open.
//   - A call that had no room for an address is never Complete.
package rollcall

import (
	"errors"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// maxRoll bounds the addresses of one roll call. A join among 10,000 nodes learns of under 1,000.
	maxRoll = 4096
	// rollDials is how often one call dials an address that stays silent.
	rollDials = 2
	// rollAtOnce leaves half of the session layer's dials to the table.
	rollAtOnce = 256
	// HeavyLag is the lag from which only FewAtOnce are under way. Each answer is more work, and makes the next turn longer.
	HeavyLag = 500 * time.Millisecond
	// FewAtOnce is the limit of dials at HeavyLag.
	FewAtOnce = 32
	// recheckAfter is how often the absent nodes are looked for among the sessions, which they may open themselves.
	recheckAfter = 100 * time.Millisecond
)

// Node is one entry of the roll.
type Node struct {
	Addr  netip.AddrPort
	Top   uint64 // of its ID, if a peer named it
	Named bool   // by a peer, who could name anybody's address
	// Punchable says that it takes no call from a stranger, so it is left to the hole punching.
	Punchable bool
}

// MayBe reports whether a node that answers at the address is the one that is meant. Addresses change hands.
func (n Node) MayBe(id ident.ID) bool { return n.Top == 0 || n.Top == id.Top() }

// Config is what a Call is made of.
type Config struct {
	Env *env.Env
	// Dial is that of the session layer.
	Dial func(addr netip.AddrPort, attempts int, done func(*session.Session, error)) bool
	// Present reports whether a node has a session, or is this one.
	Present func(Node) bool
	// Dialed is told how each dial has ended.
	Dialed func(Node, *session.Session, error)
	// NamedPerSecond and NamedBurst limit the dials to addresses that peers have named.
	NamedPerSecond, NamedBurst float64
}

// Call is a node's roll call. It can be begun again after it has ended.
type Call struct {
	config         Config
	open, anyEnded bool
	known          map[netip.AddrPort]*absentee
	absent         []*absentee
	overflow       bool // some addresses were left out
	dialing        int
	named          env.Bucket
	timer          *env.Timer
}

type absentee struct {
	Node
	dials   int // that are left
	dialing bool
	reached bool
}

// New returns a Call that has not begun.
func New(config Config) *Call {
	c := &Call{config: config}
	c.timer = config.Env.NewTimer(c.dial)
	return c
}

// Begin opens the call, or has the nodes that are still absent from an open one dialed again.
func (c *Call) Begin() {
	if !c.open {
		c.open, c.known = true, map[netip.AddrPort]*absentee{}
	}
	for _, a := range c.absent {
		a.dials = rollDials
	}
}

// Reset counts every node as absent again.
func (c *Call) Reset() {
	c.absent = nil
	for _, addr := range c.Addresses() {
		c.markAbsent(c.known[addr].Node)
	}
}

// End stops the dialing, and forgets the roll.
func (c *Call) End() {
	c.open, c.known, c.absent, c.overflow = false, nil, nil, false
	c.anyEnded = true
}

// Open reports whether the call has begun and not ended.
func (c *Call) Open() bool { return c.open }

// First reports whether no call has ended yet.
func (c *Call) First() bool { return !c.anyEnded }

// Complete reports whether every node that was added has been reached.
func (c *Call) Complete() bool { return len(c.absent) == 0 && !c.overflow }

// Addresses returns every address on the roll, reached or not, in order.
func (c *Call) Addresses() []netip.AddrPort {
	return slices.SortedFunc(maps.Keys(c.known), netip.AddrPort.Compare)
}

// Progress is how far a call has come, in nodes.
type Progress struct{ Absent, Dialing int }

// Progress returns the present counts.
func (c *Call) Progress() Progress { return Progress{len(c.absent), c.dialing} }

// HeldBack reports whether some nodes have yet to be dialed because this one is short of CPU.
func (c *Call) HeldBack() bool {
	return c.limit() < rollAtOnce && c.dialing >= FewAtOnce &&
		slices.ContainsFunc(c.absent, func(a *absentee) bool { return a.dials == rollDials && !a.Punchable })
}

// Add puts a node on the roll of an open call, unless its address has been on it.
func (c *Call) Add(n Node) {
	switch old := c.known[n.Addr]; {
	case !c.open:
	case old != nil:
		old.Punchable = old.Punchable && n.Punchable
	case len(c.known) >= maxRoll:
		c.overflow = true
		c.config.Env.Count("drop_roll_full")
	default:
		c.markAbsent(n)
	}
}

// Recall is Add for a node that may have been reached before.
func (c *Call) Recall(n Node) {
	if !slices.ContainsFunc(c.absent, func(a *absentee) bool { return a.Addr == n.Addr }) {
		delete(c.known, n.Addr)
		c.Add(n)
	}
}

func (c *Call) markAbsent(n Node) {
	a := &absentee{Node: n, dials: rollDials}
	c.known[n.Addr], c.absent = a, append(c.absent, a)
	c.timer.Within(0)
}

// limit returns how many dials may be under way.
func (c *Call) limit() int {
	if c.config.Env.Lag() >= HeavyLag {
		return FewAtOnce
	}
	return rollAtOnce
}

// dial strikes off the nodes that are present, and dials the others.
func (c *Call) dial() {
	c.absent = slices.DeleteFunc(c.absent, func(a *absentee) bool { return a.reached || c.config.Present(a.Node) })
	for _, a := range c.absent {
		if c.dialing >= c.limit() {
			break
		}
		if a.dialing || a.Punchable || a.dials == 0 {
			continue
		}
		if a.Named && !c.named.Take(c.config.Env.Now(), 1, c.config.NamedPerSecond, c.config.NamedBurst) {
			continue
		}
		a.dials--
		a.dialing = c.config.Dial(a.Addr, session.Attempts, func(s *session.Session, err error) { c.onDialed(a, s, err) })
		if a.dialing {
			c.dialing++
		}
	}
	if len(c.absent) > 0 {
		c.timer.Within(recheckAfter)
	}
}

func (c *Call) onDialed(a *absentee, s *session.Session, err error) {
	c.dialing--
	c.timer.Within(0)
	a.dialing = false
	a.reached = !errors.Is(err, session.ErrSilent) && !errors.Is(err, session.ErrRefused) && (err != nil || a.MayBe(s.ID))
	c.config.Dialed(a.Node, s, err)
}

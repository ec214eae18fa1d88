package overlay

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
	// maxCrawl bounds the addresses of one crawl. A join among 10,000 nodes learns of under 1,000.
	maxCrawl = 4096
	// crawlDials is how often one crawl dials an address that stays silent.
	crawlDials = 2
	// crawlAtOnce leaves half of the session layer's dials to the table.
	crawlAtOnce = 256
	// crawlRecheck is how often the absent nodes are looked for among the sessions, which they may open themselves.
	crawlRecheck = 100 * time.Millisecond
)

// crawlEntry is one entry of the crawl.
type crawlEntry struct {
	Addr  netip.AddrPort
	Top   uint64 // of its ID, if a peer named it
	Named bool   // by a peer, who could name anybody's address
	// Punchable says that it takes no call from a stranger, so it is left to the hole punching.
	Punchable bool
}

// mayBe reports whether a node that answers at the address is the one that is meant. Addresses change hands.
func (n crawlEntry) mayBe(id ident.ID) bool { return n.Top == 0 || n.Top == id.Top() }

// crawlHost is what a crawl needs from the rest of the overlay.
type crawlHost interface {
	// present reports whether a node has a session, or is this one.
	present(crawlEntry) bool
	// onCrawlDialed is told how each dial has ended.
	onCrawlDialed(crawlEntry, *session.Session, error)
}

// crawl opens a session with every node whose address it is given, so that a node that starts can ask them all
// for their blocks. The routing table needs only some of them. It can be begun again after it has ended.
//
// Invariants:
//   - An address is absent from when it is added until a session with its node has been open.
//   - A call that had no room for an address is never complete.
type crawl struct {
	env       *env.Env
	transport *transport
	host      crawlHost

	open, anyEnded bool
	known          map[netip.AddrPort]*unreached
	absent         []*unreached
	overflow       bool // some addresses were left out
	dialing        int
	named          env.Bucket // dials to addresses that peers have named
	timer          *env.Timer
	// delay is for how long dials have waited for the node's pace, up to pacedAt. That is Never while none does.
	delay   time.Duration
	pacedAt env.Time
}

type unreached struct {
	crawlEntry
	dials   int      // that are left
	called  env.Time // first, or Never
	dialing bool
	reached bool
}

func newCrawl(s shared, host crawlHost) *crawl {
	r := &crawl{env: s.env, transport: s.transport, host: host, pacedAt: env.Never}
	r.timer = s.env.NewTimer(r.dial)
	return r
}

// begin opens the call, or has the nodes that are still absent from an open one dialed again.
func (r *crawl) begin() {
	if !r.open {
		r.open, r.known = true, map[netip.AddrPort]*unreached{}
	}
	for _, a := range r.absent {
		a.dials = crawlDials
	}
}

// reset counts every node as absent again.
func (r *crawl) reset() {
	r.absent = nil
	for _, addr := range r.addresses() {
		r.markAbsent(r.known[addr].crawlEntry)
	}
}

// end stops the dialing, and forgets the crawl.
func (r *crawl) end() {
	r.open, r.known, r.absent, r.overflow = false, nil, nil, false
	r.anyEnded = true
}

// complete reports whether every node that was added has been reached.
func (r *crawl) complete() bool { return len(r.absent) == 0 && !r.overflow }

// addresses returns every address in the crawl, reached or not, in order.
func (r *crawl) addresses() []netip.AddrPort {
	return slices.SortedFunc(maps.Keys(r.known), netip.AddrPort.Compare)
}

// putsOff reports whether some dials wait for the node's pace.
func (r *crawl) putsOff() bool { return r.pacedAt != env.Never }

// lastCall returns the latest time at which a node that is still absent was first dialed. It is Never if one has yet to be.
func (r *crawl) lastCall() (last env.Time) {
	for _, a := range r.absent {
		if !a.Punchable {
			last = max(last, a.called)
		}
	}
	return last
}

// add puts a node in an open crawl, unless its address has been in it.
func (r *crawl) add(n crawlEntry) {
	switch old := r.known[n.Addr]; {
	case !r.open:
	case old != nil:
		old.Punchable = old.Punchable && n.Punchable
	case len(r.known) >= maxCrawl:
		r.overflow = true
		r.env.Count("drop_roll_full")
	default:
		r.markAbsent(n)
	}
}

// recall is add for a node that may have been reached before.
func (r *crawl) recall(n crawlEntry) {
	if !slices.ContainsFunc(r.absent, func(a *unreached) bool { return a.Addr == n.Addr }) {
		delete(r.known, n.Addr)
		r.add(n)
	}
}

func (r *crawl) markAbsent(n crawlEntry) {
	a := &unreached{crawlEntry: n, dials: crawlDials, called: env.Never}
	r.known[n.Addr], r.absent = a, append(r.absent, a)
	r.timer.Within(0)
}

// dial strikes off the nodes that are present, and dials the others.
func (r *crawl) dial() {
	r.absent = slices.DeleteFunc(r.absent, func(a *unreached) bool { return a.reached || r.host.present(a.crawlEntry) })
	now := r.env.Now()
	r.delay, r.pacedAt = r.delay+now-min(r.pacedAt, now), env.Never
	for _, a := range r.absent {
		if r.dialing >= crawlAtOnce {
			break
		}
		if a.dialing || a.Punchable || a.dials == 0 {
			continue
		}
		if a.Named && !r.named.Take(now, 1, dialsPerSecond, dialBurst) {
			continue
		}
		if !r.transport.affordUpkeep() {
			if r.pacedAt = now; a.Named {
				r.named.Refund(1)
			}
			break
		}
		a.dials, a.called = a.dials-1, min(a.called, now)
		a.dialing = r.transport.sessions.Dial(a.Addr, session.Attempts, func(s *session.Session, err error) { r.onDialed(a, s, err) })
		if a.dialing {
			r.dialing++
		}
	}
	if r.putsOff() {
		r.timer.Within(r.transport.upkeepTime(upkeepBurst / 4))
	} else if len(r.absent) > 0 {
		r.timer.Within(crawlRecheck)
	}
}

func (r *crawl) onDialed(a *unreached, s *session.Session, err error) {
	r.dialing--
	r.timer.Within(0)
	a.dialing = false
	a.reached = !errors.Is(err, session.ErrSilent) && !errors.Is(err, session.ErrRefused) && (err != nil || a.mayBe(s.ID))
	r.host.onCrawlDialed(a.crawlEntry, s, err)
}

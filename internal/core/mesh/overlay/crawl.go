package overlay

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// frugalQuota is how many contacts a frugal node seeks in a cell. More outlast more dead delegates
// until the table is filled, and each costs a handshake for every cell.
const frugalQuota = 3

// heavyLag is the lag from which a node has no time for more.
const heavyLag = 500 * time.Millisecond

// Crawl begins a crawl, or has the nodes that are still absent from one dialed again. It adds
// the addresses that the overlay has to those given.
func (o *Overlay) Crawl(also []netip.AddrPort) {
	o.crawl.begin()
	for _, s := range o.dialer.seeds {
		o.crawl.add(crawlEntry{Addr: s.addr})
	}
	if o.transport.behindSentries {
		return
	}
	for _, addr := range also {
		o.crawl.add(crawlEntry{Addr: wire.Canonical(addr)})
	}
	if !o.crawl.anyEnded { // they may be more than the list of lost peers holds, and are out of date after one call
		for _, addr := range o.dialer.remembered {
			o.crawl.add(crawlEntry{Addr: addr})
		}
	}
	for _, p := range slices.Backward(o.dialer.lost) {
		o.crawl.add(crawlEntry{Addr: p.addr})
	}
	for _, p := range o.dialer.referrals {
		o.crawl.add(crawlEntry{Addr: p.addr, Named: true})
	}
	for _, c := range o.cells.all {
		for _, h := range c.replacements {
			o.crawl.add(crawlEntry{Addr: h.Addr, Top: h.Top, Named: true})
		}
	}
}

// ResetCrawl counts every node of an open crawl as absent again.
func (o *Overlay) ResetCrawl() { o.crawl.reset() }

// EndCrawl stops the dialing. Sessions that neither end keeps then close as usual.
func (o *Overlay) EndCrawl() { o.crawl.end() }

// AllPresent reports whether the crawl has reached every node, and no more addresses are on their way.
func (o *Overlay) AllPresent() bool {
	return o.join.settled && o.finder.open == 0 && o.crawl.complete()
}

// Recall has a peer whose session has ended dialed again, unless it is behind NAT.
func (o *Overlay) Recall(p *peer.Peer) {
	c := contactOf(p)
	if !c.dialable() && (c.introduced || !c.dialed) {
		return
	}
	o.crawl.recall(crawlEntry{Addr: c.dialAddr(), Top: c.ID.Top(), Named: true})
}

// CrawlMissing adds to the crawl the nodes that a peer has lost touch with. It names those to nobody
// otherwise, yet they may be just back from a partition, with blocks that only they have.
func (o *Overlay) CrawlMissing(p *peer.Peer) {
	if !o.transport.behindSentries {
		o.finder.ask(contactOf(p), wire.Find{Order: wire.Missing, Limit: maxFound}, func([]wire.Contact, bool) {})
	}
}

// missing answers a Find for the nodes that this one has lost touch with, the latest first.
func (o *Overlay) missing(asker *contact, limit int) (found []wire.Contact) {
	for _, c := range o.roster.items {
		if c != asker && c.dialable() && c.Suspect() {
			found = append(found, wire.Contact{Top: c.ID.Top(), Addr: c.dialAddr()})
		}
	}
	for _, p := range slices.Backward(o.dialer.lost) {
		found = append(found, wire.Contact{Addr: p.addr})
	}
	found = slices.DeleteFunc(found, func(h wire.Contact) bool { return h.Addr == asker.dialAddr() || !meaningful(h.Addr, asker.Addr) })
	return found[:min(limit, len(found))]
}

// EachPeer calls each for every peer that has a session.
func (o *Overlay) EachPeer(each func(*peer.Peer)) {
	for _, c := range o.roster.items {
		each(&c.Peer)
	}
}

// IsOwn reports whether an address is known to be this node's.
func (o *Overlay) IsOwn(addr netip.AddrPort) bool {
	e := &o.reach.endpoint
	return addr == e.listen || addr == e.configured || addr == e.advertised || slices.Contains(o.dialer.own, addr)
}

// FoundAt returns the key of the node that has answered at an address of Config.Remembered, or zero.
func (o *Overlay) FoundAt(addr netip.AddrPort) ident.Key { return o.dialer.foundAt[addr] }

// frugal reports whether the node puts off the search for more and better contacts than a broadcast needs. A crawl
// call dials every address that such a search brings, and a node that lags has no time for the handshakes, nor a full link room.
func (o *Overlay) frugal() bool {
	return o.crawl.open || o.env.Lag() >= heavyLag || o.neighbourLag.QueueDelay() > 0 || o.neighbourLag.UpkeepPaused()
}

// CrawlPace returns for how long in all the node has put dials of its crawls off, and when it first dialed the last node
// that is still absent. That is Never if it has yet to.
func (o *Overlay) CrawlPace() (delay time.Duration, lastCall env.Time) {
	return o.crawl.delay, o.crawl.lastCall()
}

// present reports whether a node of the crawl has a session, or is this one.
func (o *Overlay) present(n crawlEntry) bool {
	there := o.roster.byAddr[n.Addr]
	return there != nil && n.mayBe(there.ID) || n.Top != 0 && o.roster.visible(n.Top) != nil || o.IsOwn(n.Addr)
}

func (o *Overlay) onCrawlDialed(n crawlEntry, s *session.Session, err error) {
	if errors.Is(err, session.ErrSelf) {
		o.dialer.noteOwn(n.Addr)
	} else if err == nil {
		o.dialer.noteFound(n.Addr, s.Key)
	}
	// Lost and bootstrap addresses are not dialed while they have a session, so what follows that is done here.
	if err == nil && !n.Named && (!o.join.located || o.lookAround()) {
		o.enterThrough(contactOf(&s.Peer))
	}
}

// enrolNamed adds the contacts that a peer has named to the crawl.
func (o *Overlay) enrolNamed(from *contact, named []wire.Contact, punchable bool) {
	if !o.crawl.open {
		return
	}
	for _, h := range named {
		if h.Top != o.self.Top() && meaningful(h.Addr, from.Addr) {
			o.crawl.add(crawlEntry{Addr: h.Addr, Top: h.Top, Named: true, Punchable: punchable})
		}
	}
}

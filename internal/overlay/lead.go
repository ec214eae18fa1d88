package overlay

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/session"
)

// A node that joined inside a partition has met nobody beyond it, and is stranded if the few that it
// has met die. So a node that knows few others goes on trying the addresses that it has only heard of.
// Anybody can name any address, which is why leads are few, brief, and apart from the lost peers.
const (
	maxLeads = 8
	leadFor  = 2 * time.Minute
	fewPeers = 8
)

func (o *Overlay) keepLead(addr netip.AddrPort) {
	j := &o.join
	if len(o.roster.items) >= fewPeers || slices.ContainsFunc(j.leads, func(p *lostPeer) bool { return p.addr == addr }) {
		return
	}
	j.leads = env.AppendLatest(j.leads, maxLeads, &lostPeer{addr: addr, since: o.env.Now()})
}

// dialLead sends one Hello to the lead whose turn it is.
func (o *Overlay) dialLead() {
	j, now := &o.join, o.env.Now()
	j.leads = slices.DeleteFunc(j.leads, func(p *lostPeer) bool { return now-p.since > leadFor || o.roster.byAddr[p.addr] != nil })
	if len(j.leads) == 0 || len(o.roster.items) >= fewPeers {
		return
	}
	p := j.leads[0]
	j.leads = append(j.leads[1:], p)
	o.sessions.Dial(p.addr, 1, func(s *session.Session, err error) {
		if !errors.Is(err, session.ErrSilent) {
			j.leads = slices.DeleteFunc(j.leads, func(other *lostPeer) bool { return other == p })
		}
		if err == nil {
			o.onLostDialed(p, s, nil)
		}
	})
}

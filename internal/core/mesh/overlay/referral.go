package overlay

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
)

// A node that joined inside a partition has met nobody beyond it, and is stranded if the few that it
// has met die. So a node that knows few others goes on trying the addresses that it has only heard of.
// Anybody can name any address, which is why the referrals that it retries are few, brief, and apart from the lost peers.
const (
	maxReferrals = 8
	referralFor  = 2 * time.Minute
	fewPeers     = 8
)

func (d *dialer) keepReferral(addr netip.AddrPort) {
	if len(d.roster.items) >= fewPeers || slices.ContainsFunc(d.referrals, func(p *lostPeer) bool { return p.addr == addr }) {
		return
	}
	d.referrals = env.AppendLatest(d.referrals, maxReferrals, &lostPeer{addr: addr, since: d.env.Now()})
}

// dialReferral sends one Hello to the referral whose turn it is.
func (d *dialer) dialReferral() {
	now := d.env.Now()
	d.referrals = slices.DeleteFunc(d.referrals, func(p *lostPeer) bool { return now-p.since > referralFor || d.roster.byAddr[p.addr] != nil })
	if len(d.referrals) == 0 || len(d.roster.items) >= fewPeers {
		return
	}
	p := d.referrals[0]
	d.referrals = append(d.referrals[1:], p)
	d.transport.sessions.Dial(p.addr, 1, func(s *session.Session, err error) {
		if !errors.Is(err, session.ErrSilent) {
			d.referrals = slices.DeleteFunc(d.referrals, func(other *lostPeer) bool { return other == p })
		}
		if err == nil {
			d.onLostDialed(p, s, nil)
		}
	})
}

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

func (o *Overlay) keepReferral(addr netip.AddrPort) {
	j := &o.join
	if len(o.roster.items) >= fewPeers || slices.ContainsFunc(j.referrals, func(p *lostPeer) bool { return p.addr == addr }) {
		return
	}
	j.referrals = env.AppendLatest(j.referrals, maxReferrals, &lostPeer{addr: addr, since: o.env.Now()})
}

// dialReferral sends one Hello to the referral whose turn it is.
func (o *Overlay) dialReferral() {
	j, now := &o.join, o.env.Now()
	j.referrals = slices.DeleteFunc(j.referrals, func(p *lostPeer) bool { return now-p.since > referralFor || o.roster.byAddr[p.addr] != nil })
	if len(j.referrals) == 0 || len(o.roster.items) >= fewPeers {
		return
	}
	p := j.referrals[0]
	j.referrals = append(j.referrals[1:], p)
	o.sessions.Dial(p.addr, 1, func(s *session.Session, err error) {
		if !errors.Is(err, session.ErrSilent) {
			j.referrals = slices.DeleteFunc(j.referrals, func(other *lostPeer) bool { return other == p })
		}
		if err == nil {
			o.onLostDialed(p, s, nil)
		}
	})
}

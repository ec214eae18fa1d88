package providers

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Lookups are slowest where a node has few contacts. There its closest contacts are likely to be the holders, so asking them needs no lookup.
const (
	glanceAsks = 2
	// With the lookups and the watches, these stay within what one peer hears.
	glanceRate, glanceBurst = 2, peerBurst - lookupBurst - 8
)

// Glance asks a few contacts for a service's providers at once, and gives named what each answers, later.
// It is for a search that has to wait for its turn. It returns false if no contact may be asked now.
func (d *Directory) Glance(service string, named func([]ident.Key)) bool {
	number, now := hash(service), d.Env.Now()
	contacts := slices.DeleteFunc(slices.Clone(d.Overlay.Within(ident.Subtree{})), func(p *peer.Peer) bool { return !p.Usable(now) })
	slices.SortFunc(contacts, func(a, b *peer.Peer) int { return cmp.Compare(a.ID.Top()^number, b.ID.Top()^number) })
	asked := 0
	for _, p := range contacts[:min(holders, len(contacts))] {
		if asked < glanceAsks && d.glances.Of(p).Take(now, 1, glanceRate, glanceBurst) {
			asked++
			d.inquire(p, number, func(m *wire.Providers) { named(d.leads(p, m)) }, func() {})
		}
	}
	return asked > 0
}

// leads returns the providers in an answer that this node can dial.
func (d *Directory) leads(from *peer.Peer, m *wire.Providers) (keys []ident.Key) {
	if m.Self {
		keys = append(keys, from.Key)
	}
	if !d.Overlay.BehindSentries() {
		keys = append(keys, m.Keys...)
	}
	return keys
}

package catchup

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// shownTo is how many peers are told of unsaved blocks after each failed write. More reaches
// a given one sooner, and costs a datagram each.
const shownTo = 8

// showUnsaved sends the headers of a few blocks that wait for a failing disk to neighbours behind NAT, which can then pull them.
// No head names such a block. But two nodes behind NAT may have no peer in common whose disk works.
func (sv *Saver) showUnsaved() {
	now := sv.node.Now()
	// A header of a closed history would count as a witness that the block is held.
	waiting := slices.DeleteFunc(slices.Clone(sv.queue), func(w *Want) bool { return w.Log.Closed() || w.passing })
	if len(waiting) == 0 {
		return
	}
	shown := map[block.Ref]env.Time{}
	for _, w := range waiting {
		shown[w.Ref] = sv.shown[w.Ref]
	}
	sv.shown = shown
	slices.SortStableFunc(waiting, func(a, b *Want) int { return cmp.Compare(shown[a.Ref], shown[b.Ref]) })
	l := waiting[0].Log
	m := &wire.Headers{Producer: l.Name}
	for _, w := range waiting {
		if w.Log == l && len(m.Entries) < log.EntriesPerDatagram {
			m.Entries = append(m.Entries, wire.Entry{Header: *w.Header, AgeMs: InMs(now - w.Born), DownMs: InMs(w.Downtime)})
		}
	}
	m.Entries = m.Entries[:wire.EntriesThatFit(m.Entries)]
	for _, e := range m.Entries {
		shown[e.Header.Ref()] = now
	}
	for _, p := range sv.node.Sample(sv.node.Neighbours(), shownTo, func(p *peer.Peer) bool { return p.Reachable }) {
		sv.node.Uplink.Send(p, wire.Control, m)
	}
}

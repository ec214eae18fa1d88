package quorum

import (
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/heads"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Contacts that fall silent within suddenly of each other may be behind one partition. It must cover the time
// that a node takes to try them all. Longer takes faster churn for a partition.
const suddenly = 2 * time.Minute

// CountSilent notes which reachable contacts have fallen silent, and which answer again. It runs each tick.
func (mem *Memory) CountSilent() {
	mem.waived = mem.waived && mem.outnumbered
	now, present := mem.node.Now(), 1
	for _, p := range mem.memorable() {
		if !p.Unanswering(now) {
			present++
		} else if _, known := mem.silent[p.Key]; !known {
			mem.silent[p.Key] = now
		}
	}
	if mem.outnumbered = false; len(mem.silent) == 0 {
		return
	}
	mem.node.Table.EachPeer(func(p *peer.Peer) {
		if !p.Suspect() {
			delete(mem.silent, p.Key)
		}
	})
	maps.DeleteFunc(mem.silent, func(_ ident.Key, since env.Time) bool { return now-since >= forgetAfter })
	if len(mem.silent) > present {
		times := slices.Sorted(maps.Values(mem.silent))
		for i, last := range times[present:] {
			mem.outnumbered = mem.outnumbered || last-times[i] <= suddenly
		}
	}
}

// Outnumbered reports whether the node may be on the small side of a partition: more of its contacts have suddenly fallen
// silent than are left, with itself.
func (mem *Memory) Outnumbered() bool { return mem.outnumbered && !mem.waived }

// WaiveSilent takes the operator's word that the contacts which outnumber the node are gone for good.
func (mem *Memory) WaiveSilent() { mem.waived = true }

// SureQuorum is Quorum for a node that must not take the small side of a partition for the network. No outnumbered peer counts as a ready one.
func (mem *Memory) SureQuorum(has func(*heads.Row) bool) bool {
	return mem.quorum(has, func(r *heads.Row) bool { return has(r) && !r.Outnumbered })
}

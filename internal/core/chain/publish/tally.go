package publish

import (
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// tally is the receipts that one block has got.
//
// Invariant: no peer makes a tally reach more than one replica by itself, unless the operator has named it
// as a sentry, or as a bootstrap node and the node has known of no other reachable one.
// A relay can invent the receipts that it passes on, and signatures would not help, since keys are free.
type tally struct {
	direct  []holder
	relayed map[ident.Key][]ident.Key // the replicas that each relay has named
	// base is the number from which all of them hold the block's predecessors.
	base uint64
}

// holder is a peer that has sent its own receipt.
type holder struct {
	key  ident.Key
	addr netip.AddrPort
}

func (t *tally) add(from *peer.Peer, m *wire.Receipt) {
	t.base = max(t.base, m.Base)
	if m.Replica == from.Key {
		// Another key at this address may have been the same machine. If it has only moved, it is asked again.
		if i := slices.IndexFunc(t.direct, func(r holder) bool { return r.addr == from.Addr && r.key != from.Key }); i >= 0 {
			t.forget(t.direct[i].key)
		}
		t.direct = slices.DeleteFunc(t.direct, func(r holder) bool { return r.key == from.Key })
		t.direct = append(t.direct, holder{from.Key, from.Addr})
		return
	}
	if t.relayed == nil {
		t.relayed = map[ident.Key][]ident.Key{}
	}
	if named := t.relayed[from.Key]; len(named) < network.MaxConfirmations && !slices.Contains(named, m.Replica) {
		t.relayed[from.Key] = append(named, m.Replica)
	}
}

// forget drops a replica's receipt, by whichever ways it has come.
func (t *tally) forget(replica ident.Key) {
	t.direct = slices.DeleteFunc(t.direct, func(r holder) bool { return r.key == replica })
	for relay, named := range t.relayed {
		t.relayed[relay] = slices.DeleteFunc(named, func(key ident.Key) bool { return key == replica })
	}
}

// heldBesides reports whether any peer but one has sent its own receipt.
func (t *tally) heldBesides(relay ident.Key) bool {
	return slices.ContainsFunc(t.direct, func(r holder) bool { return r.key != relay })
}

// holds reports whether a peer has sent its own receipt.
func (t *tally) holds(key ident.Key) bool {
	return slices.ContainsFunc(t.direct, func(r holder) bool { return r.key == key })
}

// claimed returns how many replicas there are if every relay is honest.
func (t *tally) claimed() int { return t.believing(func(ident.Key) bool { return true }) }

// believing returns how many replicas have sent their own receipt, or are named by certain relays.
func (t *tally) believing(believed func(relay ident.Key) bool) int {
	replicas := map[ident.Key]bool{}
	for _, r := range t.direct {
		replicas[r.key] = true
	}
	for relay, named := range t.relayed {
		if !believed(relay) {
			continue
		}
		for _, key := range named {
			replicas[key] = true
		}
	}
	return len(replicas)
}

// counted returns how many replicas count. Relayed receipts do if they have come through a trusted peer, or through two.
func (t *tally) counted(trusted func(relay ident.Key) bool) int {
	witnesses := 0
	for relay, named := range t.relayed {
		// A relay that lacks the block, and has named only other relays, may just be passing on a liar's word.
		if t.holds(relay) || slices.ContainsFunc(named, func(key ident.Key) bool { return t.relayed[key] == nil }) {
			witnesses++
		}
	}
	if witnesses >= 2 {
		return t.claimed()
	}
	return t.believing(trusted)
}

// withStandIns returns how many replicas there are if each peer stands for one: itself, or else one that it has named.
// No key counts twice, whether as a peer or as a stand-in.
func (t *tally) withStandIns() int {
	standsFor, tried := map[ident.Key]ident.Key{}, map[ident.Key]bool{}
	var match func(relay ident.Key) bool // finds a stand-in, and may give the relay that had it another
	match = func(relay ident.Key) bool {
		for _, key := range t.relayed[relay] {
			if tried[key] || t.holds(key) || t.relayed[key] != nil {
				continue
			}
			tried[key] = true
			if other, taken := standsFor[key]; !taken || match(other) {
				standsFor[key] = relay
				return true
			}
		}
		return false
	}
	for relay := range t.relayed {
		if clear(tried); !t.holds(relay) {
			match(relay)
		}
	}
	return len(t.direct) + len(standsFor)
}

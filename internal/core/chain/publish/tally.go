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
// A relay can invent the receipts that it passes on, and only the signatures of keys that are not free help against that.
type tally struct {
	direct  []holder
	relayed map[ident.Key][]ident.Key // the replicas that each relay has named
	places  map[route]wire.Place      // where a relay sees a replica, if it has said
	signed  []ident.Key               // the trusted nodes whose own signatures have been checked
	// endorsed has the places of the listed keys and earlier contacts that have signed their relayed receipts.
	endorsed map[ident.Key]wire.Place
	// base is the number from which all of them hold the block's predecessors.
	base uint64
}

// route is one way by which a receipt has come.
type route struct{ relay, replica ident.Key }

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
		t.relayed, t.places = map[ident.Key][]ident.Key{}, map[route]wire.Place{}
	}
	if named := t.relayed[from.Key]; len(named) < network.MaxConfirmations && !slices.Contains(named, m.Replica) {
		t.relayed[from.Key] = append(named, m.Replica)
	}
	if m.Place != 0 && slices.Contains(t.relayed[from.Key], m.Replica) {
		t.places[route{from.Key, m.Replica}] = m.Place
	}
}

// addSigned takes a receipt that its replica has signed, from that node or from a sentry.
func (t *tally) addSigned(via *peer.Peer, m *wire.Receipt) {
	if t.base = max(t.base, m.Base); via.Key == m.Replica {
		t.add(via, m)
	}
	if !slices.Contains(t.signed, m.Replica) {
		t.signed = append(t.signed, m.Replica)
	}
}

func (t *tally) addEndorsed(replica ident.Key, place wire.Place) {
	if t.endorsed == nil {
		t.endorsed = map[ident.Key]wire.Place{}
	}
	t.endorsed[replica] = place
}

// forget drops a replica's receipt, by whichever ways it has come.
func (t *tally) forget(replica ident.Key) {
	t.direct = slices.DeleteFunc(t.direct, func(r holder) bool { return r.key == replica })
	t.signed = slices.DeleteFunc(t.signed, func(key ident.Key) bool { return key == replica })
	delete(t.endorsed, replica)
	for relay, named := range t.relayed {
		t.relayed[relay] = slices.DeleteFunc(named, func(key ident.Key) bool { return key == replica })
		delete(t.places, route{relay, replica})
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

// machine is a place, or the key of a replica whose place is unknown.
type machine struct {
	place wire.Place
	key   ident.Key
}

func machineOf(key ident.Key, place wire.Place) machine {
	if place == 0 {
		return machine{key: key}
	}
	return machine{place: place}
}

// believing returns how many replicas have sent or signed their own receipt, or are named by certain relays. No key and no place
// counts twice. A relay that lies about a place cannot lower the count, since any other word on that key stands too.
func (t *tally) believing(believed func(relay ident.Key) bool) int {
	if t.relayed == nil && t.signed == nil {
		return len(t.direct)
	}
	machines := map[ident.Key][]machine{}
	for _, r := range t.direct {
		machines[r.key] = []machine{{place: wire.PlaceOf(r.addr)}}
	}
	for relay, named := range t.relayed {
		if !believed(relay) {
			continue
		}
		for _, key := range named {
			machines[key] = append(machines[key], machineOf(key, t.places[route{relay, key}]))
		}
	}
	for key, place := range t.endorsed {
		machines[key] = append(machines[key], machineOf(key, place))
	}
	for _, key := range t.signed {
		if !t.holds(key) {
			machines[key] = append(machines[key], machine{key: key})
		}
	}
	return mostPairs(machines)
}

// counted returns how many replicas count. Relayed receipts do if they have come through a trusted peer. So do those
// of all others, once two have relayed any, but for those of the one whose word adds most.
func (t *tally) counted(trusted func(relay ident.Key) bool) int {
	witnesses := 0
	for relay, named := range t.relayed {
		// A relay that lacks the block, and has named only other relays, may just be passing on a liar's word.
		if t.holds(relay) || slices.ContainsFunc(named, func(key ident.Key) bool { return t.relayed[key] == nil }) {
			witnesses++
		}
	}
	if witnesses < 2 {
		return t.believing(trusted)
	}
	least := t.claimed()
	for liar := range t.relayed {
		if !trusted(liar) {
			least = min(least, t.believing(func(relay ident.Key) bool { return relay != liar }))
		}
	}
	return least
}

// withStandIns returns how many replicas there are if each peer stands for one: itself, or else one that it has named.
// No key counts twice, whether as a peer or as a stand-in.
func (t *tally) withStandIns() int {
	standIns := map[ident.Key][]ident.Key{}
	for relay, named := range t.relayed {
		if !t.holds(relay) {
			standIns[relay] = slices.DeleteFunc(slices.Clone(named), func(key ident.Key) bool { return t.holds(key) || t.relayed[key] != nil })
		}
	}
	return len(t.direct) + mostPairs(standIns)
}

// mostPairs returns how many keys can each have one of their options, with none taken twice: the size of a maximum matching.
func mostPairs[T comparable](options map[ident.Key][]T) int {
	takenBy, tried := map[T]ident.Key{}, map[T]bool{}
	var match func(key ident.Key) bool // finds an option, and may give the key that had it another
	match = func(key ident.Key) bool {
		for _, option := range options[key] {
			if tried[option] {
				continue
			}
			tried[option] = true
			if other, taken := takenBy[option]; !taken || match(other) {
				takenBy[option] = key
				return true
			}
		}
		return false
	}
	for key := range options {
		clear(tried)
		match(key)
	}
	return len(takenBy)
}

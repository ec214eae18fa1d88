package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// roomForKeys is the bytes of one payload that are left for states, beside the other fields of any answer.
const roomForKeys = trust.MaxPayload - 64

// keyEntry is what one trusted node says of one key.
type keyEntry struct {
	state  wire.KeyState // without OpenSeconds
	sealAt env.Time
	place  wire.KeyPlace
	sum    uint64
	size   int // on the wire, at most
}

// entryOf takes a state that was told at some time.
func entryOf(s wire.KeyState, told env.Time) keyEntry {
	sealAt := told + time.Duration(s.OpenSeconds)*time.Second
	s.OpenSeconds = ^uint32(0)
	size := len(wire.Marshal(&s))
	s.OpenSeconds = 0
	return keyEntry{state: s, sealAt: sealAt, place: wire.PlaceOfKey(s.Key), sum: s.Sum(), size: size}
}

// sameState compares two states of one key, apart from their times.
func sameState(a, b *wire.KeyState) bool {
	return a.Withdrawn == b.Withdrawn && a.Sealed == b.Sealed && a.Inherited == b.Inherited && a.Returns == b.Returns && slices.Equal(a.Ends, b.Ends)
}

// openSeconds returns how much longer the key stays open, rounded up.
func (e *keyEntry) openSeconds(now env.Time) uint32 {
	open := min(e.sealAt-now, 2*network.MaxRetention)
	return uint32(max(0, open+time.Second-1) / time.Second)
}

// stateAt returns the state as it is told at some time.
func (e *keyEntry) stateAt(now env.Time) wire.KeyState {
	s := e.state
	s.OpenSeconds = e.openSeconds(now)
	return s
}

// keyTable is some entries. within needs them sorted.
type keyTable []keyEntry

// sorted puts the entries in the order of their places, and returns them.
func (t keyTable) sorted() keyTable {
	slices.SortFunc(t, func(a, b keyEntry) int {
		if a.place != b.place {
			return cmp.Compare(a.place, b.place)
		}
		return a.state.Key.Compare(b.state.Key)
	})
	return t
}

func (t keyTable) within(r wire.KeyRange) keyTable {
	first, _ := slices.BinarySearchFunc(t, r.First, func(e keyEntry, first wire.KeyPlace) int { return cmp.Compare(e.place, first) })
	end, _ := slices.BinarySearchFunc(t, r.Last, func(e keyEntry, last wire.KeyPlace) int { return cmp.Or(cmp.Compare(e.place, last), -1) })
	return t[first:end]
}

// page returns the first entries, as many as fit in one payload. Any one does.
func (t keyTable) page() keyTable {
	room := roomForKeys
	for i := range t {
		if room -= t[i].size; room < 0 {
			return t[:i]
		}
	}
	return t
}

func (t keyTable) statesAt(now env.Time) (states []wire.KeyState) {
	for i := range t {
		states = append(states, t[i].stateAt(now))
	}
	return states
}

func (t keyTable) sum() (sum uint64) {
	for i := range t {
		sum += t[i].sum
	}
	return sum
}

// partAt sums up the entries, of which there is at least one.
func (t keyTable) partAt(now env.Time) wire.KeyPart {
	part := wire.KeyPart{Last: t[len(t)-1].place, Sum: t.sum()}
	for i := range t {
		if open := t[i].openSeconds(now); open > 0 {
			part.Open, part.Earliest, part.Latest = part.Open+1, min(cmp.Or(part.Earliest, open), open), max(part.Latest, open)
		}
	}
	return part
}

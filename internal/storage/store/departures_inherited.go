package store

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// inheritance is what earlier releases have written of the keys that left. It becomes entries of the table at Open,
// or for keys without a history at the first NoteLists.
type inheritance struct {
	// byName has the time of sealing by a key's first eight bytes.
	byName   map[uint64]time.Duration
	removals map[ident.Key]removal
	// forgotten has the names that the journal is to lose, since the revision forgottenAt.
	forgotten   []uint64
	forgottenAt uint64
}

// removal is how earlier releases record that a key with a history has left.
// They learned of that a window before Deadline, and Unnoticed later.
type removal struct {
	Producer  ident.Key     `json:"producer"`
	Deadline  time.Duration `json:"deadline_ns"`
	Ceiling   uint64        `json:"ceiling"` // zero for a producer
	Unnoticed time.Duration `json:"unnoticed_ns,omitempty"`
}

func nameOf(key ident.Key) uint64 { return binary.BigEndian.Uint64(key[:]) }

func (in *inheritance) loadRemovals(removals []removal) {
	if in.removals == nil {
		in.removals = map[ident.Key]removal{}
	}
	for _, r := range removals {
		if in.removals[r.Producer] = r; r.Ceiling == 0 {
			delete(in.removals, r.Producer)
		}
	}
}

// supersede drops what an entry of the table has replaced.
func (in *inheritance) supersede(key ident.Key) {
	delete(in.byName, nameOf(key))
	delete(in.removals, key)
}

// loadNames takes the names in a line of the journal, but for those that come with whole keys.
// The keys that have one of the others take its time, since an earlier release has changed that.
func (d *departures) loadNames(stored map[time.Duration][]byte, whole map[uint64]bool) {
	changed := map[uint64]time.Duration{}
	for at, names := range stored {
		for ; len(names) >= 8; names = names[8:] {
			if name := binary.BigEndian.Uint64(names); !whole[name] {
				changed[name] = at
			}
		}
	}
	if len(changed) == 0 {
		return
	}
	for _, key := range slices.Collect(d.byKey.keys()) {
		if at, found := changed[nameOf(key)]; found {
			state := d.of(key)
			state.SealAt = at
			d.enter(key, state)
		}
	}
	if d.byName == nil {
		d.byName = map[uint64]time.Duration{}
	}
	maps.Copy(d.byName, changed)
	maps.DeleteFunc(d.byName, func(_ uint64, at time.Duration) bool { return at == 0 })
}

// inheritDepartures ends the reading of the journal.
func (x *index) inheritDepartures() {
	d := &x.departures
	hadTable := d.kept
	for key, r := range d.removals {
		left := r.Deadline - x.window + r.Unnoticed
		at, named := d.byName[nameOf(key)]
		if _, known := d.find(key); !known && (named || !hadTable) {
			d.set(key, departure{term: term{Left: left, SealAt: cmp.Or(at, left+x.retention, -1), Inherited: true}})
		}
	}
	d.removals = nil
	for _, h := range x.inOrder {
		x.follow(h)
	}
}

// forgetNames follows the first lists, which have given each name that is still needed its whole key.
func (d *departures) forgetNames() {
	if len(d.byName) == 0 {
		return
	}
	for _, key := range slices.Collect(d.byKey.keys()) {
		if _, found := d.byName[nameOf(key)]; found {
			d.set(key, d.of(key)) // or the line would take it out with its name
		}
	}
	d.revision++
	d.byName, d.forgotten, d.forgottenAt = nil, slices.Collect(maps.Keys(d.byName)), d.revision
}

// namesToWrite returns the times of the names that have no whole key, for a snapshot or else for a change.
func (in *inheritance) namesToWrite(whole bool) map[uint64]time.Duration {
	names := map[uint64]time.Duration{}
	if whole {
		maps.Copy(names, in.byName)
		return names
	}
	for _, name := range in.forgotten {
		names[name] = 0
	}
	return names
}

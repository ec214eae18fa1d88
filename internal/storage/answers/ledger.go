package answers

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/tidwall/btree"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Content is what a retry has in common with its first try.
type Content struct {
	Producer ident.Key
	Hash     ident.Hash
	Label    string
}

// ContentOf returns the content of a block.
func ContentOf(h *block.Header) Content { return Content{h.Producer, h.Hash, h.Label} }

// entry is one content at one number. It is made before the block is signed, so the block may not exist.
type entry struct {
	Content
	seq uint64
	// made is when the entry was made, by the store's clock, or 0 if that is not known.
	made time.Duration
	// request stands for the ID of the request that made the block, if it had one.
	request requestSum
	// witnessed says that the book saw that request.
	witnessed bool
	// elsewhere says that another node has signed the block. It is not stored.
	elsewhere bool
	// unsaved says that the request's block is not yet known to be on this node's disk.
	unsaved bool
	// aboveHole says that the book had not accounted for all earlier numbers when it made the entry.
	aboveHole bool
	confirmed bool
	// returned says that the last call in this process that named the block was a success. It is not stored.
	returned bool
}

// recent reports whether other nodes still keep a block that was made then, even if this node's history begins above it.
func (b *Book) recent(made time.Duration) bool {
	return made != 0 && b.clock()-made < b.store.Window()+b.store.Grace()
}

// clock returns the time for a new entry. It stands while the node is down, which can only lengthen a doubt.
func (b *Book) clock() time.Duration { return max(b.store.Clock(), 1) }

// query picks the entries that have a trait, and the ID or content that this trait goes by.
type query struct {
	Content
	trait trait
	id    requestSum // with madeByID
}

type trait uint8

const (
	madeByID      trait = iota
	madeElsewhere       // whatever its content
	unwitnessed
	unreturned
	returned
	traitCount
)

func (e *entry) traits() [traitCount]bool {
	return [...]bool{
		madeByID: e.request != requestSum{}, madeElsewhere: e.elsewhere, unwitnessed: !e.witnessed, unreturned: !e.returned, returned: e.returned,
	}
}

// compare orders slots by what a query with this trait names.
func (t trait) compare(a, b *slot) int {
	switch t {
	case madeByID:
		return bytes.Compare(a.request[:], b.request[:])
	case madeElsewhere:
		return 0
	default:
		return byContent(a, b)
	}
}

// order is that of a trait's index.
func (t trait) order(a, b *slot) int {
	if order := t.compare(a, b); order != 0 {
		return order
	}
	return byNumber(a, b)
}

// firstBytes returns the beginning of what compare looks at.
func (t trait) firstBytes(s *slot) uint64 {
	switch t {
	case madeByID:
		return binary.BigEndian.Uint64(s.request[:])
	case madeElsewhere:
		return 0
	default:
		return binary.BigEndian.Uint64(s.hash[:])
	}
}

func byContent(a, b *slot) int {
	return cmp.Or(bytes.Compare(a.hash[:], b.hash[:]), cmp.Compare(a.label, b.label))
}

func byNumber(a, b *slot) int {
	if a.seq != b.seq {
		return cmp.Compare(a.seq, b.seq)
	}
	return byContent(a, b)
}

// ledger is what the book knows of one key. A chain of empty blocks can have half a million entries with one
// content, so no lookup walks them.
//
// Invariant: each slot is in the index of each of its entry's traits, and in no other.
type ledger struct {
	key   ident.Key
	slots []*slot // byNumber
	index [traitCount]*btree.BTreeG[*slot]

	// unseen stands for all blocks up to its number, of which the book knows nothing. It has no hash.
	unseen    entry
	serial    uint64 // of the store: every block that it had saved by then has an entry, or its number is in unentered
	unentered []uint64
	accounted uint64         // every block up to here, held or not, has had an entry
	confirmed store.Position // the highest block that is known to be confirmed
	unsettled []unsettled    // in order
}

func newLedger(key ident.Key) *ledger {
	l := &ledger{key: key}
	l.buildIndexes()
	return l
}

// recentSlots is how many of the last slots a search tries first. Nearly all that it looks for are among them.
const recentSlots = 128

func (l *ledger) search(c Content, seq uint64) (int, bool) {
	wanted := slot{label: c.Label, hash: c.Hash, seq: seq}
	first := 0
	if near := len(l.slots) - recentSlots; near > 0 && l.slots[near].seq < seq {
		first = near
	}
	i, found := sort.Find(len(l.slots)-first, func(i int) int { return byNumber(&wanted, l.slots[first+i]) })
	return first + i, found
}

// find returns a copy of an entry, or a blank one with that content and number.
func (l *ledger) find(c Content, seq uint64) (entry, bool) {
	if i, found := l.search(c, seq); found {
		return l.entryOf(l.slots[i]), true
	}
	return entry{Content: c, seq: seq}, false
}

// all yields copies of the entries that there were at the call, by number.
func (l *ledger) all() iter.Seq[entry] {
	slots := slices.Clone(l.slots)
	return func(yield func(entry) bool) {
		for _, s := range slots {
			if !yield(l.entryOf(s)) {
				return
			}
		}
	}
}

// last returns the number of the highest entry that a query picks and that passes a test, or zero.
func (l *ledger) last(q query, test func(entry) bool) (seq uint64) {
	top := &slot{label: q.Label, hash: q.Hash, seq: math.MaxUint64, request: q.id}
	l.index[q.trait].Descend(top, func(s *slot) bool {
		picked := q.trait.compare(s, top) == 0
		if picked && test(l.entryOf(s)) {
			seq = s.seq
		}
		return picked && seq == 0
	})
	return seq
}

// put adds an entry, in place of any with its content and number.
func (l *ledger) put(e entry) {
	l.remove(e.Content, e.seq)
	s := l.place(e)
	for t, has := range e.traits() {
		if has {
			l.index[t].Set(s)
		}
	}
}

// place is put without the indexes.
func (l *ledger) place(e entry) *slot {
	s := e.slot()
	if i, found := l.search(e.Content, e.seq); found {
		l.slots[i] = s
	} else {
		l.slots = slices.Insert(l.slots, i, s)
	}
	if e.confirmed && e.seq >= l.confirmed.Seq {
		l.confirmed = store.Position{Producer: e.Producer, Seq: e.seq, Hash: e.Hash}
	}
	return s
}

// buildIndexes follows the placing of many entries, as at a start. It sorts by the first bytes of what each index goes by,
// since a comparison that follows the pointers to two slots misses the processor's cache.
func (l *ledger) buildIndexes() {
	type keyed struct {
		first uint64
		*slot
	}
	var sorted []keyed
	for t := range traitCount {
		sorted = sorted[:0]
		for _, s := range l.slots {
			if e := l.entryOf(s); e.traits()[t] {
				sorted = append(sorted, keyed{t.firstBytes(s), s})
			}
		}
		slices.SortFunc(sorted, func(a, b keyed) int {
			if a.first != b.first {
				return cmp.Compare(a.first, b.first)
			}
			return t.order(a.slot, b.slot)
		})
		less := func(a, b *slot) bool { return t.order(a, b) < 0 }
		l.index[t] = btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
		for _, k := range sorted {
			l.index[t].Load(k.slot)
		}
	}
}

func (l *ledger) remove(c Content, seq uint64) {
	i, found := l.search(c, seq)
	if !found {
		return
	}
	e := l.entryOf(l.slots[i])
	for t, has := range e.traits() {
		if has {
			l.index[t].Delete(l.slots[i])
		}
	}
	if i == 0 { // entries expire from the front, which must not move all the others
		l.slots[0], l.slots = nil, l.slots[1:]
	} else {
		l.slots = slices.Delete(l.slots, i, i+1)
	}
}

func (l *ledger) removeIf(test func(entry) bool) {
	for e := range l.all() {
		if test(e) {
			l.remove(e.Content, e.seq)
		}
	}
}

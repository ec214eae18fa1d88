package answers

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"
	"time"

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
	// request is the ID of the request that made the block, if it had one.
	request string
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

func compareEntries(a, b *entry) int {
	return cmp.Or(cmp.Compare(a.seq, b.seq), bytes.Compare(a.Hash[:], b.Hash[:]), cmp.Compare(a.Label, b.Label))
}

// query picks some of the entries with one content, or of all if that is zero.
type query struct {
	Content
	trait trait
	id    string // with madeByID
}

type trait uint8

const (
	madeByID trait = iota
	unwitnessed
	madeElsewhere
	unreturned
	returned
)

// queries returns those that pick the entry.
func (e *entry) queries() (all []query) {
	if e.request != "" {
		all = append(all, query{trait: madeByID, id: e.request})
	}
	if !e.witnessed {
		all = append(all, query{Content: e.Content, trait: unwitnessed})
	}
	if e.elsewhere {
		all = append(all, query{trait: madeElsewhere})
	}
	if e.returned {
		all = append(all, query{Content: e.Content, trait: returned})
	} else {
		all = append(all, query{Content: e.Content, trait: unreturned})
	}
	return all
}

var seed = maphash.MakeSeed()

func (q query) digest() uint64 { return maphash.Comparable(seed, q) }

// ledger is what the book knows of one key. A chain of empty blocks can have half a million entries with one
// content, so no lookup walks them.
//
// Invariant: index lists each entry under the digest of each of its queries, and nowhere else. All lists are sorted.
type ledger struct {
	entries []*entry
	index   map[uint64][]*entry

	// unseen stands for all blocks up to its number, of which the book knows nothing. It has no hash.
	unseen    entry
	serial    uint64         // of the store: every block that it had saved by then has an entry
	accounted uint64         // every block up to here, held or not, has had an entry
	confirmed store.Position // the highest block that is known to be confirmed
	unsettled []unsettled    // in order
}

// find returns a copy of an entry, or a blank one with that content and number.
func (l *ledger) find(c Content, seq uint64) (entry, bool) {
	blank := entry{Content: c, seq: seq}
	if i, found := slices.BinarySearchFunc(l.entries, &blank, compareEntries); found {
		return *l.entries[i], true
	}
	return blank, false
}

// last returns the number of the highest entry that a query picks and that passes a test, or zero.
func (l *ledger) last(q query, test func(*entry) bool) uint64 {
	for _, e := range slices.Backward(l.index[q.digest()]) {
		if slices.Contains(e.queries(), q) && test(e) {
			return e.seq
		}
	}
	return 0
}

// put adds an entry, in place of any with its content and number.
func (l *ledger) put(e entry) {
	l.remove(e.Content, e.seq)
	l.entries = with(l.entries, &e)
	for _, q := range e.queries() {
		l.index[q.digest()] = with(l.index[q.digest()], &e)
	}
	if e.confirmed && e.seq >= l.confirmed.Seq {
		l.confirmed = store.Position{Producer: e.Producer, Seq: e.seq, Hash: e.Hash}
	}
}

func (l *ledger) remove(c Content, seq uint64) {
	e, _ := l.find(c, seq)
	l.entries = without(l.entries, &e)
	for _, q := range e.queries() {
		if rest := without(l.index[q.digest()], &e); len(rest) > 0 {
			l.index[q.digest()] = rest
		} else {
			delete(l.index, q.digest())
		}
	}
}

func (l *ledger) removeIf(test func(*entry) bool) {
	for _, e := range slices.Clone(l.entries) {
		if test(e) {
			l.remove(e.Content, e.seq)
		}
	}
}

func with(sorted []*entry, e *entry) []*entry {
	i, _ := slices.BinarySearchFunc(sorted, e, compareEntries)
	return slices.Insert(sorted, i, e)
}

func without(sorted []*entry, e *entry) []*entry {
	i, found := slices.BinarySearchFunc(sorted, e, compareEntries)
	switch {
	case !found:
		return sorted
	case i == 0: // entries expire from the front, which must not move all the others
		sorted[0] = nil
		return sorted[1:]
	}
	return slices.Delete(sorted, i, i+1)
}

// Package answers remembers which request made each of a node's own blocks, and what its caller was told.
// That decides what a publish without a number means when an earlier block has the same bytes.
//
// Invariant: what the book does not know counts as never told. So a record that is lost can cause a
// refusal, but neither a second block nor a success that names another request's block.
package answers

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Told is how much the caller that published a block is known to have heard. The values are stored.
type Told uint8

const (
	// Nothing means that the caller is waiting, gave up or was cut off. It may retry at any time.
	Nothing Told = iota
	// Pending means that the caller asked not to wait, and got the number. It may ask again until it
	// hears that a later block is confirmed.
	Pending
	// Saved means that a call in this process returned the block as its success. After a restart that
	// counts as Pending, since the caller may have been about to wait.
	Saved
	// Rival means that the caller heard that the block will not be confirmed.
	Rival
	// Confirmed means that the caller heard that the block is confirmed.
	Confirmed
)

// AmbiguousError refuses a publish which may be a retry of block Earlier or mean a new
// block Next with the same bytes and label. Earlier is zero if the first try may be any block before the node's history.
type AmbiguousError struct {
	Earlier, Next uint64
}

func (e *AmbiguousError) Error() string {
	if e.Earlier == 0 {
		return fmt.Sprintf("the first try may have made a block that lies before this node's history: "+
			"look for it on a node that has those blocks, and if it is not there publish with seq %d", e.Next)
	}
	return fmt.Sprintf("block %d has the same bytes, and this may be a retry of it: "+
		"publish with seq %[1]d to wait for that block, or with seq %d to make a new one", e.Earlier, e.Next)
}

// ErrUnseen refuses a publish without a number while the node lacks earlier blocks of the key that it knows nothing of.
var ErrUnseen = errors.New("this may be a retry of an earlier block that the node has yet to fetch: try again shortly, or give a seq")

// Content is what a retry has in common with its first try.
type Content struct {
	Producer ident.Key
	Hash     ident.Hash
	Label    string
}

// ContentOf returns the content of a block.
func ContentOf(h *block.Header) Content { return Content{h.Producer, h.Hash, h.Label} }

// Request is a publish that is about to be numbered.
type Request struct {
	Content
	// Seq is the number that the caller gave, or zero.
	Seq uint64
	// ID is the caller's name for the request, if any. Retry says that it may have been sent before.
	ID    string
	Retry bool
	// Unused is the new number that this very request was given before, and lost to another node, or zero.
	Unused uint64
	// Attempt, unless it is nil, will tell what has become of a new number.
	Attempt *Attempt
}

// entry is one number of a content. It is made before the block is signed, so the block may not exist.
type entry struct {
	Seq  uint64 `json:"seq"`
	Told Told   `json:"told"`
	// Witnessed says that the book saw the request that made the block. Request is its ID, if it had one.
	Witnessed bool   `json:"witnessed,omitempty"`
	Request   string `json:"request,omitempty"`
	// Unsaved says that the request's block was not yet known to be on this node's disk.
	Unsaved bool `json:"unsaved,omitempty"`
	// AboveHole says that the book had not accounted for all earlier numbers when it made the entry.
	AboveHole bool `json:"above_hole,omitempty"`
	// Made is when the entry was, in seconds since 1970, or 0 if that is not known.
	Made int64 `json:"made,omitempty"`
}

// retention is how long other nodes keep a block, even if this node's history begins above it.
const retention = store.DefaultWindow + store.DefaultGrace

func (e entry) recent() bool { return time.Since(time.Unix(e.Made, 0)) < retention }

// unseen is the content of an entry that stands for all of a key's blocks up to its number, of which the book knows nothing.
func unseen(key ident.Key) Content { return Content{Producer: key} }

// progress is how far one key has come.
type progress struct {
	atStart   uint64         // the highest number in the store when the book was opened
	serial    uint64         // of the store: every block that it had saved by then has an entry
	confirmed store.Position // the highest block that a caller heard is confirmed
	reported  uint64         // the number of that, leaving out answers that are being sent or have failed
	accounted uint64         // every block up to here, held or not, has had an entry
	unsettled *unsettled
}

// Book is safe for concurrent use. Its methods write to a file, so the event loop must not call them.
type Book struct {
	store *store.Store
	log   *slog.Logger

	telling sync.RWMutex // held for reading by each Tell

	mu      sync.Mutex
	entries map[Content][]entry // by number
	keys    map[ident.Key]*progress
	sending []*sending
	file    file
}

// Open reads the book of the keys that a node signs with. If the file is damaged, it says so and knows nothing.
// If it cannot be read, Open fails, since the book would write over a file that may be intact.
func Open(path string, blocks *store.Store, keys []ident.Key, log *slog.Logger) (*Book, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: if that lasts, remove the file", err)
	}
	b := &Book{store: blocks, log: log, entries: map[Content][]entry{}, keys: map[ident.Key]*progress{}, file: file{path: path}}
	for _, key := range keys {
		if latest := blocks.Latest(key); latest != nil {
			b.progressOf(key).atStart = latest.Seq
		}
	}
	if err := b.load(text); err != nil {
		log.Warn("cannot read which publishes were answered, so one without seq that repeats a retained block's bytes will be refused",
			"file", path, "error", err)
	}
	for c, entries := range b.entries {
		for _, e := range entries {
			at := b.progressOf(c.Producer)
			if !e.AboveHole {
				at.accounted = max(at.accounted, e.Seq)
			}
		}
	}
	for _, at := range b.keys {
		at.reported = at.confirmed.Seq
	}
	b.settleAtStart()
	return b, nil
}

// Close ends all writing, once the answers that are being sent have been noted.
func (b *Book) Close() {
	b.telling.Lock()
	defer b.telling.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, key := range slices.Collect(maps.Keys(b.keys)) {
		b.settle(key, false)
	}
	b.file.closed = true
}

// Confirmed returns each key's highest block that a caller heard is confirmed.
func (b *Book) Confirmed() map[ident.Key]store.Position {
	b.mu.Lock()
	defer b.mu.Unlock()
	confirmed := map[ident.Key]store.Position{}
	for key, at := range b.keys {
		confirmed[key] = at.confirmed
	}
	return confirmed
}

// HeardConfirmed reports whether a caller has heard that a block is confirmed.
func (b *Book) HeardConfirmed(c Content, seq uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	e, _ := b.find(c, seq)
	return e.Told == Confirmed
}

// Number returns the number that a request stands for, an *AmbiguousError, or ErrUnseen. next is the key's next
// number, and latest its highest header or nil. Calls for one key must take turns, and each block must be
// saved or given up before the following call.
func (b *Book) Number(r Request, next uint64, latest *block.Header) (uint64, error) {
	if r.Seq == 0 {
		b.awaitSends(r.Content)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle(r.Producer, true)
	b.forgetUndone(r.Producer, next)
	if r.Unused != 0 {
		b.entries[r.Content] = slices.DeleteFunc(b.entries[r.Content], func(e entry) bool { return e.Seq == r.Unused })
		b.progressOf(r.Producer).serial = 0 // that entry may have hidden the other node's block
	}
	b.enterUnseen(r.Producer, latest)
	seq := r.Seq
	if seq == 0 {
		var err error
		seq, err = b.choose(r, next, latest)
		if err != nil {
			return 0, err
		}
	} else if b.mayLieBelow(r, latest) {
		return 0, &AmbiguousError{0, next}
	}
	if seq == next {
		at := b.progressOf(r.Producer)
		if at.accounted == seq-1 {
			at.accounted = seq
		}
		failed, _ := b.find(r.Content, seq)
		if failed.Request != "" && failed.Request != r.ID {
			b.file.displaced++
		}
		displaced := b.file.displaced
		b.put(r.Content, entry{
			Seq: seq, Witnessed: true, Request: r.ID,
			Unsaved: r.Attempt != nil, AboveHole: at.accounted < seq, Made: time.Now().Unix(),
		})
		if r.Attempt != nil {
			r.Attempt.numbered.Store(true)
			b.progressOf(r.Producer).unsettled = &unsettled{r.Content, seq, r.Attempt}
		}
		b.save(r.Content, seq)
		// After a power loss this request must find its block by its ID. One that failed at this number
		// must not, so the line that displaces its ID is synced too.
		if r.ID != "" || b.file.mended < displaced {
			b.sync()
		}
		if b.file.mended < displaced {
			return 0, fmt.Errorf("%s can be neither written nor removed, and would give this block to another request", b.file.path)
		}
	}
	return seq, nil
}

// forgetUndone drops the entries of a history that the key no longer has, now that its next number is known to lie below
// them. If a confirmed block is among those, the network has been begun again, and no entry is of today's blocks.
func (b *Book) forgetUndone(key ident.Key, next uint64) {
	at := b.progressOf(key)
	kept := next // its entry is of an attempt that failed
	switch {
	case at.confirmed.Seq >= next:
		kept, *at = 0, progress{}
	case at.accounted > next:
		at.accounted = next - 1
	default:
		return
	}
	for c, entries := range b.entries {
		if c.Producer == key {
			b.entries[c] = slices.DeleteFunc(entries, func(e entry) bool { return e.Seq > kept })
		}
	}
	b.file.stale = true
	b.file.displaced++ // so that no block is signed before the disk has this
}

// choose numbers a request that gave no number.
func (b *Book) choose(r Request, next uint64, latest *block.Header) (uint64, error) {
	twins := b.entries[r.Content]
	// last returns the highest block with the request's content that passes a test.
	last := func(test func(entry) bool) (entry, bool) {
		for _, e := range slices.Backward(twins) {
			if test(e) && e.Seq < next && b.mayExist(r.Content, e, latest) {
				return e, true
			}
		}
		return entry{}, false
	}
	if own, found := last(func(e entry) bool { return r.ID != "" && e.Request == r.ID }); found {
		if own.Seq < b.store.Base(r.Producer) && b.store.Find(r.Producer, own.Seq, r.Hash) == nil && (latest == nil || own.Seq != latest.Seq) {
			return 0, &AmbiguousError{own.Seq, next} // the node cannot see whether that try became a block
		}
		return own.Seq, nil
	}
	if unknown, found := last(func(e entry) bool { return r.Retry && !e.Witnessed }); found {
		return 0, &AmbiguousError{unknown.Seq, next}
	}
	// A request with a new ID is no retry. Any other may be one of a block that has yet to come.
	if (r.Retry || r.ID == "") && latest != nil && b.progressOf(r.Producer).accounted < latest.Seq {
		return 0, ErrUnseen
	}
	for _, e := range b.entries[unseen(r.Producer)] {
		if r.Retry && e.recent() {
			return 0, &AmbiguousError{0, next}
		}
	}
	twin, found := last(func(entry) bool { return true })
	if found && (twin.Told == Nothing || twin.Told == Pending && !b.covered(r.Producer, twin.Seq)) {
		return 0, &AmbiguousError{twin.Seq, next}
	}
	return next, nil
}

// mayLieBelow reports whether a numbered request may repeat a block that other nodes retain, and that lies before
// this node's history. To call its number wrong would tell the caller that the block is not its own.
func (b *Book) mayLieBelow(r Request, latest *block.Header) bool {
	if r.Seq >= b.store.Base(r.Producer) || len(b.store.Versions(r.Producer, r.Seq)) > 0 {
		return false
	}
	if latest != nil && latest.Seq == r.Seq && ContentOf(latest) != r.Content {
		return false
	}
	own, _ := b.find(r.Content, r.Seq)
	return own.recent() || slices.ContainsFunc(b.entries[unseen(r.Producer)], func(e entry) bool { return r.Seq <= e.Seq && e.recent() })
}

// mayExist reports whether an entry's number is retained, here or elsewhere, and not known to have gone to other content.
func (b *Book) mayExist(c Content, e entry, latest *block.Header) bool {
	seq := e.Seq
	versions := b.store.Versions(c.Producer, seq)
	if latest != nil && latest.Seq == seq {
		versions = append(slices.Clip(versions), latest)
	}
	if len(versions) == 0 {
		return seq >= b.store.Base(c.Producer) || e.recent()
	}
	return slices.ContainsFunc(versions, func(h *block.Header) bool { return ContentOf(h) == c })
}

// enterUnseen makes entries for the blocks that the book has no record of. Those that peers brought were
// made on another node or a lost disk, so a request that was cut off there may be retried here. Only the
// last of them stays open for good: a confirmation through this node closes those before it.
func (b *Book) enterUnseen(key ident.Key, latest *block.Header) {
	at := b.progressOf(key)
	if latest == nil {
		return
	}
	if below := b.store.Base(key) - 1; below > at.accounted {
		delete(b.entries, unseen(key))
		b.put(unseen(key), entry{Seq: below, Made: time.Now().Unix()})
		b.save(unseen(key), below)
	}
	head := min(b.store.Head(key), latest.Seq)
	at.accounted = max(at.accounted, head)
	if held, found := b.store.RangeFrom(key, at.accounted+1); found && held.First <= at.accounted+1 {
		at.accounted = min(held.Last, latest.Seq)
	}
	if at.accounted+1 == latest.Seq {
		at.accounted = latest.Seq
	}
	var numbers []uint64
	numbers, at.serial = b.store.SavedSince(key, at.serial)
	headers := []*block.Header{latest}
	for _, seq := range numbers {
		headers = append(headers, b.store.Versions(key, seq)...)
	}
	for _, h := range headers {
		if _, found := b.find(ContentOf(h), h.Seq); found {
			continue
		}
		e := entry{Seq: h.Seq, Told: Nothing, AboveHole: at.accounted < h.Seq}
		if h.Seq > at.atStart && h.Seq < latest.Seq {
			e.Told = Pending
		}
		b.put(ContentOf(h), e)
	}
}

// Await notes that a caller who was told Saved wants more, and may retry if it does not get it.
func (b *Book) Await(h *block.Header) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if e, _ := b.find(ContentOf(h), h.Seq); e.Told == Saved {
		b.change(h, func(Told) Told { return Nothing })
		b.save(ContentOf(h), h.Seq)
	}
}

// change sets what a block's caller was told, and returns what it was before.
func (b *Book) change(h *block.Header, to func(Told) Told) Told {
	e, _ := b.find(ContentOf(h), h.Seq)
	before := e.Told
	e.Unsaved = false
	e.Told = to(before)
	b.put(ContentOf(h), e)
	return before
}

// find returns an entry, or a blank one with that number.
func (b *Book) find(c Content, seq uint64) (entry, bool) {
	i, found := slices.BinarySearchFunc(b.entries[c], seq, compareSeq)
	if !found {
		return entry{Seq: seq}, false
	}
	return b.entries[c][i], true
}

func (b *Book) put(c Content, e entry) {
	i, found := slices.BinarySearchFunc(b.entries[c], e.Seq, compareSeq)
	if found {
		b.entries[c][i] = e
	} else {
		b.entries[c] = slices.Insert(b.entries[c], i, e)
	}
	if at := b.progressOf(c.Producer); e.Told == Confirmed && e.Seq >= at.confirmed.Seq {
		at.confirmed = store.Position{Producer: c.Producer, Seq: e.Seq, Hash: c.Hash}
	}
}

func compareSeq(e entry, seq uint64) int { return cmp.Compare(e.Seq, seq) }

func (b *Book) progressOf(key ident.Key) *progress {
	if b.keys[key] == nil {
		b.keys[key] = new(progress)
	}
	return b.keys[key]
}

// forgetExpired drops the entries of blocks that have left the store, and that other nodes have dropped too.
func (b *Book) forgetExpired() {
	for c, entries := range b.entries {
		latest := b.store.Latest(c.Producer)
		b.entries[c] = slices.DeleteFunc(entries, func(e entry) bool {
			return !e.recent() && !b.mayExist(c, e, latest) && e.Seq < b.store.Base(c.Producer)
		})
		if len(b.entries[c]) == 0 {
			delete(b.entries, c)
		}
	}
}

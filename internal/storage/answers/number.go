package answers

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// AmbiguousError refuses a publish which may be a retry of block Earlier or mean a new block Next.
// Earlier is zero if the first try may be a block that the node has not seen, or keeps no longer.
type AmbiguousError struct {
	Earlier, Next uint64
}

func (e *AmbiguousError) Error() string {
	if e.Earlier == 0 {
		return fmt.Sprintf("an earlier try may have made a block that lies before this node's history, or on another node with this key: "+
			"look for it there, and if there is none publish with seq %d", e.Next)
	}
	return fmt.Sprintf("block %d has the same bytes or request ID, and this may be a retry of it: "+
		"publish its bytes with seq %[1]d to wait for that block, or publish with seq %d to make a new one", e.Earlier, e.Next)
}

// ErrUnseen refuses a publish without a number while the node lacks earlier blocks of the key that it knows nothing of.
var ErrUnseen = errors.New("this may be a retry of an earlier block that the node has yet to fetch: try again shortly, or give a seq")

// Request is a publish that is about to be numbered.
type Request struct {
	Content
	// Seq is the number that the caller gave, or zero.
	Seq uint64
	// ID is the caller's name for the request, if any. Retry says that it may have been sent before.
	ID    string
	Retry bool
	// Portable says that the key may sign on other nodes too.
	Portable bool
	// Began is when the call began, for a caller that sees every success which this process returns to it.
	// It is nil for one whose answers can be lost.
	Began *Moment
	// Unused is the new number that this very request was given before, and did not use, or zero.
	Unused uint64
	// Behind says that the requests before it have just got the numbers below, and are to be saved with it.
	// None of them has its content. Unless it gets the next number, the answer means nothing.
	Behind bool
	// Refused has headers of the key whose blocks the node will not fetch, because its application keeps them out.
	Refused []*block.Header
	// OnlyRefused says that no other block of the key is on its way.
	OnlyRefused bool
	// Now is the time, as the store counts it.
	Now env.Time
	// Attempt, unless it is nil, will tell what has become of a new number.
	Attempt *Attempt
}

// Number returns the number that a request stands for, an *AmbiguousError, or ErrUnseen. next is the key's next
// number, and latest its highest header or nil. Calls for one key must take turns, and each block must be
// saved or given up before the following call that is not Behind. A new number may be signed after Sync.
func (b *Book) Number(r Request, next uint64, latest *block.Header) (seq uint64, err error) {
	b.lock()
	defer b.unlock()
	if !r.Behind {
		b.settle(b.ledgerOf(r.Producer), true)
		b.write()
		b.forgetUndone(r.Producer, next)
	}
	l := b.ledgerOf(r.Producer)
	b.forgetExpired(l)
	if r.Unused != 0 {
		l.remove(r.Content, r.Unused)
		if b.store.FindHeader(r.Producer, r.Unused, r.Hash) != nil {
			l.unentered = append(l.unentered, r.Unused) // that entry has hidden the other node's block
		}
	}
	b.enterUnseen(r.Producer, latest, r.Now, r.Seq == 0 && (r.ID == "" || r.Retry))
	switch {
	case r.Seq == 0:
		seq, err = b.choose(l, r, next, latest)
	case b.mayLieBelow(l, r, latest):
		err = &AmbiguousError{0, next}
	default:
		seq = r.Seq
	}
	if err != nil {
		return 0, err
	}
	if seq == next {
		b.reserve(l, r, seq)
	}
	return seq, nil
}

// choose numbers a request that gave no number. It gives a new one only if nothing points to an earlier try.
func (b *Book) choose(l *ledger, r Request, next uint64, latest *block.Header) (uint64, error) {
	retained := func(e entry) bool { return e.seq < next && b.mayExist(e, latest) }
	alike := func(t trait) uint64 { return l.last(query{Content: r.Content, trait: t}, retained) }
	sameID := query{trait: madeByID, id: sumOf(r.ID)}
	if own := l.last(sameID, func(e entry) bool { return e.Content == r.Content && retained(e) }); own != 0 {
		isLatest := latest != nil && own == latest.Seq
		if own < b.store.Base(r.Producer) && b.store.FindHeader(r.Producer, own, r.Hash) == nil && !isLatest {
			return 0, &AmbiguousError{own, next} // the node cannot see whether that try became a block
		}
		return own, nil
	}
	var firstTry uint64 // a block that an earlier try of this request may have made
	switch {
	case r.ID != "" && !r.Retry:
		return next, nil
	case r.ID != "":
		firstTry = cmp.Or(l.last(sameID, retained), alike(unwitnessed))
	case r.Began != nil:
		firstTry = max(alike(unreturned), r.Began.returnedSince(r.Content))
	default:
		firstTry = max(alike(unreturned), alike(returned))
	}
	switch doubt := r.doubtAbove(l.accounted, next, latest); {
	case firstTry != 0:
		return 0, &AmbiguousError{firstTry, next}
	case doubt != nil:
		return 0, doubt
	case b.mayLieUnseen(l, r):
		return 0, &AmbiguousError{0, next}
	case r.ID != "" && (r.Portable && !b.firstTries.has(sumOf(r.ID)) || l.last(query{trait: madeElsewhere}, retained) != 0):
		return 0, &AmbiguousError{0, next} // another node with the key may have an earlier try pending
	}
	return next, nil
}

// doubtAbove returns an error if the first try may be among the blocks that the node lacks: refused ones, and those between one number and the latest header.
// Of a refused block the header is enough. Those above one are not coming either, so nobody is told to wait for them.
func (r *Request) doubtAbove(accounted, next uint64, latest *block.Header) error {
	if i := slices.IndexFunc(r.Refused, func(h *block.Header) bool { return ContentOf(h) == r.Content }); i >= 0 {
		return &AmbiguousError{r.Refused[i].Seq, next}
	}
	for seq := accounted + 1; latest != nil && seq < latest.Seq; seq++ {
		switch {
		case r.OnlyRefused && slices.ContainsFunc(r.Refused, func(h *block.Header) bool { return h.Seq == seq }):
		case seq == accounted+1:
			return ErrUnseen
		default:
			return &AmbiguousError{0, next}
		}
	}
	return nil
}

// mayLieUnseen reports whether a request's first try may be among the blocks that the book has never seen. For one that
// says it is a retry they need only be new to the book. Any other counts them if the node has skipped them before they expired.
func (b *Book) mayLieUnseen(l *ledger, r Request) bool {
	live := func(s store.Skip) bool { return s.Producer == r.Producer && !s.Expired }
	return l.unseen.seq > 0 && b.recent(l.unseen.made) && (r.ID != "" || slices.ContainsFunc(b.store.Skips(r.Now), live))
}

// mayLieBelow reports whether a numbered request may repeat a block that lies before this node's history, and of which
// the chain cannot tell. To call its number wrong would tell the caller that the block is not its own.
func (b *Book) mayLieBelow(l *ledger, r Request, latest *block.Header) bool {
	if r.Seq >= b.store.Base(r.Producer) {
		return false
	}
	own, _ := l.find(r.Content, r.Seq)
	known := b.store.Headers(r.Producer, r.Seq)
	isOwn := func(h *block.Header) bool { return ContentOf(h) == r.Content }
	if slices.ContainsFunc(known, isOwn) {
		return false
	}
	if latest != nil && latest.Seq == r.Seq {
		if isOwn(latest) { // the chain would call it expired, though other nodes may retain it
			return !own.confirmed && (b.recent(own.made) || r.Seq <= l.unseen.seq && b.recent(l.unseen.made))
		}
		known = append(known, latest)
	}
	// A replacement outlasts the version that it was added to.
	return own.confirmed || !slices.ContainsFunc(known, func(h *block.Header) bool { return !h.Replaces })
}

// reserve notes that a request is about to make a new block.
func (b *Book) reserve(l *ledger, r Request, seq uint64) {
	if l.accounted == seq-1 && !r.Behind { // the rest of a group counts once it is saved
		l.accounted = seq
	}
	if failed, _ := l.find(r.Content, seq); failed.request != (requestSum{}) && failed.request != sumOf(r.ID) {
		b.file.displaced++
	}
	if r.ID != "" {
		b.file.named++
	}
	if r.Attempt != nil {
		r.Attempt.numbered.Store(true)
		l.unsettled = append(l.unsettled, unsettled{r.Content, seq, r.Attempt})
	}
	b.record(entry{
		Content: r.Content, seq: seq, made: b.clock(), request: sumOf(r.ID),
		witnessed: true, unsaved: r.Attempt != nil, aboveHole: l.accounted < seq,
	})
}

// Sync must follow the calls of Number that gave new numbers, before those are signed. After a power loss a request
// must find its block by its ID. One that failed at that number must not, so the line that displaces its ID is synced too.
func (b *Book) Sync() error {
	b.lock()
	defer b.unlock()
	displaced := b.file.displaced
	if b.file.synced < b.file.named || b.file.mended < displaced {
		if b.file.stale && !b.file.closed {
			b.replace()
		}
		b.sync()
	}
	if b.file.mended < displaced && b.file.noRoom != nil {
		return fmt.Errorf("cannot write which request makes the block: %w", b.file.noRoom)
	} else if b.file.mended < displaced {
		return fmt.Errorf("%s can be neither written nor removed, and would give this block to another request", b.file.path)
	}
	return nil
}

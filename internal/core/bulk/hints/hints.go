// Package hints keeps the parts of blocks that were pushed while those were being built.
//
// Invariants:
//   - A hint is never saved or delivered. Its bytes leave only as known spans, or as shreds with their proofs.
//   - A hint is taken once. Its header is remembered until a block of its number, or a later one, is saved.
//   - All hints together take maxBytes, and a key loses one for want of room only while it takes the most.
package hints

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/bulk/fetch"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/listing"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/suite"
)

const (
	// Life is how long a hint's bytes are kept.
	Life = 30 * time.Second
	// comingFor is how long a block waits for a hint that has begun to arrive, rather than ask for those bytes itself.
	comingFor = time.Second
	// soughtFor is how long a hint is collected if no block waits for it. Its pull must not keep a full link from earlier blocks.
	soughtFor = 2 * comingFor
	// maxBytes holds four of the largest blocks. A hint whose bytes have gone counts as headerBytes.
	maxBytes, headerBytes = 4 * block.MaxSize, 16 << 10
)

// Hint is one hint, on its way or whole.
type Hint struct {
	fetch.Target
	whole   *assembly.Assembly // is never released, since a block's rebuild may be reading it
	partial []shred.Span       // the data shreds that had come when the node gave up on the rest
	own     bool
	settled bool // no more of it is collected
	dropped bool
	changed func() // of the block that waits for it, or nil
}

func (t *Hint) weight() int {
	if t.dropped {
		return headerBytes
	}
	return int(t.Header.Size)
}

// producer is one key's hints, oldest first.
type producer struct {
	key   ident.Key
	hints []*Hint
	bytes int
	// closed is the highest number for which no hint is taken: its block is saved, or one of its hints is forgotten.
	closed uint64
}

// Store is one node's hints.
type Store struct {
	env   *env.Env
	suite suite.Suite
	stop  func(*Hint)

	producers []*producer
	byRef     map[block.Ref]*Hint
	bytes     int
}

// New returns an empty Store. It calls stop when no more of a hint is needed.
func New(e *env.Env, arithmetic suite.Suite, stop func(*Hint)) *Store {
	return &Store{env: e, suite: arithmetic, stop: stop, byRef: map[block.Ref]*Hint{}}
}

// Get returns a hint that has been added, or nil.
func (s *Store) Get(ref block.Ref) *Hint { return s.byRef[ref] }

// Awaited reports whether the hint is still being collected.
func (t *Hint) Awaited() bool { return !t.settled }

// Parts returns the assembly of a whole hint, or nil.
func (s *Store) Parts(ref block.Ref) *assembly.Assembly {
	if t := s.byRef[ref]; t != nil {
		return t.whole
	}
	return nil
}

// Closed reports whether the time for a hint has passed.
func (s *Store) Closed(h *block.Header) bool {
	p := s.producer(h.Producer)
	return p != nil && h.Seq <= p.closed
}

func (s *Store) producer(key ident.Key) *producer {
	if i := slices.IndexFunc(s.producers, func(p *producer) bool { return p.key == key }); i >= 0 {
		return s.producers[i]
	}
	return nil
}

// of returns the hints that name a block's key and number.
func (s *Store) of(h *block.Header) []*Hint {
	p := s.producer(h.Producer)
	if p == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.hints), func(t *Hint) bool { return t.Header.Seq != h.Seq })
}

// Add takes a new hint whose header is genuine. own is nil, unless this node has made it.
func (s *Store) Add(h *block.Header, own *shred.Body) *Hint {
	t := &Hint{Target: fetch.Target{Header: new(*h), Ref: h.Ref(), Born: s.env.Now()}, own: own != nil, settled: own != nil}
	if t.own {
		t.whole = assembly.Of(t.Header, own)
	}
	for s.bytes+t.weight() > maxBytes {
		s.env.Count("drop_hint_no_room")
		most := slices.MaxFunc(s.producers, func(a, b *producer) int { return cmp.Compare(a.bytes, b.bytes) })
		most.closed = max(most.closed, most.hints[0].Header.Seq)
		s.forget(most, most.hints[0])
	}
	p := s.producer(h.Producer)
	if p == nil {
		p = &producer{key: h.Producer}
		s.producers = append(s.producers, p)
	}
	p.hints, s.byRef[t.Ref] = append(p.hints, t), t
	s.charge(p, t.weight())
	return t
}

func (s *Store) charge(p *producer, bytes int) { p.bytes, s.bytes = p.bytes+bytes, s.bytes+bytes }

// Complete says that a hint's assembly has its body.
func (s *Store) Complete(t *Hint) {
	s.env.Count("hints_received")
	t.whole = t.Parts()
	s.settle(t)
}

// GiveUp ends the collecting of a hint. What has come of it still spares its block as much.
func (s *Store) GiveUp(t *Hint) {
	s.env.Count("hints_incomplete")
	if parts := t.Parts(); parts != nil {
		l := parts.Layout
		for i := range l.Data {
			if parts.Serves(l.StripeOf(i)).Has(i % l.StripeLen) {
				t.partial = append(t.partial, shred.Span{Offset: t.Header.Offset() + i*l.ShredSize, Data: parts.Shred(i)})
			}
		}
	}
	s.settle(t)
}

// spans returns what the node holds of a hint.
func (t *Hint) spans() []shred.Span {
	if t.whole != nil {
		return []shred.Span{{Offset: t.Header.Offset(), Data: t.whole.Body()}}
	}
	return t.partial
}

// drop lets go of a hint's bytes.
func (s *Store) drop(t *Hint) {
	if t.dropped {
		return
	}
	s.charge(s.producer(t.Header.Producer), headerBytes-t.weight())
	t.whole, t.partial, t.dropped = nil, nil, true
	s.settle(t)
}

func (s *Store) settle(t *Hint) {
	t.settled = true
	s.stop(t)
	if changed := t.changed; changed != nil {
		t.changed = nil
		changed()
	}
}

func (s *Store) forget(p *producer, t *Hint) {
	t.changed = nil
	s.drop(t)
	s.charge(p, -headerBytes)
	p.hints = slices.DeleteFunc(p.hints, func(other *Hint) bool { return other == t })
	delete(s.byRef, t.Ref)
}

// Tick frees what has grown old. Call it about once a second.
func (s *Store) Tick() {
	now := s.env.Now()
	for _, p := range s.producers {
		for _, t := range slices.Clone(p.hints) {
			switch age := now - t.Born; {
			case t.dropped && t.Header.Seq <= p.closed:
				s.forget(p, t)
			case t.dropped:
			case t.Awaited() && age > soughtFor:
				s.GiveUp(t)
			case age > Life:
				s.env.Count("drop_hint_expired")
				s.drop(t)
			case t.whole != nil && age > comingFor:
				t.whole = t.whole.Trim()
			}
		}
	}
}

// Bytes returns how much of a block may have been pushed as hints.
func (s *Store) Bytes(h *block.Header) (sum int) {
	for _, t := range s.of(h) {
		sum += int(t.Header.Size)
	}
	return min(sum, int(h.Size))
}

// Find implements known.Hints.
func (s *Store) Find(h *block.Header, l *listing.List, changed func()) (held []shred.Span, coming []listing.Entry) {
	byEntry := map[listing.Entry]*Hint{}
	for _, t := range s.of(h) {
		byEntry[listing.Entry{Offset: t.Header.Offset(), Length: int(t.Header.Size), Short: l.Short(t.Header.Hash), Hint: true}] = t
	}
	for _, e := range l.Entries {
		t := byEntry[e]
		switch {
		case t == nil:
			continue
		case t.Awaited() && s.env.Now()-t.Born < comingFor:
			coming, t.changed = append(coming, e), changed
		case t.Awaited(): // the block is about to ask for the same bytes
			t.changed = nil
			s.GiveUp(t)
		}
		held = append(held, t.spans()...)
	}
	return held, coming
}

// Guess is Find for a block that has come without its list. It returns nothing if the hints cannot all be of that block.
func (s *Store) Guess(h *block.Header) (held []shred.Span) {
	all, end := s.of(h), 0
	slices.SortStableFunc(all, func(a, b *Hint) int { return cmp.Compare(a.Header.Offset(), b.Header.Offset()) })
	for _, t := range all {
		offset := t.Header.Offset()
		if offset < end || offset+int(t.Header.Size) > int(h.Size) {
			return nil
		}
		end, held = offset+int(t.Header.Size), append(held, t.spans()...)
	}
	return held
}

// Saved ends the hints for a block's number. If peers had sent any, it later calls sealed with the bytes of those that are in the block.
func (s *Store) Saved(parts *assembly.Assembly, sealed func(bytes int)) {
	p := s.producer(parts.Header.Producer)
	if p == nil {
		return
	}
	p.closed = max(p.closed, parts.Header.Seq)
	var received []claim
	for _, t := range s.of(parts.Header) {
		if t.whole == nil && !t.own {
			received = append(received, claim{t.Header, nil})
		} else if !t.own {
			received = append(received, claim{t.Header, t.whole.Body()})
		}
		s.forget(p, t)
	}
	if len(received) == 0 || !parts.Hold() {
		return
	}
	body, found := parts.Body(), 0
	s.env.Start(env.Job{
		Work: env.Read, Units: len(body) / compareSpeed,
		Run: func() {
			for _, c := range received {
				if c.holds(s.suite, body) {
					found += int(c.header.Size)
				}
			}
		},
		Done: func() {
			parts.Release()
			sealed(min(found, len(body)))
		},
	})
}

// compareSpeed is about how many times as fast as a read from the store a comparison is.
const compareSpeed = 8

// claim is what a hint says of its block. data is nil if the node lacks the bytes.
type claim struct {
	header *block.Header
	data   []byte
}

func (c claim) holds(arithmetic suite.Suite, body []byte) bool {
	offset, end := c.header.Offset(), c.header.Offset()+int(c.header.Size)
	switch {
	case end > len(body):
		return false
	case c.data != nil:
		return bytes.Equal(body[offset:end], c.data)
	}
	return arithmetic.Sum(body[offset:end]) == c.header.Hash
}

// Package consumer keeps what named readers have acknowledged, and says which blocks that releases.
// docs/delivery.md describes what applications see.
//
// Invariants:
//   - A consumer keeps the lowest block that its stream would still hand over, and all above it.
//   - An acknowledgement that the node cannot trust takes no earlier release back, and a true one replaces it.
package consumer

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/position"
)

// Max bounds the consumers of one node.
const Max = 64

// The errors about consumers.
var (
	ErrName    = errors.New("a consumer's name is 1 to 64 letters, digits, '.', '_' or '-', and starts with a letter or digit")
	ErrExists  = errors.New("a consumer of that name exists")
	ErrUnknown = errors.New("no consumer of that name")
	ErrTooMany = fmt.Errorf("a node has at most %d consumers", Max)
)

// ValidName reports whether a consumer can have a name.
var ValidName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`).MatchString

// Node is what acknowledgements are judged by.
type Node interface {
	Evidence(producer ident.Key) position.Evidence
	// Knows reports whether the node lists a producer, or has a header of it.
	Knows(producer ident.Key) bool
	// Holds reports whether the node has any block of a producer.
	Holds(producer ident.Key) bool
	// Covered returns the number up to which a Proof covers the held blocks from first on.
	Covered(p Proof, first uint64) uint64
	// Now returns the time on the store's clock.
	Now() time.Duration
}

// Consumer is what one reader has acknowledged.
type Consumer struct {
	marks position.Marks
	// fallbacks has, for a mark that was astray when it came or names no block, the one that counted before it.
	// That one still releases its blocks, whose room the store may need to reach the other.
	fallbacks position.Marks
	// taken is what the marks have proven in this run.
	taken map[ident.Key]position.Taken
	// proofs has the latest Proof of each producer.
	proofs map[ident.Key]Proof
	// traces has how far peers' headers have led down from the marks.
	traces map[ident.Key]position.Traces
	// created is zero if an earlier release made the consumer.
	created time.Duration
}

// Passed is Seq on a node whose history begins after a position, which may settle a tentative mark.
func (c *Consumer) Passed(base position.Position) uint64 {
	if c.marks[base.Producer].Position == base {
		return base.Seq
	}
	return c.Seq(base.Producer)
}

// Seq returns the number that the consumer has acknowledged of a producer.
func (c *Consumer) Seq(producer ident.Key) uint64 { return c.marks[producer].Firm().Seq }

// Released returns the number up to which the consumer needs none of a producer's blocks.
// It notes what it has proven, so the caller must hold a write lock.
func (c *Consumer) Released(producer ident.Key, node Node) uint64 {
	evidence := c.evidence(producer, node)
	fallback, _ := evidence.Released(c.fallbacks[producer])
	evidence.Taken = c.taken[producer]
	through, taken := evidence.Released(c.marks[producer])
	if proof := c.proofs[producer]; through < proof.Through {
		evidence.Proven = node.Covered(proof, through+1)
		through, taken = evidence.Released(c.marks[producer])
	}
	if c.Seq(producer) > 0 {
		c.taken[producer] = taken
	}
	return max(through, fallback)
}

func (c *Consumer) evidence(producer ident.Key, node Node) position.Evidence {
	evidence := node.Evidence(producer)
	evidence.Traces = c.traces[producer]
	return evidence
}

// Trace begins the traces that would let the consumer release more. The caller must hold a write lock.
func (c *Consumer) Trace(producer ident.Key, node Node) {
	c.traces[producer] = c.evidence(producer, node).Trace(c.marks[producer])
}

// Untraced returns the numbers whose headers would take the consumer's traces further.
func (c *Consumer) Untraced(producer ident.Key) []uint64 { return c.traces[producer].Awaited() }

// Follow reports whether a genuine header takes a trace further. The caller must hold a write lock.
func (c *Consumer) Follow(h *block.Header, node Node) (traced bool) {
	traces := c.traces[h.Producer]
	if traced = traces.Follow(h, node.Evidence(h.Producer).History); traced {
		c.traces[h.Producer] = traces
	}
	return traced
}

// Astray reports whether the consumer stands above held blocks, at one that may be of another network or branch.
func (c *Consumer) Astray(producer ident.Key, node Node) bool {
	m, evidence := c.marks[producer], node.Evidence(producer)
	return evidence.Astray(m) && len(evidence.History.Outline(0, m.Seq, nil)) > 0
}

// fallbacksFor returns the marks to keep beside those that the consumer moves to.
func (c *Consumer) fallbacksFor(to []position.Mark, node Node) (fallbacks []position.Mark) {
	for _, m := range to {
		last, best := c.marks[m.Producer].Firm(), c.fallbacks[m.Producer]
		evidence := node.Evidence(m.Producer)
		if last.Seq == 0 || m.Hash != (ident.Hash{}) && !evidence.Astray(m) {
			continue
		}
		now, _ := evidence.Released(last)
		before, _ := evidence.Released(best)
		if now > before || now == before && !evidence.Astray(last) {
			best = last
		}
		if best.Seq > 0 {
			fallbacks = append(fallbacks, best)
		}
	}
	return fallbacks
}

func (c *Consumer) move(to, fallbacks []position.Mark, proofs []Proof) {
	for _, m := range to {
		if !m.After(c.marks[m.Producer]) {
			delete(c.taken, m.Producer)
			delete(c.traces, m.Producer)
			delete(c.proofs, m.Producer)
		}
		c.marks[m.Producer] = m
		delete(c.fallbacks, m.Producer)
	}
	c.fallbacks.Advance(fallbacks...)
	for _, p := range proofs {
		c.proofs[p.Producer] = p
	}
}

// Set is a node's consumers, by name.
type Set map[string]*Consumer

func newConsumer() *Consumer {
	return &Consumer{
		marks: position.Marks{}, fallbacks: position.Marks{}, taken: map[ident.Key]position.Taken{}, traces: map[ident.Key]position.Traces{},
		proofs: map[ident.Key]Proof{},
	}
}

// Names returns the names, sorted.
func (all Set) Names() []string { return slices.Sorted(maps.Keys(all)) }

// Marks returns a copy of what a consumer has acknowledged.
func (all Set) Marks(name string) (_ position.Marks, found bool) {
	if c := all[name]; c != nil {
		return maps.Clone(c.marks), true
	}
	return nil, false
}

// Trusted returns a consumer's last mark of a producer that is not astray, or else the one before the first block.
func (all Set) Trusted(name string, producer ident.Key, node Node) position.Mark {
	if c := all[name]; c != nil {
		for _, m := range []position.Mark{c.marks[producer], c.fallbacks[producer]} {
			if m.Firm().Seq > 0 && !node.Evidence(producer).Astray(m) {
				return m
			}
		}
	}
	return position.Mark{Position: position.Position{Producer: producer}}
}

// KeptSince returns since when there has been a consumer that began after a producer's number, or else now.
func (all Set) KeptSince(producer ident.Key, began uint64, now time.Duration) time.Duration {
	for _, c := range all {
		if c.created < now && c.marks[producer].Began() == began {
			now = c.created
		}
	}
	return now
}

// LeftBy reports whether a consumer has taken blocks of a producer, and none beyond a position.
func (all Set) LeftBy(p position.Position) bool {
	for _, c := range all {
		if seq := c.Seq(p.Producer); 0 < seq && seq <= p.Seq && c.marks[p.Producer].Began() < seq {
			return true
		}
	}
	return false
}

// With returns a set that also has a new consumer at some marks.
func (all Set) With(name string, after []position.Mark, node Node) (Set, error) {
	switch {
	case all[name] != nil:
		return nil, ErrExists
	case len(all) >= Max:
		return nil, ErrTooMany
	case !all.admits(name, after, node):
		return nil, ErrTooManyMarks
	}
	all = maps.Clone(all)
	all[name] = newConsumer()
	all[name].marks.Advance(after...)
	all[name].created = node.Now()
	return all, nil
}

// Without returns a set that lacks a consumer.
func (all Set) Without(name string) (Set, error) {
	if all[name] == nil {
		return nil, ErrUnknown
	}
	all = maps.Clone(all)
	delete(all, name)
	return all, nil
}

// Ack is an acknowledgement that has been judged, and has yet to be applied.
type Ack struct {
	name          string
	to, fallbacks []position.Mark
	proofs        []Proof
	// Back says that it moves the consumer back, from a mark that is astray.
	Back bool
}

// Empty reports whether the acknowledgement changes nothing.
func (a Ack) Empty() bool { return len(a.to) == 0 }

// Judge returns what an acknowledgement changes. Its cost does not depend on the producers that it leaves out.
func (all Set) Judge(name string, through []position.Mark, node Node) (Ack, error) {
	c, ack := all[name], Ack{name: name}
	switch {
	case c == nil:
		return Ack{}, ErrUnknown
	case !all.admits(name, through, node):
		return Ack{}, ErrTooManyMarks
	}
	latest := position.Marks{}
	latest.Advance(through...)
	for _, m := range latest.Sorted() {
		old, evidence := c.marks[m.Producer], node.Evidence(m.Producer)
		wasTrue := m.Hash != ident.Hash{} && m == c.fallbacks[m.Producer]
		if m.After(old) {
			ack.to = append(ack.to, m)
		} else if m != old && evidence.Astray(old) && (evidence.Confirms(m) || wasTrue) {
			ack.to, ack.Back = append(ack.to, m), true
		}
	}
	ack.fallbacks, ack.proofs = c.fallbacksFor(ack.to, node), c.proofsFor(ack.to, node)
	return ack, nil
}

// Apply moves a consumer.
func (all Set) Apply(a Ack) { all[a.name].move(a.to, a.fallbacks, a.proofs) }

// After returns a set in which an acknowledgement has been applied, and leaves this one as it is.
func (all Set) After(a Ack) Set {
	all = maps.Clone(all)
	before := all[a.name]
	all[a.name] = newConsumer()
	all[a.name].created = before.created
	maps.Copy(all[a.name].traces, before.traces)
	maps.Copy(all[a.name].marks, before.marks)
	maps.Copy(all[a.name].fallbacks, before.fallbacks)
	maps.Copy(all[a.name].proofs, before.proofs)
	all.Apply(a)
	return all
}

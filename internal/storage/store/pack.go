package store

import (
	"slices"
	"strings"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
)

// packSize is how many numbers a pack has. More share its fixed part better, and make more entries loose around each fork.
const packSize = 16

// pack is the entries of packSize numbers from a multiple of that on, each the only version of its number, plain, and
// linked to the one before. It holds them in half the memory, and the collector need not look into its cells.
type pack struct {
	cells    *[packSize]cell
	segments [packSize]*blocklog.Segment
	labels   string // one after the other
	producer ident.Key
	before   link // what the first one names
}

// link is a block as its successor names it.
type link struct {
	hash    ident.Hash
	lineage block.LongLineage
}

// cell is an entry without what the one before it tells. Its 200 bytes make the cells of a pack one of the allocator's sizes.
type cell struct {
	link
	root                   block.Root
	sig                    block.Signature
	saved, age             time.Duration
	serial                 uint64
	size, offset, checksum uint32
	downtimeMs             uint32
	labelEnd               uint16
	beta                   uint8
	version                block.Version
	// hasParent and hasTail say which parts of its parent's lineage the header has.
	hasParent, hasTail bool
	expired, late      bool
}

// plain reports whether a cell has room for all that an entry says.
func (e *entry) plain() bool {
	return !e.Header.Replaces && !e.Rejected && !e.Passed && !e.old && !e.unasked && !e.alone && e.delivered == deliveries{}
}

// links reports whether an entry has the next number, and the link that a pack would give it.
func (e *entry) links(before *entry) bool {
	h := e.Header
	return h.Seq == before.Header.Seq+1 && h.Prev == before.Header.Hash &&
		(h.Parent == 0 || h.Parent == before.lineage.Short) && (h.ParentTail == block.Digest{} || h.ParentTail == before.lineage.Tail)
}

// newPack packs entries that are plain and linked.
func newPack(run []*entry) *pack {
	first := run[0].Header
	p := &pack{cells: new([packSize]cell), producer: first.Producer, before: link{first.Prev, first.ParentLineage()}}
	var labels [packSize]string
	labelEnd := 0
	for i, e := range run {
		h := e.Header
		labels[i], labelEnd, p.segments[i] = h.Label, labelEnd+len(h.Label), e.Segment
		p.cells[i] = cell{
			link: link{h.Hash, e.lineage}, root: h.Root, sig: h.Sig, saved: e.Saved, age: e.Age, serial: e.serial,
			size: h.Size, offset: uint32(e.Offset), checksum: e.checksum, downtimeMs: uint32(e.Downtime.Milliseconds()),
			labelEnd: uint16(labelEnd), beta: h.Beta, version: h.Version,
			hasParent: h.Parent != 0, hasTail: h.ParentTail != block.Digest{}, expired: e.expired, late: e.late,
		}
	}
	p.labels = strings.Join(labels[:], "")
	return p
}

// unpacked is a copy of a packed entry with its header, in one allocation. To change it changes nothing in the index.
type unpacked struct {
	only [1]*entry
	entry
	header block.Header
}

// unpack copies the entry of one of the pack's numbers into u.
func (p *pack) unpack(seq uint64, u *unpacked) *entry {
	i := seq % packSize
	c, before, labelStart := &p.cells[i], &p.before, uint16(0)
	if i > 0 {
		before, labelStart = &p.cells[i-1].link, p.cells[i-1].labelEnd
	}
	u.header = block.Header{
		Producer: p.producer, Seq: seq, Prev: before.hash, Hash: c.hash, Root: c.root,
		Size: c.size, Beta: c.beta, Version: c.version, Label: p.labels[labelStart:c.labelEnd], Sig: c.sig,
	}
	if c.hasParent {
		u.header.Parent = before.lineage.Short
	}
	if c.hasTail {
		u.header.ParentTail = before.lineage.Tail
	}
	u.entry = entry{
		Record: blocklog.Record{
			Segment: p.segments[i], Header: &u.header, Saved: c.saved, Age: c.age, Offset: int64(c.offset),
			Downtime: time.Duration(c.downtimeMs) * time.Millisecond,
		},
		serial: c.serial, lineage: c.lineage, checksum: c.checksum, expired: c.expired, late: c.late,
	}
	u.only[0] = &u.entry
	return &u.entry
}

// An entry stays loose while it is likely to be read: for looseFor after its saving, if it is among its producer's last mostLoose.
const (
	looseFor  = 10 * time.Second
	mostLoose = 4096
)

// address is where a packed entry is: the ordinal of its history, and seqBits of its number. Higher numbers stay loose.
type address uint64

const seqBits = 40

// withRef returns the entry that was the first to have a Ref, or nil.
func (x *index) withRef(ref block.Ref) *entry {
	if at, packed := x.packedByRef[ref]; packed {
		return x.inOrder[at>>seqBits].versions(uint64(at) % (1 << seqBits))[0]
	}
	return x.byRef[ref]
}

// packIfDue is pack, once the loose entries have doubled since the last. So each save pays for a few visits.
func (x *index) packIfDue(h *history) {
	if left := h.entries.leftLoose; len(h.entries.loose) >= left+max(left, packSize) {
		x.pack(h)
	}
}

// pack packs what it can of a history's loose entries. The last stays loose, since the next save looks at it.
func (x *index) pack(h *history) {
	l := &h.entries
	kept := l.loose[:0]
	for i := 0; i < len(l.loose); {
		run, first := l.loose[i:], l.loose[i].Header.Seq
		rival := len(kept) > 0 && kept[len(kept)-1].Header.Seq == first
		if first%packSize != 0 || rival || !x.packs(run) {
			kept, i = append(kept, run[0]), i+1
			continue
		}
		for _, e := range run[:packSize] {
			delete(x.byRef, e.ref)
			x.packedByRef[e.ref] = address(h.ordinal<<seqBits | e.Header.Seq)
		}
		l.packs, i = slices.Insert(l.packs, l.packFrom(first), numberedPack{first, newPack(run[:packSize])}), i+packSize
	}
	clear(l.loose[len(kept):])
	if l.loose, l.leftLoose = kept, len(kept); cap(kept) > 4*(len(kept)+packSize) {
		l.loose = slices.Clone(kept)
	}
}

// packs reports whether the rest of a history's loose entries begins with some that are to become a pack.
func (x *index) packs(rest []*entry) bool {
	if len(rest) <= packSize {
		return false
	}
	if last := rest[packSize-1].Header.Seq; last == rest[packSize].Header.Seq || last >= 1<<seqBits {
		return false
	}
	for i, e := range slices.Backward(rest[:packSize]) {
		recent := x.clock-e.Saved < looseFor && len(rest)-i <= mostLoose
		if recent || !e.plain() || i > 0 && !e.links(rest[i-1]) {
			return false
		}
	}
	return !slices.ContainsFunc(rest[:packSize], x.sharesRef)
}

// sharesRef reports whether an earlier block has had a loose entry's Ref.
func (x *index) sharesRef(e *entry) bool {
	_, packed := x.packedByRef[e.ref]
	return packed || x.byRef[e.ref] != e
}

// loosen undoes the packs that have any number from first up to end, so that those numbers can change.
func (x *index) loosen(h *history, first, end uint64) {
	l := &h.entries
	from, to := l.packsIn(first, end)
	if from == to {
		return
	}
	first, end = l.packs[from].first, l.packs[to-1].first+packSize
	loose := l.in(first, end)
	for _, e := range loose {
		if l.packOf(e.Header.Seq) != nil {
			e.ref = e.Header.Ref()
			delete(x.packedByRef, e.ref)
			x.byRef[e.ref] = e
		}
	}
	l.loose = slices.Replace(l.loose, l.loose.search(first), l.loose.search(end), loose...)
	if from == 0 {
		l.packs = dropFirst(l.packs, to)
	} else {
		l.packs = slices.Delete(l.packs, from, to)
	}
}

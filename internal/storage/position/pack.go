package position

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	refSize = 4
	// maxAnchors is the longest result of packAnchors.
	maxAnchors = (1+MaxEnds)*(1+(nearAnchors+anchorLevels)*refSize) + binary.MaxVarintLen64 + (MaxSettled+1+maxHad)*refSize
)

// input reads a binary form. Past its end it gives zeros, and notes that.
type input struct {
	rest  []byte
	short bool
}

func (in *input) bytes(n uint64) []byte {
	if n > uint64(len(in.rest)) {
		in.rest, in.short = nil, true
		return nil
	}
	b := in.rest[:n]
	in.rest = in.rest[n:]
	return b
}

func (in *input) uint32() uint32 {
	var b [4]byte
	copy(b[:], in.bytes(4))
	return binary.BigEndian.Uint32(b[:])
}

func (in *input) ref(salt Salt) ref { return ref{low: in.uint32(), salt: salt} }

// high reads the high half of a branch's end.
func (in *input) high(b *branch) {
	if high := in.uint32(); b.ref.known() && high != 0 {
		b.ref.high = high
	}
}

func (in *input) uint64() uint64 { return uint64(in.uint32())<<32 | uint64(in.uint32()) }

func (in *input) hash() (h ident.Hash) {
	copy(h[:], in.bytes(uint64(len(h))))
	return h
}

func (in *input) uvarint() uint64 {
	n, size := binary.Uvarint(in.rest)
	if size <= 0 {
		in.rest, in.short = nil, true
		return 0
	}
	in.rest = in.rest[size:]
	return n
}

// ids reads a list up to a zero or the end, and returns its first ones.
func (in *input) ids(most int) (ids []uint32) {
	for id := in.uint32(); id != 0; id = in.uint32() {
		ids = append(ids, id)
	}
	return ids[:min(len(ids), most)]
}

func appendUvarints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// Mark packs a tree.
func (t *tree) Mark() Mark {
	ends := t.packEnds()
	return Mark{Position: t.Position, ends: ends, anchors: t.packAnchors(ends), network: t.network, salt: t.salt}
}

// What comes between the branches of a mark and their claims.
const (
	thenNothing = iota
	thenSummary
	thenTrail
)

// packEnds leaves out the zeros at the end, so that a reader that has met no fork or gap has only a ref.
func (t *tree) packEnds() string {
	main := t.main()
	b := binary.BigEndian.AppendUint32(make([]byte, 0, 64), main.ref.low)
	b = appendUvarints(b, main.first-main.low, t.vague, main.low-1, t.siblings, uint64(len(t.branches)-1))
	for _, end := range t.branches[1:] {
		b = binary.BigEndian.AppendUint32(b, end.ref.low)
		b = appendUvarints(b, t.Seq-end.last, end.low, end.first-end.low)
	}
	if s := t.summary; t.forgot {
		b = appendUvarints(b, thenSummary, s.first, s.last.seq-s.first, uint64(s.last.hash), s.digest)
	} else if len(t.trail) > 0 {
		b = appendUvarints(b, thenTrail, uint64(len(t.trail)))
		for _, hash := range t.trail {
			b = appendUvarints(b, uint64(hash))
		}
	} else {
		b = append(b, thenNothing)
	}
	var claims uint64
	for i, end := range t.branches {
		if end.low < end.first {
			claims |= uint64(end.below) << (i * claimBits)
		}
	}
	b = appendUvarints(b, claims)
	return string(b[:max(refSize, len(bytes.TrimRight(b, "\x00")))])
}

// packAnchors writes those of the main branch first, and the nearest first, since a cursor may cut them short.
// Any other branch has only those above the ones that it shares with the main branch.
// Where the reader began and what it has settled and had come last, since to forget those also causes only repeats.
// After a fork the upper halves of the ends follow.
// A salted mark begins with that of its main branch, without which a V2 block cannot be seen to follow a V3 one.
func (t *tree) packAnchors(ends string) string {
	numbers, b := anchoredNumbers(t.Seq), make([]byte, 0, 128)
	if t.salt != 0 {
		b = binary.BigEndian.AppendUint32(b, t.main().ref.high)
	}
	least := len(b)
	uppers, had := t.uppers(ends), t.packHad()
	hasTail := t.began > 0 || len(t.settled)+len(had)+len(uppers) > 0
	for i, end := range t.branches {
		own := end.among(numbers)
		for len(own) > 0 {
			seq, implied := own[len(own)-1], ref{}
			if i > 0 {
				implied = t.main().anchorAt(seq)
			}
			if end.anchorAt(seq).low != implied.low {
				break
			}
			own = own[:len(own)-1]
		}
		if len(own) == 0 && !hasTail {
			return string(b[:least])
		}
		b = append(b, byte(len(own)))
		for _, seq := range own {
			b = binary.BigEndian.AppendUint32(b, end.anchorAt(seq).low)
		}
	}
	if hasTail {
		b = appendUvarints(b, t.began)
	}
	ids := t.settled
	if len(had)+len(uppers) > 0 {
		ids = slices.Concat(ids, []uint32{0}, had)
	}
	if len(uppers) > 0 {
		ids = slices.Concat(ids, []uint32{0}, uppers)
	}
	for _, id := range ids {
		b = binary.BigEndian.AppendUint32(b, id)
	}
	return string(b[:min(len(b), maxAnchors)])
}

// beforeRejected comes before the last rejected number, among what a mark has had. An earlier release keeps both there.
const beforeRejected = 1

func (t *tree) packHad() []uint32 {
	if t.rejected == 0 {
		return t.had
	}
	return append([]uint32{beforeRejected, uint32(min(t.rejected, math.MaxUint32))}, t.had...)
}

// unpackHad takes a number that is cut off, or too great for its place, for the greatest.
func (t *tree) unpackHad(ids []uint32) {
	if i := slices.Index(ids, beforeRejected); i >= 0 {
		if t.rejected = MaxSeq; i+1 < len(ids) && ids[i+1] < math.MaxUint32 {
			t.rejected = uint64(ids[i+1])
		}
		ids = slices.Delete(ids, i, min(i+2, len(ids)))
	}
	t.had = ids[:min(len(ids), maxHad)]
}

// uppers returns the upper halves of a fork's ends, after a checksum of those. An earlier release takes them for
// settled records, and so keeps them while it moves the ends.
func (t *tree) uppers(ends string) []uint32 {
	if len(t.branches) == 1 || !slices.ContainsFunc(t.branches, func(b *branch) bool { return b.ref.high != 0 }) {
		return nil
	}
	ids := []uint32{crc32.ChecksumIEEE([]byte(ends))}
	for _, end := range t.branches {
		ids = append(ids, end.ref.high)
	}
	return ids
}

// among returns those of some falling numbers at which a branch can have anchors.
func (b *branch) among(numbers []uint64) []uint64 {
	for len(numbers) > 0 && numbers[0] >= b.last {
		numbers = numbers[1:]
	}
	for len(numbers) > 0 && numbers[len(numbers)-1] < b.low {
		numbers = numbers[:len(numbers)-1]
	}
	return numbers
}

// tree unpacks a mark.
func (m Mark) tree() tree {
	t := m.unpackEnds()
	if m.anchors == "" {
		return t
	}
	numbers, in := anchoredNumbers(t.Seq), input{rest: []byte(m.anchors)}
	if t.salt != 0 {
		in.high(t.main())
	}
	for _, end := range t.branches {
		own := in.uvarint()
		for i, seq := range end.among(numbers) {
			a := anchor{seq, t.main().anchorAt(seq)}
			if uint64(i) < own {
				a.ref = in.ref(t.salt)
			}
			if a.ref.known() && !in.short {
				end.anchors = append(end.anchors, a)
			}
		}
		slices.Reverse(end.anchors)
	}
	t.began = in.uvarint()
	t.settled = in.ids(MaxSettled)
	t.unpackHad(in.ids(2 + maxHad))
	if len(in.rest) == 0 || in.uint32() != crc32.ChecksumIEEE([]byte(m.ends)) {
		return t
	}
	for _, end := range t.branches {
		in.high(end)
	}
	return t
}

func (m Mark) unpackEnds() tree {
	if m.ends == "" {
		return oldTree(m.Position, ref{}, 0)
	}
	in, main := input{rest: []byte(m.ends)}, &branch{last: m.Seq}
	t := tree{Position: m.Position, network: m.network, salt: m.salt, branches: []*branch{main}}
	main.ref, main.first, t.vague, main.low, t.siblings = in.ref(t.salt), in.uvarint(), in.uvarint(), in.uvarint()+1, in.uvarint()
	main.first += main.low
	for range min(in.uvarint(), MaxEnds) {
		end := &branch{ref: in.ref(t.salt), last: m.Seq - in.uvarint(), low: in.uvarint()}
		end.first = end.low + in.uvarint()
		t.branches = append(t.branches, end)
	}
	switch in.uvarint() {
	case thenSummary:
		first := in.uvarint()
		t.forgot, t.summary = true, summary{first, place{first + in.uvarint(), uint32(in.uvarint())}, in.uvarint()}
	case thenTrail:
		for range min(in.uvarint(), maxTrail, m.Seq-1) {
			t.trail = append(t.trail, uint32(in.uvarint()))
		}
	}
	claims := in.uvarint()
	for i, end := range t.branches {
		end.below = min(claim(claims>>(i*claimBits)%(1<<claimBits)), noVersion)
	}
	return t
}

// wellFormed reports whether a mark from outside is one that a tree packs to.
func (m Mark) wellFormed() bool {
	switch {
	case m.Seq == 0 || m.Seq > MaxSeq || len(m.anchors) > maxAnchors:
		return false
	case m.ends == "":
		return m == Mark{Position: m.Position}
	}
	t := m.unpackEnds()
	disordered := func(b *branch) bool {
		return b.low == 0 || b.low > b.first || b.last > t.Seq || b.first > b.last+1
	}
	return t.vague <= t.Seq && !slices.ContainsFunc(t.branches, disordered) && t.packEnds() == m.ends
}

// The flags of a mark in a list, below the length of its ends.
const (
	newNetwork = 1 << iota // it is not that of the mark before
	hasAnchors
	flagBits = iota
)

// No ends are as short as these lengths, so earlier releases refuse them.
const (
	sameSalt = 1 // the mark has the last salt of the list, and ends of refSize
	ownSalt  = 2 // the salt and the true length follow
)

// appendShape appends a mark's flags, its salt and the length of its ends. last is the latest salt in the list.
func (m Mark) appendShape(b []byte, flags uint64, last Salt) []byte {
	switch size := uint64(len(m.ends)); {
	case m.salt == 0:
		return appendUvarints(b, size<<flagBits|flags)
	case m.salt == last && size == refSize:
		return appendUvarints(b, sameSalt<<flagBits|flags)
	default:
		return appendUvarints(binary.BigEndian.AppendUint32(appendUvarints(b, ownSalt<<flagBits|flags), uint32(m.salt)), size)
	}
}

// shape undoes appendShape.
func (in *input) shape(last Salt) (flags uint64, salt Salt, size uint64) {
	switch flags = in.uvarint(); flags >> flagBits {
	case sameSalt:
		return flags, last, refSize
	case ownSalt:
		return flags, Salt(in.uint32()), in.uvarint()
	default:
		return flags, 0, flags >> flagBits
	}
}

// AppendMarks appends the binary form of marks.
func AppendMarks(b []byte, marks []Mark) []byte {
	var network Network
	var salt Salt
	b = slices.Grow(b, len(marks)*(Size+refSize))
	for _, m := range marks {
		var flags uint64
		if m.network != network {
			flags |= newNetwork
		}
		if m.anchors != "" {
			flags |= hasAnchors
		}
		b = append(append(b, m.Producer[:]...), m.Hash[:]...)
		b = append(m.appendShape(appendUvarints(b, m.Seq), flags, salt), m.ends...)
		salt = cmp.Or(m.salt, salt)
		if network = m.network; flags&newNetwork != 0 {
			b = binary.BigEndian.AppendUint32(b, uint32(network))
		}
		if m.anchors != "" {
			b = append(appendUvarints(b, uint64(len(m.anchors))), m.anchors...)
		}
	}
	return b
}

// ParseMarks undoes AppendMarks. It leaves out a mark from before the first block.
func ParseMarks(b []byte) (marks []Mark, ok bool) {
	var network Network
	var lastSalt Salt
	for in := (input{rest: b}); len(in.rest) > 0; {
		m := Mark{Position: Position{Producer: ident.Key(in.hash()), Hash: in.hash(), Seq: in.uvarint()}}
		flags, salt, size := in.shape(lastSalt)
		m.ends, m.salt, lastSalt = string(in.bytes(size)), salt, cmp.Or(salt, lastSalt)
		if flags&newNetwork != 0 {
			network = Network(in.uint32())
		}
		if m.network = network; flags&hasAnchors != 0 {
			m.anchors = string(in.bytes(in.uvarint()))
		}
		if !in.short && m == Begin(Position{Producer: m.Producer}, network) {
			continue // earlier releases named such a key in a checkpoint, and it means no more than leaving it out
		}
		if in.short || !m.wellFormed() {
			return nil, false
		}
		marks = append(marks, m)
	}
	return marks, true
}

// Thin returns marks whose anchors are cut short as far as it takes to fit their binary form into a size.
func Thin(marks []Mark, size int) []Mark {
	const lengthSize = 2
	thin := slices.Clone(marks)
	for i := range thin {
		thin[i].anchors = ""
	}
	if len(marks)*Size > size {
		return thin
	}
	room := size - len(AppendMarks(nil, thin)) - len(marks)*lengthSize
	for i, m := range marks {
		thin[i].anchors = m.anchors[:min(len(m.anchors), max(0, room)/(len(marks)-i))]
		room -= len(thin[i].anchors)
	}
	return thin
}

package position

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Lineage is the text that makes a Mark of a Position.
type Lineage string

// A position alone names no branch, since two can end in the same body. A reader that has no lineage says what it means with one of these.
const (
	// Skip does without the blocks before the position, unless they are contested.
	Skip Lineage = "skip"
	// Unknown claims none of them, so they come again, as possible repeats.
	Unknown Lineage = "unknown"
)

// A lineage begins with one of these, or else is hex digits of an earlier release.
const (
	afterBlock   = 'l' // the Position is the mark's
	afterSibling = 's' // the Position is a sibling's, so the text has the mark's hash too
	// saltedCase is taken from either for a salted mark, and makes it a capital. The salt then comes first.
	saltedCase = 'l' - 'L'
)

const (
	sealSize = 3
	// plainSize makes the 130 characters that a lineage may have without forks.
	plainSize = 96
	// saltedSize is what a salted one has on top of that: the salt, and the high half of its end.
	saltedSize = 2 * refSize
)

// ErrLineage is the error of text that is not a lineage.
var ErrLineage = errors.New("not a lineage: it was cut short or altered, and must be stored unchanged")

// ErrNoLineage is the error of a position that lacks its own lineage.
var ErrNoLineage = errors.New(`it lacks the lineage that came with it, and so names no branch: store that too, or give the lineage ` +
	`"` + string(Unknown) + `" to get the blocks before it again, or "` + string(Skip) + `" to do without them`)

var lineageText = base64.RawURLEncoding.Strict()

// Lineage returns the text to store with the mark's own Position.
func (m Mark) Lineage() Lineage { return m.LineageAt(m.Position) }

// LineageAt returns the text to store with the position of the block that the reader took last.
func (m Mark) LineageAt(last Position) Lineage {
	if m.ends == "" {
		return Skip
	}
	b := append(make([]byte, 0, 256), afterBlock)
	if last != m.Position {
		b[0] = afterSibling
	}
	if m.salt != 0 {
		b = binary.BigEndian.AppendUint32(b, uint32(m.salt))
		b[0] -= saltedCase
	}
	if last != m.Position {
		b = append(b, m.Hash[:]...)
	}
	b = binary.BigEndian.AppendUint32(b, uint32(m.network)^m.checksum())
	b = appendUvarints(b, m.Seq, uint64(len(m.ends)))
	if last == m.Position && m.canSeal(len(b)-1) {
		b[len(b)-1] |= 0x80
		b = append(b, "\x00"+m.ends+m.anchors+m.seal()...)
	} else {
		b = append(b, m.ends+m.anchors...)
	}
	b = binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
	return Lineage(lineageText.AppendEncode([]byte{b[0]}, b[1:]))
}

// checksum ties a lineage's network to its position: with any other position it reads as another network.
func (p Position) checksum() uint32 { return crc32.ChecksumIEEE(p.Append(make([]byte, 0, Size))) }

// seal tells a changed position from one of another network. It follows the anchors, where earlier releases take it
// for a number that is cut short, and ignore it. A lineage that has one pads the length of its ends with a zero.
func (p Position) seal() string {
	return string(binary.BigEndian.AppendUint32(nil, p.checksum()|0x80808080)[:sealSize])
}

// canSeal reports whether a seal fits a lineage with some bytes before its ends, and would not complete anchors that are cut short.
func (m Mark) canSeal(before int) bool {
	size, t := before+len(m.ends)+len(m.anchors)+crc32.Size, m.tree()
	if m.salt != 0 {
		size -= saltedSize
	}
	return (size+1+sealSize <= plainSize || size > plainSize) && t.packAnchors(m.ends) == m.anchors
}

// kind returns the first character of a lineage as it is without a salt.
func (l Lineage) kind() byte { return l[0] | saltedCase }

// unpack returns a mark that lacks its producer, after a block its hash too, and whose network is still tied to those.
func (l Lineage) unpack() (m Mark, seal string, _ error) {
	b, err := lineageText.AppendDecode([]byte{l[0]}, []byte(l[1:]))
	end := len(b) - crc32.Size
	known := l.kind() == afterBlock || l.kind() == afterSibling
	if !known || err != nil || end < 1 || crc32.ChecksumIEEE(b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return Mark{}, "", ErrLineage
	}
	in := input{rest: b[1:end]}
	if l[0] != l.kind() {
		m.salt = Salt(in.uint32())
	}
	if l.kind() == afterSibling {
		m.Hash = in.hash()
	}
	m.network, m.Seq = Network(in.uint32()), in.uvarint()
	size := in.uvarint()
	sealed := b[end-len(in.rest)-1] == 0
	m.ends = string(in.bytes(size))
	if m.anchors = string(in.rest); sealed {
		m.anchors = string(in.bytes(uint64(len(in.rest)) - sealSize))
		seal = string(in.rest)
	}
	if in.short || m.ends == "" || !m.wellFormed() {
		return Mark{}, "", ErrLineage
	}
	return m, seal, nil
}

// Parse returns the mark that an application has stored as a position and a lineage.
// It refuses the lineage of another number or hash, which is left over if the application has moved its position by hand.
func Parse(at Position, l Lineage) (Mark, error) {
	switch l {
	case "":
		return Mark{}, ErrNoLineage
	case Skip:
		return Mark{Position: at}, nil
	case Unknown:
		return unknown(at), nil
	}
	if old, ok := l.old(); ok {
		return oldMark{Position: at, ref: ref{low: uint32(old)}, depth: old >> 32}.mark(), nil
	}
	m, seal, err := l.unpack()
	switch {
	case err != nil:
		return Mark{}, err
	case at.Seq > m.Seq || l.kind() == afterBlock && at.Seq < m.Seq, seal != "" && at.Hash != ident.Hash{} && seal != at.seal():
		return Mark{}, ErrNoLineage
	case l.kind() == afterBlock:
		m.Hash = at.Hash
	}
	m.Producer = at.Producer
	m.network ^= Network(m.checksum())
	return m, nil
}

// String returns the text.
func (l Lineage) String() string { return string(l) }

// MarshalText returns the text.
func (l Lineage) MarshalText() ([]byte, error) { return []byte(l), nil }

// UnmarshalText refuses text that is not a lineage.
func (l *Lineage) UnmarshalText(text []byte) error {
	read := Lineage(text)
	if _, err := Parse(Position{}, read); errors.Is(err, ErrLineage) {
		return err
	}
	*l = read
	return nil
}

package wire

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/larkcast/larkcast/internal/proto/block"
)

type direction uint8

const (
	measuring direction = iota
	writing
	reading
)

// coder walks over a message's fields. Only reading may store to them, since messages are shared.
// Fixed-width integers are big-endian.
type coder struct {
	direction direction
	buf       []byte
	size      int
	failed    bool
	borrowed  bool // buf must be copied before a field may point into it
	scratch   *voteScratch
	// owed is the zero bytes of omitted fields, which are written only if another field follows.
	owed int
	// ignored says that a flag or value of a later release was read as its default.
	ignored bool
	// unreadable says that the message holds something of a later release for which there is no default.
	unreadable bool
}

var coders = sync.Pool{New: func() any { return new(coder) }}

func newCoder(d direction, buf []byte) *coder {
	c := coders.Get().(*coder)
	*c = coder{direction: d, buf: buf}
	return c
}

func (c *coder) release() {
	c.buf = nil
	coders.Put(c)
}

// require fails the reading of a message whose fields make no sense.
func (c *coder) require(ok bool) { c.failed = c.failed || !ok }

func (c *coder) take(n int) []byte {
	if n > len(c.buf) {
		c.failed, c.buf = true, nil
		return nil
	}
	taken := c.buf[:n:n]
	c.buf = c.buf[n:]
	return taken
}

// keep is take for bytes that a field will point to.
func (c *coder) keep(n int) []byte {
	if c.borrowed && n > 0 {
		c.buf, c.borrowed = slices.Clone(c.buf), false
	}
	return c.take(n)
}

// fixed codes an array of bytes.
func (c *coder) fixed(b []byte) {
	if c.direction == measuring {
		c.measure(len(b))
	} else {
		c.move(b)
	}
}

func (c *coder) measure(n int) { c.size, c.owed = c.size+c.owed+n, 0 }

// move is the part of fixed that is too long to be inlined.
func (c *coder) move(b []byte) {
	if c.direction == reading {
		copy(b, c.take(len(b)))
		return
	}
	c.settle()
	c.buf = append(c.buf, b...)
}

// settle writes the bytes that are owed.
func (c *coder) settle() {
	for ; c.owed > 0; c.owed-- {
		c.buf = append(c.buf, 0)
	}
}

// bytes codes bytes behind their length.
func (c *coder) bytes(b *[]byte) {
	n := uint16(len(*b))
	varint(c, &n)
	if c.direction == reading {
		*b = c.keep(int(n))
		return
	}
	c.fixed(*b)
}

// text codes a string behind its length. Reading copies it.
func (c *coder) text(s *string) {
	n := uint16(len(*s))
	varint(c, &n)
	switch c.direction {
	case measuring:
		c.measure(len(*s))
	case writing:
		c.buf = append(c.buf, *s...)
	case reading:
		*s = string(c.take(int(n)))
	}
}

// flag codes the lowest bit of a byte. The other seven are left to later releases.
func (c *coder) flag(f *bool) { c.flags(f) }

// flags codes a flag byte, from its lowest bit up.
func (c *coder) flags(all ...*bool) {
	var n uint8
	for i, f := range all {
		if *f {
			n |= 1 << i
		}
	}
	u8(c, &n)
	if c.direction != reading {
		return
	}
	for i, f := range all {
		*f = n>>i&1 == 1
	}
	c.ignored = c.ignored || n>>len(all) != 0
}

// enum codes one of the values up to last. One that a later release has added is read as fallback.
func enum[T ~uint8](c *coder, v *T, last, fallback T) {
	u8(c, v)
	if c.direction == reading && *v > last {
		*v, c.ignored = fallback, true
	}
}

// added codes a field that was put at the end of a message after its first release.
// An older peer's message ends before it, and the field is then read as absent.
func added[T any](c *coder, field *T, absent T, code func(*coder, *T)) {
	if c.direction == reading && len(c.buf) == 0 {
		*field = absent
		return
	}
	code(c, field)
}

// omissible is added for a field whose zero value is one zero byte. A message that would end with that leaves it out, so
// that those who do not use the field pay nothing.
func omissible[T comparable](c *coder, field *T, code func(*coder, *T)) {
	var zero T
	switch {
	case c.direction != reading && *field == zero:
		c.owed++
	case c.direction == reading && len(c.buf) == 1 && c.buf[0] == 0: // no release writes that, so it counts as skipped
	default:
		added(c, field, zero, code)
	}
}

// header codes a signed header. Its hash covers every field, so nothing in it may be ignored.
func (c *coder) header(h *block.Header) { c.headerOrHint(h, false) }

// headerOrHint is header for a message that may carry a hint's too.
func (c *coder) headerOrHint(h *block.Header, hints bool) {
	if c.direction == measuring && h.Seq|uint64(len(h.Label)) != 0 { // every stripe's manifest is measured on its way out
		c.measure(bareHeader[h.Version] + extraWidth(h.Seq) + extraWidth(uint64(len(h.Label))) + len(h.Label))
		return
	}
	c.fixed(h.Producer[:])
	varint(c, &h.Seq)
	c.fixed(h.Prev[:])
	u64(c, &h.Parent)
	var replaces uint8
	if h.Replaces {
		replaces = 1
	}
	u8(c, &replaces)
	c.fixed(h.Hash[:])
	c.fixed(h.Root.Data[:])
	c.fixed(h.Root.Parity[:])
	u32(c, &h.Size)
	u8(c, &h.Beta)
	u8(c, &h.Version)
	if c.direction == reading {
		h.Replaces = replaces == 1
		c.unreadable = c.unreadable || !c.failed && (h.Version > block.V3 || h.Version == block.Hint && !hints)
	}
	c.text(&h.Label)
	if h.Version == block.V3 {
		c.fixed(h.ParentTail[:])
		u32(c, &h.Revision)
	}
	c.fixed(h.Sig[:])
	c.require(c.direction != reading || replaces <= 1 && (h.WellFormed() || h.IsHint() && hints))
}

// bareHeader has the size of each version's header with no number and no label.
var bareHeader [math.MaxUint8 + 1]int

func init() {
	for version := range bareHeader {
		c := coder{direction: measuring}
		c.header(&block.Header{Version: block.Version(version)})
		bareHeader[version] = c.size
	}
}

// extraWidth returns how many bytes a varint takes beyond its first.
func extraWidth(n uint64) int { return (bits.Len64(n|1) - 1) / 7 }

type unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64
}

func u8[T ~uint8](c *coder, v *T)   { integer(c, v, 1) }
func u16[T ~uint16](c *coder, v *T) { integer(c, v, 2) }
func u32[T ~uint32](c *coder, v *T) { integer(c, v, 4) }
func u64[T ~uint64](c *coder, v *T) { integer(c, v, 8) }

func integer[T unsigned](c *coder, v *T, width int) {
	switch c.direction {
	case measuring:
		c.measure(width)
	case writing:
		c.settle()
		for shift := 8 * (width - 1); shift >= 0; shift -= 8 {
			c.buf = append(c.buf, byte(uint64(*v)>>shift))
		}
	case reading:
		var n uint64
		for _, b := range c.take(width) {
			n = n<<8 | uint64(b)
		}
		*v = T(n)
	}
}

// varint codes an unsigned LEB128 number in its shortest form.
func varint[T unsigned](c *coder, v *T) {
	var b [binary.MaxVarintLen64]byte
	if c.direction != reading {
		c.fixed(b[:binary.PutUvarint(b[:], uint64(*v))])
		return
	}
	n, width := binary.Uvarint(c.buf)
	c.require(uint64(T(n)) == n && width == binary.PutUvarint(b[:], n))
	c.take(max(width, 0))
	*v = T(n)
}

// list codes items behind their count. Every item takes at least one byte.
func list[T any](c *coder, items *[]T, item func(*coder, *T)) {
	n := uint16(min(len(*items), math.MaxUint16))
	varint(c, &n)
	if c.direction == reading {
		c.require(int(n) <= len(c.buf))
		if c.failed || n == 0 {
			return
		}
		*items = make([]T, n)
	}
	for i := range *items {
		item(c, &(*items)[i])
	}
}

package listing

import (
	"encoding/binary"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// A piece of maxPiece bytes fits a datagram beside its path in a tree of maxPieces.
	maxPiece, maxPieces = 960, 1 << 12
	pieceUnit           = 64 // of the erasure code

	// If some number of stripes bring a list, copies times as many carry pieces of it, and extraCarriers more. That covers a top-up.
	copies, extraCarriers = 6, 8
	// fewestCarriers is the least stripes that a list of several pieces is spread over.
	fewestCarriers = 4

	domain = "larkcast outline 1"
)

// Coded is a list as its producer pushes it.
type Coded struct {
	// Outline lacks its signature until the block has a header.
	Outline wire.Outline
	pieces  *shred.Coded
}

// Encode codes the spans of a body, which have passed Check. It returns nil if their list would not save more than it costs.
func Encode(l block.Layout, body ident.Hash, spans []Span) *Coded {
	if len(spans) == 0 {
		return nil
	}
	list := marshal(body, spans)
	least, unpooled := parityBeside(l, spans, false), parityBeside(l, spans, true)
	// The list comes with two thirds of the stripes that every node needs, so that it is there before the last of them.
	data := ceilDiv(len(list), maxPiece)
	perStripe := min(block.MaxStripe, ceilDiv(data, max(fewestCarriers, least/l.StripeLen*2/3)))
	carriers := min(l.Stripes(), copies*ceilDiv(data, perStripe)+extraCarriers)
	c := &Coded{Outline: wire.Outline{ListSize: uint32(len(list)), PerStripe: uint8(perStripe), Least: uint16(least), Unpooled: uint16(unpooled)}}
	c.Outline.Pieces = uint16(min(carriers*perStripe, mostPieces(LayoutOf(&c.Outline), l)))
	if !Fits(&c.Outline, l) || (l.Data-least)*l.ShredSize <= copies*len(list) {
		return nil
	}
	c.pieces = shred.EncodeAs(LayoutOf(&c.Outline), list)
	c.Outline.ListRoot = c.pieces.Root().Data
	return c
}

// parityBeside returns how many parity shreds make up for all that is not in the spans.
func parityBeside(l block.Layout, spans []Span, onlyHints bool) int {
	return shred.HolesOf(l, func(yield func(int, int) bool) {
		for _, s := range spans {
			if (s.Hint || !onlyHints) && !yield(s.Offset, s.Length) {
				return
			}
		}
	}).Parity()
}

// Piece returns one of the outline's pieces.
func (c *Coded) Piece(ref block.Ref, index int) *wire.ListPiece {
	return &wire.ListPiece{Block: ref, Index: uint16(index), Data: c.pieces.Shred(index), Path: c.pieces.Branch(index).Path}
}

// LayoutOf returns how the list of an outline is cut up. Each piece is a stripe, and all are in one tree.
func LayoutOf(o *wire.Outline) block.Layout {
	size, total := int(o.ListSize), int(o.Pieces)
	piece := min(maxPiece, ceilDiv(size, pieceUnit)*pieceUnit)
	return block.Layout{Size: size, ShredSize: piece, Data: ceilDiv(size, piece), Total: total, StripeLen: 1, Split: total}
}

// Fits reports whether an outline's numbers are within the limits for a block.
func Fits(o *wire.Outline, l block.Layout) bool {
	if o.ListSize < 1 || o.ListSize > maxPiece*maxPieces {
		return false
	}
	list := LayoutOf(o)
	return l.Split < l.Total && o.Least <= o.Unpooled && int(o.Unpooled) <= l.Data && o.PerStripe >= 1 && o.PerStripe <= block.MaxStripe &&
		list.Data <= list.Total && list.Total <= mostPieces(list, l)
}

// mostPieces keeps the pieces of a list within half of its block's size.
func mostPieces(list, body block.Layout) int { return min(maxPieces, body.Size/2/list.ShredSize) }

// Signed returns the bytes that an outline's signature covers.
func Signed(o *wire.Outline, h *block.Header) []byte {
	ref, tail := h.LongRef()
	return o.AppendFields(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(domain), uint64(ref)), tail))
}

// Proves reports whether a piece is one of those of an outline that Fits.
func Proves(o *wire.Outline, p *wire.ListPiece) bool {
	l := LayoutOf(o)
	return int(p.Index) < l.Total && len(p.Data) == l.ShredLen(int(p.Index)) &&
		shred.CheckBranch(l, block.Root{Data: o.ListRoot}, wire.Branch{Stripe: p.Index, Digests: []block.Digest{shred.DigestOf(p.Data)}, Path: p.Path})
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

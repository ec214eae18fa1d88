package block

const (
	// MaxShred is the size of a full shred: the largest multiple of 64, which the erasure code
	// needs, that fits a 1,280-byte IPv6 packet beside the headers.
	MaxShred = 1152
	// MaxStripe is the most shreds that travel together.
	MaxStripe = 16

	shredUnit   = 64
	maxShreds   = 1<<16 - 1 // the length of a codeword over GF(2^16), and the range of an index
	wantStripes = 64        // stripes are shortened until the data shreds fill this many
	shortStripe = 4         // below which manifests weigh in,
	fewStripes  = 72        // so that they get shorter still only for all the shreds to fill this many
)

// Layout is how a block is cut up. Shreds 0 to Data-1 are the body itself, and the rest are parity.
// The last data shred travels without the zeros that pad it for coding.
type Layout struct {
	Size      int // bytes in the body
	ShredSize int
	Data      int // any this many shreds rebuild the body
	Total     int
	StripeLen int
	// Split is the first shred under Root.Parity. No stripe has shreds on both sides of it.
	Split int
}

// LayoutOf returns the layout of a body of the given size.
func LayoutOf(size, beta int) Layout {
	l := Layout{Size: size, ShredSize: min(MaxShred, ceilDiv(size, shredUnit)*shredUnit)}
	l.Data = ceilDiv(size, l.ShredSize)
	l.Total = min(beta*l.Data, maxShreds)
	l.StripeLen = min(MaxStripe, max(l.Data/wantStripes, min(shortStripe, l.Total/fewStripes), 1))
	l.Split = l.Data
	return l
}

// Layout returns the layout of a well-formed header's block.
func (h *Header) Layout() Layout {
	l := LayoutOf(int(h.Size), int(h.Beta))
	if h.Version == V1 {
		l.Split = l.Total
	}
	if h.Version == Hint {
		l.StripeLen = min(MaxStripe, max(l.StripeLen, l.Data/hintStripes))
	}
	return l
}

// Stripes returns the number of stripes.
func (l Layout) Stripes() int { return l.StripeOf(l.Total-1) + 1 }

// DataStripes returns the number of stripes that hold data shreds. They come first.
func (l Layout) DataStripes() int { return ceilDiv(l.Data, l.StripeLen) }

// SplitStripe returns the first stripe under Root.Parity.
func (l Layout) SplitStripe() int { return ceilDiv(l.Split, l.StripeLen) }

// StripeOf returns the stripe that holds a shred.
func (l Layout) StripeOf(index int) int {
	if index < l.Split {
		return index / l.StripeLen
	}
	return l.SplitStripe() + (index-l.Split)/l.StripeLen
}

// Span returns the shreds of a stripe: first up to, but without, end.
func (l Layout) Span(stripe int) (first, end int) {
	if first = stripe * l.StripeLen; first < l.Split {
		return first, min(first+l.StripeLen, l.Split)
	}
	first = l.Split + (stripe-l.SplitStripe())*l.StripeLen
	return first, min(first+l.StripeLen, l.Total)
}

// ShredLen returns how many bytes shred index has on the wire.
func (l Layout) ShredLen(index int) int {
	if index == l.Data-1 {
		return l.Size - index*l.ShredSize
	}
	return l.ShredSize
}

// DataShred returns the part of body that is shred index, which is below Data.
func (l Layout) DataShred(body []byte, index int) []byte {
	return body[index*l.ShredSize:][:l.ShredLen(index)]
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

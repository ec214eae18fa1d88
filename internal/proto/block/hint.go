package block

import "github.com/larkcast/larkcast/internal/proto/ident"

// A hint is a part of a body that its producer pushes while the block is being built. It travels under a Header of its
// own version, which is never WellFormed, so that nothing which numbers, saves or delivers blocks can take it for one.

const (
	// MinHint and MaxHint bound a hint's bytes. None counts for more than its size in the bounds on upload.
	MinHint, MaxHint = LeastCounted, 2 << 20

	// hintStripes is the wantStripes of a hint. Relays even out their load over all the hints of a block, so each can do with few.
	hintStripes = 32

	// domainHint does not begin with anyDomain, so a guard lets it pass.
	domainHint = "larkcast hint 1"
)

// NewHint returns the header, still without hash, root and signature, for size bytes at an offset of the block that is to get the number seq.
func NewHint(producer ident.Key, seq uint64, label string, offset, size, beta int) *Header {
	return &Header{Version: Hint, Producer: producer, Seq: seq, Label: label, Parent: Ref(offset), Size: uint32(size), Beta: uint8(beta)}
}

// IsHint reports whether h is a hint's header, with all its numbers within their limits.
func (h *Header) IsHint() bool {
	return h.Version == Hint && h.Seq >= 1 && h.Size >= MinHint && h.Size <= MaxHint && h.Parent <= Ref(MaxSize-h.Size) &&
		h.Beta >= 2 && h.Beta <= MaxBeta && len(h.Label) <= MaxLabel && h.Prev == ident.Hash{} && !h.Replaces
}

// Offset returns where a hint lies in its block.
func (h *Header) Offset() int { return int(h.Parent) }

package position

import (
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A key needs 2^32 hashes for two such lineages.
func TestASaltedRefTellsApartLineagesThatShareTheirShortPart(t *testing.T) {
	one, other := block.LongLineage{Short: 7 << 40, Tail: block.Digest{1}}, block.LongLineage{Short: 7 << 40, Tail: block.Digest{2}}
	whole := Salt(5).refOf(one)
	for _, r := range []ref{whole, whole.half()} {
		if !r.fits(one) || r.fits(other) {
			t.Errorf("%x fits its own lineage: %v, and the other: %v", r, r.fits(one), r.fits(other))
		}
	}
	if !whole.fits(shortened(one)) || whole.fits(block.LongLineage{Short: 8 << 40}) {
		t.Error("a child of version 2 does not tell whether it follows the end of a branch")
	}
	if whole.low == Salt(6).refOf(one).low {
		t.Error("the salt makes no difference")
	}
}

func saltedAt(seq uint64, producer byte, salt Salt) Mark {
	main := &branch{low: 1, first: 1, last: seq, ref: ref{1, 2, salt}}
	for _, at := range slices.Backward(anchoredNumbers(seq)) {
		main.anchors = append(main.anchors, anchor{at, ref{low: 7, salt: salt}})
	}
	return (&tree{Position: Position{ident.Key{producer}, seq, ident.Hash{1}}, network: 9, salt: salt, branches: []*branch{main}}).Mark()
}

func TestASaltedLineageHasTheStatedLengthAndComesBackFromItsText(t *testing.T) {
	longest := map[Salt]int{}
	for _, from := range []uint64{1, 1 << 13, 1 << 27, 1 << 62} {
		for seq := from; seq < from+64; seq++ {
			for _, salt := range []Salt{0, 1 << 31} {
				m := saltedAt(seq, 1, salt)
				longest[salt] = max(longest[salt], len(m.Lineage()))
				for _, at := range []Position{m.Position, {m.Producer, 1, ident.Hash{2}}} {
					if got, err := Parse(at, m.LineageAt(at)); got != m || err != nil {
						t.Fatalf("%+v comes back as %+v, %v", m, got, err)
					}
				}
			}
		}
	}
	if longest[1<<31] > 141 || longest[0] > 130 {
		t.Errorf("the longest lineages by salt are %v", longest)
	}
}

func TestAListOfMarksHasEachSaltOnce(t *testing.T) {
	var plain, mixed []Mark
	for i := range byte(84) {
		plain, mixed = append(plain, saltedAt(1000, i, 0)), append(mixed, saltedAt(1000, i, Salt(i%2*77)))
	}
	if more := len(AppendMarks(nil, Thin(mixed, 0))) - len(AppendMarks(nil, Thin(plain, 0))); more != 5 {
		t.Errorf("one salt takes %d bytes", more)
	}
	mixed[5] = saltedAt(3, 5, 78)
	if got, ok := ParseMarks(AppendMarks(nil, mixed)); !ok || !slices.Equal(got, mixed) {
		t.Errorf("the marks come back as %v", got)
	}
}

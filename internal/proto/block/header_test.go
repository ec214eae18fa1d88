package block

import (
	"bytes"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

func revised() *Header {
	return &Header{
		Producer: ident.Key{1}, Seq: 7, Prev: ident.Hash{2}, Parent: 3, ParentTail: Digest{4}, Replaces: true, Revision: 5,
		Hash: ident.Hash{6}, Root: Root{Data: Digest{7}, Parity: Digest{8}}, Size: 9, Beta: 3, Version: V3, Label: "label",
	}
}

// Outside signers read the fields at the offsets of version 2.
func TestVersion3SignsTheBytesOfVersion2AndAnAppendix(t *testing.T) {
	h, old := revised(), revised()
	old.Version, old.ParentTail, old.Revision = V2, Digest{}, 0
	want := bytes.Replace(old.Signed("a"), []byte("larkcast block 2"), []byte("larkcast block 3"), 1)
	want = append(append(want, h.ParentTail[:]...), 0, 0, 0, 5)
	if got := h.Signed("a"); !bytes.Equal(got, want) || !h.WellFormed() || !old.WellFormed() || h.Ref() == old.Ref() {
		t.Errorf("it signs\n%x, want\n%x", got, want)
	}
}

func TestAHeaderHasNoFieldThatItsVersionDoesNotSign(t *testing.T) {
	for name, change := range map[string]func(*Header){
		"a tail in version 2":        func(h *Header) { h.Version, h.Revision = V2, 0 },
		"a revision in version 2":    func(h *Header) { h.Version, h.ParentTail = V2, Digest{} },
		"a replacement without rank": func(h *Header) { h.Revision = 0 },
		"an original with one":       func(h *Header) { h.Replaces = false },
		"a later version":            func(h *Header) { h.Version++ },
	} {
		h := revised()
		if change(h); h.WellFormed() {
			t.Errorf("%s is well-formed", name)
		}
	}
}

func TestARetryOfVersion3MayDifferOnlyInItsParityRoot(t *testing.T) {
	content := func(change func(*Header)) ident.Hash {
		h := revised()
		change(h)
		slot, err := ParseSigned(h.Signed("a"))
		if err != nil || slot.Seq != 7 || !slot.Replaces {
			t.Fatalf("%+v parses as %+v, %v", h, slot, err)
		}
		return slot.Content
	}
	same := content(func(*Header) {})
	if content(func(h *Header) { h.Root.Parity = Digest{} }) != same {
		t.Error("the parity root counts")
	}
	for i, change := range []func(*Header){
		func(h *Header) { h.Beta++ }, func(h *Header) { h.Parent += 1 << 56 }, func(h *Header) { h.ParentTail[15]++ }, func(h *Header) { h.Revision++ },
	} {
		if content(change) == same {
			t.Errorf("change %d does not count", i)
		}
	}
	whole := revised().Signed("a")
	for size := len(anyDomain); size < len(whole); size++ {
		if _, err := ParseSigned(whole[:size]); err == nil {
			t.Errorf("its first %d bytes parse", size)
		}
	}
}

func TestAChildFollowsOnlyAsMuchOfALineageAsItHas(t *testing.T) {
	parent := revised()
	children := parent.Children(ident.Hash{9})
	long, short := children[0], children[1]
	if !long.Follows(parent) || !short.Follows(parent) || long.Lineage() == short.Lineage() {
		t.Errorf("the children are %+v and %+v", long, short)
	}
	if long.ParentTail[15]++; long.Follows(parent) {
		t.Error("a child follows a parent with another tail")
	}
}

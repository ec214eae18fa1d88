package publish

import (
	"errors"
	"math"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/signer"
)

// form is what can differ between two headers that give one body and label the same place.
type form struct {
	version  block.Version
	parent   block.LongLineage
	replaces bool
	revision uint32
	// otherRoot says that the header has the parity's root if the draft would leave that out, and the reverse.
	otherRoot bool
}

// formIn returns the form of an original with as much of its parent's lineage as a version has room for.
func formIn(version block.Version, parent block.LongLineage) form {
	if version != block.V3 {
		return form{version: block.V2, parent: block.LongLineage{Short: parent.Short}}
	}
	return form{version: block.V3, parent: parent}
}

// formsOf returns the forms in which a draft is put to its signer, until it signs one.
//
// A signer that keeps a record takes a number again only in the very header that it has signed, and that may be from before
// the network file changed. A lost block's own bytes are no replacement, unless the signer will sign them as nothing else.
func (ks *Keys) formsOf(p *publisher, l *log.Log, d *draft, seq uint64, prev ident.Hash, parent block.LongLineage) (forms []form) {
	versions := []block.Version{ks.node.Network.HeaderVersion, block.V2}
	if latest := ks.logs.Latest(l); latest != nil {
		versions[1] = latest.Version
	}
	// The other version is tried only after a refusal. A signer that has merely failed might sign it, against the network file.
	if slices.ContainsFunc(d.refusals, func(err error) bool { return errors.Is(err, signer.ErrRefused) }) {
		versions = append(versions, block.V2, block.V3)
	}
	forms = ks.formsBefore(p, l, d, seq, prev, parent)
	for _, version := range versions {
		if f := formIn(version, parent); !slices.Contains(forms, f) {
			forms = append(forms, f)
		}
	}
	restores := len(ks.node.Store.Headers(l.Key, seq)) == 0 && ks.logs.NamedNext(l, seq, d.hash)
	if d.Replace && !restores {
		return []form{ks.replacing(forms[0], ks.knownAt(p, l, seq))}
	}
	if ks.mayLeaveParityOut(d) {
		forms = withBothRoots(forms)
	}
	if d.Replace {
		return append(forms, ks.replacing(forms[0], ks.knownAt(p, l, seq)))
	}
	return forms
}

// withBothRoots follows each form of V3 with that of the other parity root. What decides between them does not outlast a restart.
func withBothRoots(forms []form) (both []form) {
	for _, f := range forms {
		if both = append(both, f); f.version == block.V3 {
			f.otherRoot = true
			both = append(both, f)
		}
	}
	return both
}

// leavesParityOut reports whether a draft's header of this form has no root of the parity.
func (f form) leavesParityOut(d *draft) bool {
	return f.version == block.V3 && d.prefersApart != f.otherRoot
}

// formsBefore returns those in which a draft's body may have had its place already, going by the headers of that number and the
// next. Any other links would give it another lineage, so that its descendants would no longer follow it.
func (ks *Keys) formsBefore(p *publisher, l *log.Log, d *draft, seq uint64, prev ident.Hash, parent block.LongLineage) (forms []form) {
	for _, twin := range ks.knownAt(p, l, seq) {
		if twin.Hash == d.hash && twin.Prev == prev && twin.Parent == parent.Short {
			return []form{formIn(twin.Version, twin.ParentLineage())}
		}
	}
	for _, next := range ks.knownAt(p, l, seq+1) {
		for _, f := range []form{formIn(next.Version, parent), formIn(block.V2, parent), formIn(block.V3, parent)} {
			links := &block.Header{Producer: l.Key, Prev: prev, Parent: f.parent.Short, ParentTail: f.parent.Tail, Hash: d.hash}
			shown := f.version == block.V2 || next.Version == block.V3 || f.parent.Tail != block.Digest{} // that V3 has been in use
			if shown && next.Follows(links) && (next.Parent != 0 || f.version == block.V2) && !slices.Contains(forms, f) {
				forms = append(forms, f)
			}
		}
	}
	return forms
}

// replacing returns a form as that of a replacement, which ranks above the known versions of its number.
// Only V3 can say so, and is therefore kept once the number has a header of that version.
func (ks *Keys) replacing(f form, known []*block.Header) form {
	var rank uint32
	counts := ks.node.Network.HeaderVersion == block.V3 || f.version == block.V3
	for _, h := range known {
		rank, counts = max(rank, h.Rank()), counts || h.Version == block.V3
	}
	if f.replaces = true; counts {
		f.version, f.revision = block.V3, min(rank, math.MaxUint32-1)+1
	}
	return f
}

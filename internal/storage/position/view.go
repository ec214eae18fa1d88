package position

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// verdict is what a mark says of a held block.
type verdict struct {
	Block
	by       *branch // a branch that has this very header
	taken    bool    // the reader has this body under this number
	assumed  bool    // it would count as taken if its number were not contested
	corrects bool    // it is a correction
	// proven says that the blocks of the fold before it are taken too.
	proven bool
	// guessed says that the ref which names it names another body too. Its key can arrange that, so only the checksums in had tell.
	guessed bool
	// unproven says that a branch passes this number, and the node lacks the headers to tell through which version.
	unproven bool
	parted   bool // and that branch is known to differ from the node's blocks nearby
	beyond   bool // and that branch goes on above all the node's blocks
	// hidden says that the block is unproven and nothing hints at a fork. It waits for the missing headers.
	// An expired block from before the reader's start is hidden too.
	hidden bool
	// doubtful says that a hidden block is owed if those never come. That leaves out the ones which a reader
	// began after, and archived ones that a reader asked for: one stream that reads an archive would repeat it to all the others.
	// The key's last block stands for those, since a reader that takes it has its parents sought.
	doubtful bool
}

func (b *verdict) owed() bool { return !b.taken && !b.hidden }

// view is an outline of a node's blocks from some number on, judged against a tree.
type view struct {
	history History
	first   uint64
	salt    Salt      // the tree's
	blocks  []verdict // by number, then by hash, then the accepted first
	parted  bool      // some branch differs from these blocks
	waited  bool      // the summary covers doubtful blocks
}

func (t *tree) newView(history History, first, last uint64, near ...uint64) *view {
	held := t.withoutNeedless(history, history.Outline(first, last, near))
	v := &view{history: history, first: first, salt: t.salt, blocks: make([]verdict, len(held))}
	for i, b := range held {
		v.blocks[i].Block = b
	}
	slices.SortFunc(v.blocks, func(a, b verdict) int {
		if a.Seq != b.Seq {
			return cmp.Compare(a.Seq, b.Seq)
		}
		return cmp.Or(bytes.Compare(a.Hash[:], b.Hash[:]), acceptedFirst(a.Block, b.Block), cmp.Compare(a.Serial, b.Serial))
	})
	return v
}

// judge walks back along each branch of a tree, through the held blocks from first to last.
// It folds none of the numbers that are given as near.
func (t *tree) judge(history History, first, last uint64, near ...uint64) *view {
	t.followTrail(history)
	if first == 0 { // a reader that looked at fewer blocks would not come back to those that this makes owed
		t.weighClaims(history)
	}
	if last-first > 2*Margin {
		near = append(t.numbers(), near...)
	}
	v := t.newView(history, first, last, near...)
	t.findCorrections(v)
	for _, b := range t.branches {
		v.excuse(b, t.began)
	}
	v.walk(t.main(), t.Hash)
	for _, b := range t.branches[1:] {
		v.walk(b, ident.Hash{})
	}
	for i := range v.blocks {
		b := &v.blocks[i]
		b.hidden = b.unproven && !b.taken && !b.parted && !v.contested(b.Seq) && !t.sought(v, b) && !t.lacked(b.Header)
		b.doubtful = b.hidden && (!b.Archived || b.Unasked || b.Last) && (b.Seq > t.began || b.beyond && !t.open())
		if b.corrects && b.taken && !t.tookCorrected(v, b) || b.guessed && !slices.Contains(t.had, Position{b.Producer, b.Seq, b.Hash}.checksum()) {
			b.taken, b.unproven = false, true
		}
		if b.Seq <= t.began && (b.owed() || b.doubtful) && history.Outdated(b.Block, t.began) {
			b.hidden, b.doubtful = true, false
		}
	}
	t.summary.apply(v)
	for i := range v.blocks {
		v.blocks[i].proven = v.blocks[i].taken
	}
	return v
}

// numbers returns those at which a tree's verdicts can change, or that it may need as anchors.
func (t *tree) numbers() []uint64 {
	numbers := append(anchoredNumbers(t.Seq), t.vague, t.began, t.summary.first, t.summary.last.seq)
	for _, b := range t.branches {
		numbers = append(numbers, b.low, b.first, b.last)
		for _, a := range b.anchors {
			numbers = append(numbers, a.seq)
		}
	}
	return numbers
}

// unfold puts the lowest blocks of the fold before an index into the view, unless the fold is proven.
func (v *view) unfold(history History, i int) {
	above := &v.blocks[i]
	if !above.Folded || above.proven {
		return
	}
	var lowest []Block
	for lowest = range pages(history, v.blocks[i-1].Seq+1, above.Seq-1) {
		if len(lowest) > 0 {
			break
		}
	}
	above.Folded = len(lowest) > 0 && lowest[len(lowest)-1].Seq < above.Seq-1
	alike := *above
	alike.taken, alike.by = false, nil
	v.blocks = slices.Insert(v.blocks, i, slices.Repeat([]verdict{alike}, len(lowest))...)
	for j, b := range lowest {
		v.blocks[i+j].Block = b
	}
}

// beforeFold returns the block below the fold that ends in a held number, or nil if none does.
func (v *view) beforeFold(seq uint64) *verdict {
	if i := v.search(seq); i < len(v.blocks) && v.blocks[i].Folded {
		return &v.blocks[i-1]
	}
	return nil
}

// search returns the index of the first block whose number is seq or more.
func (v *view) search(seq uint64) int {
	return sort.Search(len(v.blocks), func(i int) bool { return v.blocks[i].Seq >= seq })
}

func (v *view) between(first, last uint64) []verdict {
	rest := v.blocks[v.search(first):]
	n := 0
	for n < len(rest) && rest[n].Seq <= last {
		n++
	}
	return rest[:n]
}

func (v *view) versions(seq uint64) []verdict { return v.between(seq, seq) }

// held returns the versions of a number without their verdicts.
func (v *view) held(seq uint64) (blocks []Block) {
	for _, b := range v.versions(seq) {
		blocks = append(blocks, b.Block)
	}
	return blocks
}

// find returns the first version of a number that matches, or nil.
func (v *view) find(seq uint64, match func(*verdict) bool) *verdict {
	versions := v.versions(seq)
	for i := range versions {
		if match(&versions[i]) {
			return &versions[i]
		}
	}
	return nil
}

// contested reports whether the node knows of several bodies for a held number.
func (v *view) contested(seq uint64) bool {
	hash := v.versions(seq)[0].Hash
	return v.find(seq, func(b *verdict) bool { return b.Replaces || b.Reused || b.Hash != hash }) != nil ||
		v.find(seq+1, func(next *verdict) bool { return next.Prev != hash }) != nil
}

// unnamedEnd reports whether a block will count as the end of a branch when it expires, though its reader's mark may not
// name it as one: its child has the body of another version's, or it has no child and several headers.
func (v *view) unnamedEnd(b Block) bool {
	if len(v.versions(b.Seq)) == 0 || !v.contested(b.Seq) {
		return false
	}
	isChild := func(next *verdict) bool { return next.Prev == b.Hash }
	meets := func(next *verdict) bool {
		return isChild(next) && v.find(next.Seq, func(twin *verdict) bool { return twin.Hash == next.Hash && !isChild(twin) }) != nil
	}
	if v.find(b.Seq+1, isChild) != nil {
		return v.find(b.Seq+1, meets) != nil
	}
	return v.find(b.Seq, func(twin *verdict) bool { return twin.Hash == b.Hash && twin.Lineage != b.Lineage }) != nil
}

// excuse has those blocks hidden that a branch passes without a claim, and that its reader would not expect:
// the ones that it began after, and an archive that is fetched for another stream.
func (v *view) excuse(b *branch, began uint64) {
	passed := v.between(b.low, b.bottom()-1)
	for i := range passed {
		held := &passed[i]
		held.unproven = held.unproven || held.Seq <= began || held.Archived && held.Expired
	}
}

// sought reports whether a reader has begun a branch with an archived block's child, so that its stream has asked for
// that block. It is either above all these blocks, or has another branch beside the child while the block is still young.
func (t *tree) sought(v *view, b *verdict) bool {
	if !b.Archived {
		return false
	}
	follows := func(next *verdict) bool { return next.Follows(b.Header) }
	begins := func(next *verdict) bool { return next.by != nil && next.by.low == next.Seq && follows(next) }
	return b.beyond && v.find(b.Seq+1, begins) != nil || !b.Expired && t.crossedAt(b.Seq+1) && v.find(b.Seq+1, follows) != nil
}

// lacked reports whether the mark remembers that the reader has missed a block: see Lacks. The node may hold no other version of it.
func (t *tree) lacked(h *block.Header) bool {
	return slices.Contains(t.had, ^positionOf(h).checksum())
}

// crossedAt reports whether a branch begins at a number that another passes, with a parent from after the reader's start.
func (t *tree) crossedAt(seq uint64) bool {
	begins := func(b *branch) bool { return b.low == seq }
	passes := func(b *branch) bool { return b.low < seq && seq <= b.last }
	return t.began < seq-1 && slices.ContainsFunc(t.branches, begins) && slices.ContainsFunc(t.branches, passes)
}

// name is what a walk knows of the reader's block of one number. Its ref, its hash or both may be unknown.
type name struct {
	anchor
	hash ident.Hash
}

func (t *tree) name() name { return name{anchor{t.Seq, t.main().ref}, t.Hash} }

func (n name) hasHash() bool { return n.hash != ident.Hash{} }

func (n name) matches(b *verdict) bool {
	if !n.hasHash() {
		return n.ref.names(b.Block)
	}
	return n.hash == b.Hash && (!n.ref.known() || n.ref.names(b.Block))
}

// precedes reports whether a block of the next number may be a child of the named one.
func (n name) precedes(next *verdict) bool {
	sameBody := !n.hasHash() || next.Prev == n.hash
	return sameBody && (!n.ref.known() || next.Parent == 0 || n.ref.fits(next.ParentLineage()))
}

// excludes reports whether a block of the next number cannot be a child of the named one.
func (n name) excludes(next *verdict) bool {
	return n.hasHash() && next.Prev != n.hash || !n.precedes(next) && n.ref.checkable(next.ParentLineage())
}

// check says whether a held header bears a name out, and if not, whether one has another block in its place.
func (v *view) check(n name) (confirmed, contradicted bool) {
	if !n.ref.known() && !n.hasHash() {
		return false, false
	}
	if len(v.versions(n.seq)) > 0 {
		confirmed = v.find(n.seq, n.matches) != nil
		return confirmed, !confirmed
	}
	confirmed = v.find(n.seq+1, n.precedes) != nil
	return confirmed, !confirmed && v.find(n.seq+1, n.excludes) != nil
}

// walk goes down a branch, whose last block has a hash unless that is zero.
func (v *view) walk(b *branch, hash ident.Hash) {
	for at := (name{anchor{b.last, b.ref}, hash}); at.seq >= max(b.bottom(), v.first); {
		h := v.prove(b, at)
		if h == nil {
			at = name{anchor: v.bridge(b, at)}
			continue
		}
		if below := v.beforeFold(at.seq); below != nil {
			at = name{anchor{below.Seq, v.salt.refTo(below.Block)}, below.Hash}
			continue
		}
		at = name{anchor{at.seq - 1, v.salt.refOf(h.ParentLineage())}, h.Prev}
		if !at.ref.known() {
			at.ref = b.anchorAt(at.seq)
		}
	}
}

// prove marks the named block of a branch as taken, and returns its header if the node can tell which that is.
func (v *view) prove(b *branch, at name) *block.Header {
	versions := v.versions(at.seq)
	certain := at.seq >= b.first || len(versions) == 0 || !v.contested(at.seq)
	var found *verdict
	ambiguous := false
	for i := range versions {
		version := &versions[i]
		matches := at.matches(version)
		if named := matches || version.Hash == at.hash; named && certain {
			take(versions, version.Hash)
		} else if named {
			version.assumed = true
		}
		if matches {
			alike := func(other verdict) bool { return other.Hash != version.Hash && at.matches(&other) }
			version.guessed = version.guessed || slices.ContainsFunc(versions, alike)
			found = cmp.Or(found, version)
			ambiguous = ambiguous || version.Lineage != found.Lineage
		}
	}
	switch {
	case ambiguous:
		return nil
	case found == nil:
		return v.infer(at)
	case certain && (found.by == nil || b.first < found.by.first):
		found.by = b
	}
	return found.Header
}

// take marks the versions of one number that have a body.
func take(versions []verdict, hash ident.Hash) {
	for i := range versions {
		if versions[i].Hash == hash {
			versions[i].taken = true
		}
	}
}

// infer works out the links of a header that the node lacks from its parent, or returns nil.
func (v *view) infer(at name) *block.Header {
	for _, parent := range v.versions(at.seq - 1) {
		for _, child := range parent.Children(at.hash) {
			if at.ref.fits(child.LongLineage()) {
				return child
			}
		}
	}
	return nil
}

// bridge returns the next held anchor of a branch below a block that the node lacks, or else the number below the
// branch. The blocks in between are unproven. A header that contradicts the branch casts doubt on its descendants, and on
// those below it, unless only its version differs. That ends at an anchor which the node cannot check yet, or a node that catches up would repeat its whole history.
func (v *view) bridge(b *branch, lacking name) anchor {
	var partedTo uint64  // the highest number that such a header can have
	var unchecked uint64 // the highest anchor below all such headers
	var lowest uint64    // the lowest number whose name is contradicted
	if _, contradicted := v.check(lacking); contradicted {
		partedTo, lowest = lacking.seq+1, lacking.seq
	}
	next := anchor{seq: b.bottom() - 1}
	for _, a := range slices.Backward(b.anchors) {
		if a.seq >= lacking.seq || a.seq < max(b.bottom(), v.first) {
			continue
		}
		if v.find(a.seq, name{anchor: a}.matches) != nil {
			next = a
			break
		}
		if _, contradicted := v.check(name{anchor: a}); contradicted {
			partedTo, unchecked, lowest = max(partedTo, a.seq+1), 0, a.seq
		} else {
			unchecked = max(unchecked, a.seq)
		}
	}
	if partedTo > 1 && v.resignedBelow(b, next, lacking, lowest, partedTo) {
		partedTo = 0
	}
	last := lacking.seq
	if lacking.hasHash() {
		last--
	}
	beyond := v.search(lacking.seq) == len(v.blocks)
	between := v.between(next.seq+1, last)
	for i := range between {
		held := &between[i]
		followsAnchor := held.Seq == partedTo && held.Parent != 0 && b.anchorAt(held.Seq-1).fits(held.ParentLineage())
		parted := unchecked < held.Seq && held.Seq <= partedTo && !followsAnchor ||
			partedTo > 0 && v.find(held.Seq-1, func(parent *verdict) bool { return parent.parted && held.Follows(parent.Header) }) != nil
		if held.Folded {
			parted = v.beforeFold(held.Seq).parted
		}
		held.unproven, held.parted, held.beyond = true, held.parted || parted, held.beyond || beyond
	}
	v.parted = v.parted || partedTo > 0
	return next
}

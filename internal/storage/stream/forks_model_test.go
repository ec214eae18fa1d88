package stream_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

const branchLength = 4 * store.TrailBlocks

// drawBranches returns up to three histories of Alice. Each has other bodies for a run of numbers, and may have a replacement.
func drawBranches(t *rapid.T) (branches [][]store.Item) {
	number := rapid.Uint64Range(1, branchLength)
	for i := range rapid.IntRange(1, 3).Draw(t, "branches") {
		first, length := number.Draw(t, "fork"), number.Draw(t, "length")
		replaced := rapid.Uint64Range(0, 2*branchLength).Draw(t, "replaced")
		branches = append(branches, signed(branchLength, func(item *store.Item) {
			h := item.Header
			if first <= h.Seq && h.Seq < first+length {
				*item = st.Block(h.Producer, h.Seq, h.Prev, fmt.Appendf(nil, "%d on branch %d", h.Seq, i))
				item.Header.Parent = h.Parent
			}
			item.Header.Replaces = h.Seq == replaced
		}))
	}
	return branches
}

// rover is an application that moves between nodes, with the node that it is on.
type rover struct {
	branches   [][]store.Item
	byPosition bool

	disk     *memfs.FS
	store    *store.Store
	now      time.Duration
	gone     uint64 // nobody has what the node lacks up to it
	node     node
	follower *stream.Follower

	taken    []*block.Header
	position store.Mark          // after the last of them
	openedAt int                 // how many it had taken when the stream began
	heard    map[ident.Hash]bool // delivered or named
}

func (r *rover) resume(t *rapid.T) {
	cursor, err := stream.Parse(r.follower.Cursor().String())
	st.Must(t, err)
	if r.byPosition && len(r.taken) > 0 {
		cursor = stream.Cursor{r.position}
	}
	r.follower, r.openedAt = r.node.follow(r.store, cursor), len(r.taken)
}

// forkedAt reports whether the branches have several bodies for a number.
func (r *rover) forkedAt(seq uint64) bool {
	return slices.ContainsFunc(r.branches, func(b []store.Item) bool { return b[seq-1].Header.Hash != r.branches[0][seq-1].Header.Hash })
}

// cutOffReplacement reports whether a number has a replacement, and a block is gone or overdue that would show that the application took it.
// Only blocks from before the stream was opened count: it knows what it has delivered itself.
func (r *rover) cutOffReplacement(seq uint64) bool {
	lost := min(r.gone, uint64(r.openedAt))
	if r.node == caughtUp {
		lost = uint64(r.openedAt)
	}
	return r.branches[0][seq-1].Header.Replaces && seq < lost && uint64(len(r.store.Between(st.Alice, seq+1, lost))) < lost-seq
}

// read takes and judges an event, if there is one.
func (r *rover) read(t *rapid.T) bool {
	e, ok := r.follower.Next()
	switch {
	case !ok:
	case e.Kind == stream.Conflict:
		if len(r.branches) == 1 && !r.cutOffReplacement(e.Seq) || !e.Possible && !r.forkedAt(e.Seq) {
			t.Fatalf("there is no such conflict: %+v", e)
		}
		for _, hash := range e.Hashes {
			r.heard[hash] = true
		}
	case e.Kind != stream.Block || e.Seq != uint64(len(r.taken)+1):
		t.Fatalf("after block %d comes %+v", len(r.taken), e)
	case e.Seq > 1 && !r.heard[e.Header.Prev]:
		t.Fatalf("block %d comes before its predecessor is named", e.Seq)
	default:
		r.taken, r.heard[e.Header.Hash] = append(r.taken, e.Header), true
		r.position = store.Mark{}.Pass(e.Position(), e.Lineage)
		r.checkLineage(t)
	}
	return ok
}

// checkLineage fails if the application's position vouches for a block that it has not heard of.
func (r *rover) checkLineage(t *rapid.T) {
	last := r.taken[len(r.taken)-1]
	if len(r.branches) == 1 && r.position.Unheard() != 0 {
		t.Fatalf("without a fork, block %d has the lineage %s", last.Seq, r.position.Lineage())
	}
	for _, b := range r.branches {
		if b[last.Seq-1].Header.Lineage() != last.Lineage() {
			continue
		}
		for _, item := range b[r.position.Unheard():last.Seq] {
			if !r.heard[item.Header.Hash] {
				t.Fatalf("the lineage of block %d vouches for block %d, which was neither delivered nor named", last.Seq, item.Header.Seq)
			}
		}
	}
}

// idle lets time pass on a ready node to which no block comes, and checks that no held replacement is left out.
// Like a real node, it declares nothing gone from its base on.
func (r *rover) idle(t *rapid.T) {
	r.node = caughtUp
	for r.read(t) {
	}
	r.gone = max(r.gone, min(r.store.Base(st.Alice)-1, uint64(len(r.taken))))
	setGone(r.store, st.Alice, r.gone+1)
	for r.read(t) {
	}
	for _, h := range r.store.Between(st.Alice, 1, uint64(len(r.taken))) {
		if h.Replaces && !r.heard[h.Hash] {
			t.Fatalf("the replacement of block %d was neither delivered nor named to a stream opened at %d", h.Seq, r.openedAt)
		}
	}
	r.node = node{}
}

// settle fills the node's holes from a branch, reads to the end, and checks that no held version is left out.
func (r *rover) settle(t *rapid.T, branch []store.Item) {
	for _, item := range branch {
		if len(r.store.Versions(st.Alice, item.Header.Seq)) == 0 {
			st.Save(t, r.store, r.now, item)
		}
		r.read(t)
	}
	for events := 0; r.read(t); events++ {
		if events > 10*branchLength {
			t.Fatalf("the stream does not come to rest")
		}
	}
	if len(r.taken) != branchLength {
		t.Fatalf("the stream stops after block %d", len(r.taken))
	}
	for _, h := range r.store.Between(st.Alice, 1, branchLength) {
		if !r.heard[h.Hash] {
			t.Fatalf("a held version of block %d was neither delivered nor named to a stream opened at %d", h.Seq, r.openedAt)
		}
	}
}

func TestEveryVersionOfLongForksIsDeliveredOrNamedAndNothingElse(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := &rover{branches: drawBranches(t), byPosition: rapid.Bool().Draw(t, "by position"), disk: memfs.New(), heard: map[ident.Hash]bool{}}
		r.store = st.Open(t, r.disk)
		r.follower = r.node.follow(r.store, nil)
		branch := func(t *rapid.T) []store.Item {
			return r.branches[rapid.IntRange(0, len(r.branches)-1).Draw(t, "branch")]
		}
		save := func(t *rapid.T, first int) {
			first = min(first, branchLength-1)
			st.Save(t, r.store, r.now, branch(t)[first:rapid.IntRange(first+1, branchLength).Draw(t, "last")]...)
		}
		t.Repeat(map[string]func(*rapid.T){
			"save any":  func(t *rapid.T) { save(t, rapid.IntRange(0, branchLength).Draw(t, "first")) },
			"save next": func(t *rapid.T) { save(t, len(r.taken)) },
			"catch up":  func(t *rapid.T) { save(t, int(r.store.Head(st.Alice))) },
			"read": func(t *rapid.T) {
				for range 10 * rapid.IntRange(1, 10).Draw(t, "tens of events") {
					r.read(t)
				}
			},
			"all is lost and replaced": func(t *rapid.T) {
				loseBlocks(t, r.store, r.disk)
				r.resume(t)
				b := branch(t)
				last := slices.IndexFunc(b, func(item store.Item) bool { return item.Header.Replaces })
				st.Save(t, r.store, r.now, b[:last+1]...)
				r.idle(t)
			},
			"the key is idle": r.idle,
			"resume":          r.resume,
			"lose segments":   func(t *rapid.T) { loseBlocks(t, r.store, r.disk) },
			"blocks are gone": func(t *rapid.T) {
				r.gone = uint64(rapid.IntRange(0, len(r.taken)).Draw(t, "through"))
				setGone(r.store, st.Alice, r.gone+1)
			},
			"prune": func(t *rapid.T) {
				r.now += st.Retention / 2
				st.Must(t, r.store.Prune(r.now))
			},
			"move to a new node": func(t *rapid.T) {
				r.disk, r.now, r.gone = memfs.New(), 0, 0
				r.store = st.Open(t, r.disk)
				r.resume(t)
			},
		})
		r.settle(t, branch(t))
	})
}

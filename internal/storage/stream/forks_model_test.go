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
	follower *stream.Follower

	taken    []*block.Header
	openedAt int                 // how many it had taken when the stream began
	heard    map[ident.Hash]bool // delivered or named
}

func (r *rover) resume() {
	cursor := r.follower.Cursor()
	if r.byPosition && len(r.taken) > 0 {
		cursor = stream.Cursor{store.Mark{}.Take(r.taken[len(r.taken)-1])}
	}
	r.follower, r.openedAt = stream.Follow(r.store, cursor), len(r.taken)
}

// forkedAt reports whether the branches have several bodies for a number.
func (r *rover) forkedAt(seq uint64) bool {
	return slices.ContainsFunc(r.branches, func(b []store.Item) bool { return b[seq-1].Header.Hash != r.branches[0][seq-1].Header.Hash })
}

// read takes and judges an event, if there is one.
func (r *rover) read(t *rapid.T) bool {
	e, ok := r.follower.Next()
	switch {
	case !ok:
	case e.Kind == stream.Conflict:
		if len(r.branches) == 1 || !e.Possible && !r.forkedAt(e.Seq) {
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
	}
	return ok
}

// crossedTo reports whether the application had gone over to a history with this block before its stream began.
// Its lineage then says that it took the block, and no node can know better.
func (r *rover) crossedTo(h *block.Header) bool {
	return slices.ContainsFunc(r.branches, func(b []store.Item) bool {
		return b[h.Seq-1].Header.Hash == h.Hash && slices.ContainsFunc(r.taken[:r.openedAt], func(took *block.Header) bool {
			return took.Seq > h.Seq && took.Lineage() == b[took.Seq-1].Header.Lineage()
		})
	})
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
		if !r.heard[h.Hash] && !r.crossedTo(h) {
			t.Fatalf("a held version of block %d was neither delivered nor named to a stream opened at %d", h.Seq, r.openedAt)
		}
	}
}

func TestEveryVersionOfLongForksIsDeliveredOrNamedAndNothingElse(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := &rover{branches: drawBranches(t), byPosition: rapid.Bool().Draw(t, "by position"), disk: memfs.New(), heard: map[ident.Hash]bool{}}
		r.store = st.Open(t, r.disk)
		r.follower = stream.Follow(r.store, nil)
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
			"resume":        func(*rapid.T) { r.resume() },
			"lose segments": func(t *rapid.T) { loseBlocks(t, r.store, r.disk) },
			"prune": func(t *rapid.T) {
				r.now += st.Retention / 2
				st.Must(t, r.store.Prune(r.now))
			},
			"move to a new node": func(t *rapid.T) {
				r.disk, r.now = memfs.New(), 0
				r.store = st.Open(t, r.disk)
				r.resume()
			},
		})
		r.settle(t, branch(t))
	})
}

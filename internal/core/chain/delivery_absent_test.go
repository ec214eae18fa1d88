package chain_test

import (
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// nearAnchors is how many numbers before its own a position names.
const nearAnchors = 8

// absentee is a copy of a subscriber that stopped reading amid the faults. It has no consumer, and returns when all has expired.
type absentee struct {
	cursor stream.Cursor
	left   uint64
	open   *stream.Follower
	// heard has the blocks that it has got, and those that a conflict has named since they expired.
	heard map[store.Position]bool
	// warned has the gaps, and the conflicts that stand for ranges.
	warned []store.Range
}

// absence is what a deliveryRun keeps for its absentees.
type absence struct {
	absentees []*absentee
	published map[block.Ref]*block.Header
	// survived has those of them that some node held.
	survived map[block.Ref]bool
}

// leaveAbsentees copies the readers that take every kind of block, and have had no gap.
func (r *deliveryRun) leaveAbsentees() {
	for _, s := range r.subscribers {
		if !s.blocksOnly && s.mayMiss == 0 {
			heard := maps.Clone(s.named)
			maps.DeleteFunc(heard, func(p store.Position, _ bool) bool { return p.Seq > r.expired })
			maps.Copy(heard, s.got)
			r.absentees = append(r.absentees, &absentee{cursor: s.place(), left: s.place().At(r.key).Seq, heard: heard})
		}
	}
}

// notePublished keeps the headers that are about to expire, and their ancestors. Those may have been lost everywhere.
func (r *deliveryRun) notePublished() {
	if r.published == nil {
		r.published, r.survived = map[block.Ref]*block.Header{}, map[block.Ref]bool{}
	}
	signed := map[block.Ref]*block.Header{}
	for _, call := range r.accepted {
		signed[call.Header.Lineage()] = call.Header
	}
	for _, n := range r.nodes {
		for _, h := range r.held(n) {
			r.survived[h.Ref()] = true
			for ; h != nil && r.published[h.Ref()] == nil; h = signed[h.Parent] {
				r.published[h.Ref()] = h
			}
		}
	}
}

// wantAbsenteesTold has them resume, each on another node, of which the first has just lost its disk.
// Each must get every confirmed block, or be told of it or of a block that descends from it.
func (r *deliveryRun) wantAbsenteesTold() {
	nodeOf := func(i int) *node { return r.nodes[(firstHome+2+i)%deliveryNodes] }
	r.run(retention + time.Minute)
	nodeOf(0).restart(memfs.New())
	r.redial()
	for waited := time.Duration(0); ; waited += time.Second {
		for i, a := range r.absentees { // all of them, so that their waits run side by side
			a.read(nodeOf(i), r.sites[nodeOf(i).index].waits)
		}
		var silent *block.Header
		at := slices.IndexFunc(r.absentees, func(a *absentee) bool {
			i := slices.IndexFunc(r.confirmed, func(h *block.Header) bool { return !a.knows(h, &r.absence) })
			if i >= 0 {
				silent = r.confirmed[i]
			}
			return i >= 0
		})
		if at < 0 {
			return
		}
		if waited > grace/2+30*time.Second { // one that is far ahead first waits for a node that may be behind
			ends, _ := nodeOf(at).Store.ExpiredEnds(r.key)
			for _, e := range ends {
				r.note("the node has the end %s: last %d, top %d, until %d", describe(e.Header), e.Last, e.Top, e.Until)
			}
			r.note("the reader left at %d, and was warned of %v", r.absentees[at].left, r.absentees[at].warned)
			r.fail("passed silently: %s, on node %d, by a reader at %d", describe(silent), nodeOf(at).index, r.absentees[at].cursor.At(r.key).Seq)
		}
		r.run(time.Second)
	}
}

func (a *absentee) read(n *node, waits *stream.Waits) {
	if a.open == nil {
		a.open = stream.Follow(n.Store, a.cursor)
		a.open.ShareWaits(waits)
	}
	for _, e := range events(a.open) {
		if a.cursor = a.cursor.After(&e); e.Kind.HasBlock() {
			a.heard[idOf(e.Header)] = true
		}
		for _, hash := range e.Hashes {
			a.heard[store.Position{Producer: e.Producer, Seq: e.Seq, Hash: hash}] = true
		}
		if e.Last != 0 {
			a.warned = append(a.warned, store.Range{First: e.Seq, Last: e.Last})
		}
		if e.Kind == stream.Gap {
			a.open = nil
		}
	}
}

func (a *absentee) knows(h *block.Header, all *absence) bool {
	if a.heard[idOf(h)] || slices.ContainsFunc(a.warned, func(r store.Range) bool { return r.First <= h.Seq && h.Seq <= r.Last }) {
		return true
	}
	next := slices.DeleteFunc(slices.Collect(maps.Values(all.published)), func(next *block.Header) bool { return next.Seq != h.Seq+1 })
	return slices.ContainsFunc(next, func(child *block.Header) bool {
		ofOtherParent := func(twin *block.Header) bool {
			return twin.Hash == child.Hash && twin.Prev != h.Hash && all.survived[twin.Ref()]
		}
		return child.Prev == h.Hash && !slices.ContainsFunc(next, ofOtherParent) && a.knows(child, all)
	})
}

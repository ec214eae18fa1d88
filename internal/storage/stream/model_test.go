package stream_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

var (
	firstTree = flag.Uint64("first-tree", 0, "the first seed of TestRandomTrees")
	trees     = flag.Uint64("trees", 30, "how many trees of each shape TestRandomTrees draws")
)

// shape says what a tree of blocks is like, and what happens to the nodes that save it.
type shape struct {
	branches, length int  // each branch has up to so many blocks
	fewBodies        bool // so that branches share bytes
	anyOrder         bool // a node may get a block before its parent
	everywhere       bool // every node has the whole tree from the start
	faults           bool // nodes lose blocks and power, and go back to old disks
	prunes           bool // one node prunes all that the reader's consumer releases
	exact            bool // nothing may come twice, marked or not
	// v3 is the share of the headers that are of version 3. Unless it is zero, the nodes salt positions, from the start if it is one.
	v3 float64
}

var shapes = map[string]shape{
	"no fork":                     {branches: 1, length: 80, anyOrder: true, faults: true, exact: true},
	"no fork, pruned":             {branches: 1, length: 80, anyOrder: true, prunes: true, exact: true},
	"few branches on every node":  {branches: 1 + position.MaxEnds, length: 12, everywhere: true, exact: true},
	"few bodies on every node":    {branches: 5, length: 12, fewBodies: true, everywhere: true, exact: true},
	"many branches on every node": {branches: 40, length: 3, everywhere: true, exact: true},
	"many versions on every node": {branches: 60, length: 1, everywhere: true, exact: true},
	"long branches":               {branches: 3, length: 50, faults: true},
	"long branches in any order":  {branches: 3, length: 50, anyOrder: true, faults: true},
	"few bodies in any order":     {branches: 6, length: 12, fewBodies: true, anyOrder: true, faults: true},
	"many branches in any order":  {branches: 25, length: 6, anyOrder: true, faults: true},
	"many branches, few bodies":   {branches: 25, length: 10, fewBodies: true, anyOrder: true},
	"long branches, pruned":       {branches: 3, length: 30, prunes: true},
	"many branches, all pruned":   {branches: 25, length: 6, everywhere: true, prunes: true},
}

// model is one reader that moves among three nodes, which get a tree of blocks bit by bit.
type model struct {
	*testing.T
	*rand.Rand
	shape
	tree    []store.Item
	parents []int // by index in tree; -1 for none
	nodes   [3]*modelNode
	now     time.Duration

	on        *modelNode
	follower  *stream.Follower
	oldReader bool           // it ignores siblings, and stores only the positions of blocks
	at        store.Position // as it is stored, with the next two
	lineage   position.Lineage
	cursor    string

	last      store.Position // of the blocks that took a number
	got       map[store.Position]bool
	named     map[store.Position]bool // by a conflict
	conflicts map[uint64]bool
	ends      map[block.Ref]bool // of the runs in which each block came after its parent
}

type modelNode struct {
	*store.Store
	disk, backup *memfs.FS
	secret       uint64
	salts        bool
}

func (n *modelNode) open(t st.T) {
	options := st.Options()
	options.Secret += n.secret
	var err error
	n.Store, err = store.Open(n.disk, options)
	st.Must(t, err)
	n.SaltPositions(n.salts)
}

func TestRandomTrees(t *testing.T) {
	for name, shape := range shapes {
		for headers, v3 := range map[string]float64{"": 0, ", version 3": 1, ", both versions": 0.5} {
			shape := shape
			shape.v3 = v3
			t.Run(name+headers, func(t *testing.T) {
				t.Parallel()
				for seed := *firstTree; seed < *firstTree+*trees; seed++ {
					t.Run(fmt.Sprint(seed), func(t *testing.T) { newModel(t, shape, seed).run() })
				}
			})
		}
	}
}

func newModel(t *testing.T, shape shape, seed uint64) *model {
	m := &model{
		T: t, Rand: rand.New(rand.NewPCG(seed, 1)), shape: shape, cursor: stream.Cursor{}.String(),
		got: map[store.Position]bool{}, named: map[store.Position]bool{}, conflicts: map[uint64]bool{}, ends: map[block.Ref]bool{},
	}
	m.oldReader = m.IntN(5) == 0
	for range m.branches {
		parent := m.IntN(len(m.tree)+1) - 1
		for range 1 + m.IntN(m.length) {
			m.tree, m.parents = append(m.tree, m.childOf(parent)), append(m.parents, parent)
			parent = len(m.tree) - 1
		}
	}
	for i := range m.nodes {
		disk := memfs.New()
		m.nodes[i] = &modelNode{disk: disk, secret: uint64(i), salts: m.v3 == 1}
		m.nodes[i].open(t)
		st.Must(t, m.nodes[i].Consumers.Create("app", nil))
		m.nodes[i].backup = disk.Clone()
		if m.everywhere {
			m.fill(m.nodes[i])
		}
	}
	return m
}

func (m *model) childOf(parent int) store.Item {
	body := fmt.Append(nil, m.Uint64())
	if m.fewBodies {
		body = fmt.Append(nil, m.IntN(2))
	}
	item := st.Block(st.Alice, 1, ident.Hash{}, body)
	if m.v3 > 0 && m.Float64() < m.v3 {
		item.Header.Version = block.V3
	}
	if parent >= 0 {
		linkTo(item.Header, m.tree[parent].Header)
	}
	item.Named, item.Rejected = true, !m.oldReader && m.IntN(10) == 0
	return item
}

// linkTo makes a header the child of another, as its version has it.
func linkTo(h, parent *block.Header) {
	h.Seq, h.Prev, h.Parent = parent.Seq+1, parent.Hash, parent.Lineage()
	if h.Version == block.V3 {
		h.ParentTail = parent.LongLineage().Tail
	}
}

// save gives a node a block. As in a network, no sibling of an expired number spreads.
func (m *model) save(n *modelNode, i int) {
	if i < 0 || n.Has(m.tree[i].Header) || m.tree[i].Header.Seq < n.Base(st.Alice) {
		return
	}
	if !m.anyOrder {
		m.save(n, m.parents[i])
	}
	if err := n.SaveAll(m.tree[i:i+1], m.now)[0]; n.Accepts(m.tree[i].Header) {
		st.Must(m, err)
	}
}

func (m *model) fill(n *modelNode) {
	for _, i := range m.Perm(len(m.tree)) {
		m.save(n, i)
	}
}

// stored returns the reader's place from the text of its cursor or its position.
func (m *model) stored() stream.Cursor {
	if m.at.Seq > 0 && m.IntN(2) == 0 {
		return parsed(m.T, m.at, m.lineage)
	}
	c, err := stream.Parse(m.cursor)
	st.Must(m, err)
	return c
}

func (m *model) resume(n *modelNode) {
	m.on, m.follower = n, stream.Follow(n.Store, m.stored())
}

func (m *model) restart(n *modelNode, disk *memfs.FS) {
	n.disk = disk
	if n.open(m); n == m.on {
		m.resume(n)
	}
}

// read judges the events up to the next that the reader stores, and reports whether there was one.
func (m *model) read() bool {
	for range 100 * len(m.tree) {
		e, ok, err := m.follower.NextBody()
		switch st.Must(m, err); {
		case !ok:
			if !m.fetchLost() {
				return false
			}
		case e.Kind == stream.Conflict && m.branches > 1:
			m.conflicts[e.Seq] = true
			for _, hash := range e.Hashes {
				m.named[store.Position{Producer: st.Alice, Seq: e.Seq, Hash: hash}] = true
			}
		case !e.Kind.HasBlock():
			m.Fatalf("the stream says %+v", e)
		case e.Kind == stream.Block || !m.oldReader:
			m.take(&e)
			return true
		}
	}
	m.Fatal("the stream repeats itself without end")
	return false
}

// fetchLost stands in for the peers, and reports whether the stream was waiting for a version that its node has lost.
func (m *model) fetchLost() (some bool) {
	if !m.faults || m.prunes {
		return false
	}
	wanted := m.on.Leases.WantedVersions()
	for i, item := range m.tree {
		if slices.Contains(wanted, st.After(item)) {
			m.save(m.on, i)
			some = true
		}
	}
	return some
}

func (m *model) take(e *stream.Event) {
	id, next := e.Position(), e.Seq == m.last.Seq+1
	switch {
	case e.Seq > m.last.Seq+1 || e.Kind != stream.Rejected && next != (e.Kind == stream.Block) || next && e.Possible:
		m.Fatalf("after block %d comes %+v", m.last.Seq, e)
	case (e.Kind == stream.Rejected) != m.on.Rejected(e.Header):
		m.Fatalf("the verdict on block %d is wrong", e.Seq)
	case m.got[id] && (!e.Possible || m.exact || !m.mayRepeat()):
		m.Fatalf("block %d comes twice, and possible is %v", e.Seq, e.Possible)
	case next && e.Header.Prev != m.last.Hash && !m.conflicts[m.last.Seq]:
		m.Fatalf("block %d does not extend the last, and no conflict was told", e.Seq)
	case !next && !m.named[id]:
		m.Fatalf("no conflict names the sibling of %d", e.Seq)
	case next:
		m.last = id
	}
	m.got[id], m.at, m.lineage, m.cursor = true, id, e.Lineage(), stream.Cursor{e.Mark}.Short()
	delete(m.ends, e.Header.Parent)
	m.ends[e.Header.Lineage()] = true
}

// mayRepeat reports whether the position may have overflowed, or the node lacks a block that the reader has had.
func (m *model) mayRepeat() bool {
	lacked := func(item store.Item) bool { return m.got[st.After(item)] && !m.on.Has(item.Header) }
	return len(m.ends) > 1+position.MaxEnds || slices.ContainsFunc(m.tree, lacked)
}

// prune lets all of a node's blocks expire. Only those that the reader has had may go.
func (m *model) prune(n *modelNode) {
	before := n.Between(st.Alice, 1, store.MaxSeq)
	m.now += 3 * st.Retention
	st.Must(m, n.Prune(m.now))
	for _, h := range before {
		if !n.Has(h) && !m.heard(h) {
			m.Fatalf("a version of block %d is released unread", h.Seq)
		}
	}
}

func (m *model) step() {
	n := m.nodes[m.IntN(len(m.nodes))]
	if m.v3 > 0 && m.v3 < 1 && m.IntN(len(m.tree)) == 0 {
		n.salts = !n.salts
		n.SaltPositions(n.salts)
	}
	switch draw := m.IntN(100); {
	case draw < 40:
		m.save(n, m.IntN(len(m.tree)))
	case draw < 80:
		m.read()
	case draw < 92:
		m.follower.Next() // the reader crashes before it has stored this
		m.resume(n)
	case draw < 96:
		st.Must(m, n.Consumers.Ack("app", m.stored()))
	case m.prunes:
		m.prune(m.nodes[0])
	case !m.faults:
	case draw == 96:
		loseBlocks(m, n.Store, n.disk)
	case draw == 97:
		old := n.backup
		n.backup = n.disk.Clone()
		m.restart(n, old)
	default:
		n.disk.CutPowerAfter(m.IntN(7))
		n.SaveAll(m.tree[m.IntN(len(m.tree)):][:1], m.now)
		m.restart(n, n.disk.AfterPowerLoss(m.Rand))
	}
}

// finish reads all that a node has to give, on one stream or on a new one for each event. The node gets no further.
func (m *model) finish() {
	var clock time.Duration
	waits := stream.NewWaits(func() time.Duration { clock += patience; return clock }, func() bool { return true })
	reopens := m.IntN(2) == 0
	for events := 0; ; events++ {
		if reopens || events == 0 && m.on.Count(st.Alice) < m.last.Seq {
			m.resume(m.on)
		}
		if !m.exact {
			m.follower.ShareWaits(waits)
		}
		if !m.read() {
			break
		} else if events > 10*len(m.tree) {
			m.Fatalf("the stream does not come to rest, and reopens is %v", reopens)
		}
	}
	for _, h := range m.on.Between(st.Alice, 1, m.last.Seq+1) {
		if !m.heard(h) {
			m.Fatalf("a held version of block %d never came", h.Seq)
		}
	}
}

func (m *model) heard(h *block.Header) bool {
	id := st.After(store.Item{Header: h})
	return m.got[id] || m.oldReader && m.named[id]
}

func (m *model) run() {
	m.resume(m.nodes[0])
	for range m.IntN(8 * len(m.tree)) {
		m.step()
	}
	m.finish()
	m.fill(m.on)
	if m.prunes { // which changes what a stored position proves
		m.restart(m.on, m.on.disk.Clone())
	}
	m.finish()
	if m.oldReader {
		return
	}
	st.Must(m, m.on.Consumers.Ack("app", m.stored()))
	m.restart(m.on, m.on.disk.Clone())
	m.prune(m.on)
	if kept := m.on.Count(st.Alice); kept > 0 {
		m.Fatalf("the consumer has had everything, and keeps %d numbers", kept)
	}
}

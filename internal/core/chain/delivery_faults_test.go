package chain_test

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// faultStep begins or ends one fault of a deliveryRun. Over half of them hit a node that has the key.
func (r *deliveryRun) faultStep() {
	n := []*node{r.active, r.standby, r.anyNode(), r.anyNode()}[r.rand.IntN(4)]
	at := &r.sites[n.index]
	at.upset = r.clock.Now()
	switch r.rand.IntN(22) {
	case 0:
		r.note("node %d restarts", n.index)
		r.boot(n)
	case 1:
		r.note("node %d loses power", n.index)
		n.disk = n.disk.AfterPowerLoss(r.rand)
		r.boot(n)
	case 2:
		r.note("node %d is killed", n.index)
		n.kill()
	case 3:
		r.note("node %d pauses", n.index)
		n.pause(true)
	case 4, 5:
		r.swapDisk(n, memfs.New(), "an empty disk")
	case 6:
		r.swapDisk(n, at.backup.Clone(), "an old disk")
	case 7:
		r.backUp()
	case 8:
		r.note("node %d has little room", n.index)
		at.full = true
		n.disk.SetCapacity(n.disk.Used() + 1 + r.rand.Int64N(2000))
	case 9:
		r.damage(n)
	case 10:
		r.beginAtCheckpoint(n)
	case 11:
		r.listLate(n)
	case 12:
		r.partition(n, r.rand.IntN(5))
	case 13, 14, 15:
		r.splitBrain()
	case 16:
		r.forgetApart()
	case 17:
		r.loseBody()
	default:
		r.healAll()
	}
}

func (r *deliveryRun) healAll() {
	r.note("all faults end")
	for _, n := range r.nodes {
		at := &r.sites[n.index]
		if at.side != 0 || at.full || n.Paused {
			at.side, at.full, at.upset = 0, false, r.clock.Now()
		}
		n.disk.SetCapacity(-1)
		if n.env == nil {
			r.boot(n)
		}
		n.pause(false)
	}
	r.redial()
}

func (r *deliveryRun) backUp() {
	r.note("all disks are backed up")
	for _, n := range r.nodes {
		r.sites[n.index].backup = n.disk.Clone()
	}
}

// partition cuts off a node with some others that do not have the key, first its sentry. It replaces the last partition.
func (r *deliveryRun) partition(n *node, others int) {
	side := []int{n.index}
	if n.sentry != nil && others > 0 {
		side = append(side, sentryNode)
	}
	for _, i := range r.rand.Perm(deliveryNodes) {
		if len(side) <= others && i > standbyNode && !slices.Contains(side, i) {
			side = append(side, i)
		}
	}
	r.note("nodes %v are cut off", side)
	for i := range r.sites {
		r.sites[i].side, r.sites[i].upset = 0, r.clock.Now()
	}
	for _, i := range side {
		r.sites[i].side = 1
	}
	r.redial()
}

// splitBrain has the key publish on both sides of a partition. Often both have nodes enough to confirm.
func (r *deliveryRun) splitBrain() {
	r.partition(r.active, r.rand.IntN(5))
	for _, n := range []*node{r.active, r.standby} {
		r.publishSome(n)
	}
}

// forgetApart has the active node publish among a few, and come back among the rest without those blocks.
func (r *deliveryRun) forgetApart() {
	n := r.active
	r.partition(n, r.rand.IntN(4))
	r.publishSome(n)
	r.sites[n.index].side = 0
	if r.oneIn(2) {
		r.swapDisk(n, memfs.New(), "an empty disk, on the other side")
	} else {
		r.swapDisk(n, r.sites[n.index].backup.Clone(), "an old disk, on the other side")
	}
	r.redial()
	r.pass(r.upTo(15 * time.Second))
	r.publishSome(n)
}

// loseBody has the active node publish alone, and then damages its disk, so that a header may outlive every copy of its body.
func (r *deliveryRun) loseBody() {
	r.partition(r.active, 0)
	r.publishSome(r.active)
	for range 4 {
		r.damage(r.active)
	}
}

// expendable reports whether each retained confirmed block has a whole copy on another node's disk.
// It also notes what the node holds, since its receipts may still be on their way.
func (r *deliveryRun) expendable(n *node) bool {
	r.noteCopies(n)
	onlyHere := func(h *block.Header) bool {
		return !slices.ContainsFunc(r.nodes, func(other *node) bool { return other != n && other.Store.HasBody(h) })
	}
	return !slices.ContainsFunc(r.confirmed[r.expiredBlocks:], onlyHere)
}

// swapDisk restarts a node on another disk, unless that would lose a confirmed block everywhere.
func (r *deliveryRun) swapDisk(n *node, disk *memfs.FS, what string) {
	if !r.expendable(n) {
		return
	}
	r.note("node %d starts on %s", n.index, what)
	n.disk, r.sites[n.index].full = disk, false
	r.boot(n)
	r.findDamage(n)
	for _, s := range r.subscribers {
		if s.home == n {
			s.mayMiss, s.owedFrom = r.expired, r.expiredBlocks // what had expired was kept on that disk alone
		}
	}
}

// damage flips a bit on a disk. A node whose consumers are damaged rightly refuses to start, so their homes are left out.
func (r *deliveryRun) damage(n *node) {
	if n.env != nil && n.index != firstHome && n.index != secondHome && r.expendable(n) {
		file := n.disk.Rot(r.rand)
		r.note("node %d has %s damaged", n.index, file)
		if file == "format" {
			_ = n.disk.Remove(file) // as the error advises once both of its copies are hit
		}
		r.findDamage(n)
	}
}

func (r *deliveryRun) findDamage(n *node) {
	for _, h := range r.held(n) {
		_, _ = n.Store.Read(h) // the store acts on the error
	}
}

// beginAtCheckpoint gives a node an empty disk, and the checkpoint of another that is ready. A consumer's home gets its
// reader's position instead, since it could not keep the blocks below a later one.
func (r *deliveryRun) beginAtCheckpoint(n *node) {
	if from := r.anyNode(); from.env != nil && from.Ready() {
		n.checkpoint = stream.End(from.Store).Positions()
	}
	for _, s := range r.subscribers {
		if s.home == n {
			n.checkpoint = s.place().Positions()
		}
	}
	r.swapDisk(n, memfs.New(), "an empty disk, at a checkpoint")
	n.checkpoint = nil
}

// listLate leaves the key off a node's list for some seconds, either while it runs or as it starts on an empty disk.
func (r *deliveryRun) listLate(n *node) {
	listed := r.network
	r.note("node %d does not list the key", n.index)
	r.noteCopies(n) // it may now lose blocks for which it has given receipts
	if r.oneIn(2) {
		r.setNetwork([]*node{n}, removing)
	} else {
		r.setNetwork(nil, func(to *network.Network) { to.Producers = []ident.Key{r.seed.key} })
		r.swapDisk(n, memfs.New(), "an empty disk")
	}
	r.network = listed
	r.pass(r.upTo(8 * time.Second))
	r.note("node %d lists the key", n.index)
	n.turn(func() { n.SetNetwork(listed) })
	r.sites[n.index].upset = r.clock.Now()
}

// inReach reports whether two nodes have been running and connected for inReachFor.
func (r *deliveryRun) inReach(a, b *node) bool {
	for _, n := range []*node{a, b, a.sentry, b.sentry} {
		if n == nil {
			continue
		}
		at := r.sites[n.index]
		if n.env == nil || n.Paused || at.full || at.side != r.sites[a.index].side || r.clock.Now()-at.upset < inReachFor {
			return false
		}
	}
	return true
}

package chain_test

import (
	"slices"
	"strings"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// publications is the record of the application that publishes in a deliveryRun.
type publications struct {
	active, standby *node
	bodies          map[ident.Hash]bool // all that it has sent
	accepted        []*publishCall
	confirmed       []*block.Header
	// copies has the nodes that have been seen to hold each block.
	copies map[store.Position][deliveryNodes]bool
}

// publishCall is one request and its latest answer.
type publishCall struct {
	request chain.Request
	node    *node
	life    *env.Env        // of the node, with which the call ends
	held    []*block.Header // by the node when it was called
	chain.Progress
}

func newPublications(active, standby *node) publications {
	return publications{active: active, standby: standby, bodies: map[ident.Hash]bool{}, copies: map[store.Position][deliveryNodes]bool{}}
}

func (r *deliveryRun) publishStep() {
	switch r.rand.IntN(10) {
	case 0, 1, 2:
		r.publishSome(r.active)
	case 3:
		r.send(r.active, chain.Request{Label: "bad", Body: r.body(100)})
	case 4, 5:
		if len(r.accepted) > 0 { // a late retry, perhaps through the other node
			earlier := r.accepted[r.rand.IntN(len(r.accepted))]
			request := earlier.request
			request.Seq = earlier.Header.Seq
			r.send(r.active, request)
		}
	case 6, 7:
		r.mend(r.active, []string{"", "", "bad"}[r.rand.IntN(3)])
	case 8:
		// An impatient operator replaces the last block that it has not heard confirmed, though it may be.
		if last := len(r.accepted) - 1; last >= 0 && !r.accepted[last].Confirmed && !r.accepted[last].request.Replace {
			r.send(r.active, chain.Request{Seq: r.accepted[last].Header.Seq, Body: r.body(100), Replace: true})
		}
	case 9:
		r.active, r.standby = r.standby, r.active
	}
}

// publishSome publishes a few blocks, and now and then a long run. Many have the same bytes, as empty blocks do.
func (r *deliveryRun) publishSome(n *node) {
	for range 1 + r.rand.IntN([]int{2, 3, 3, 12}[r.rand.IntN(4)]) {
		request := chain.Request{Body: r.body(100)}
		if r.oneIn(3) {
			request.Body = []byte{0}
		} else if r.oneIn(12) {
			request.Label = "bad"
		}
		r.send(n, request)
		r.pass(r.upTo(600 * time.Millisecond))
	}
}

// mend replaces the block that a node's status names, if any.
func (r *deliveryRun) mend(n *node, label string) {
	if n.env == nil || n.Paused {
		return
	}
	switch s := n.Status(); {
	case len(s.Lost) > 0:
		r.wantLost(n, s.Lost[0].Seq)
		r.send(n, chain.Request{Seq: s.Lost[0].Seq, Label: label, Body: r.body(100), Replace: true})
	case len(s.Objected) > 0:
		r.send(n, chain.Request{Seq: s.Objected[0].Seq, Label: label, Body: r.body(100), Replace: true})
	}
}

// send publishes through a node, and checks each answer. A node that is down or paused gives none.
func (r *deliveryRun) send(n *node, request chain.Request) *publishCall {
	request.Producer = r.key
	call := &publishCall{request: request, node: n, life: n.env, held: r.held(n)}
	r.bodies[crypto.Sum(request.Body)] = true
	n.turn(func() { n.Publish(request, func(p chain.Progress) { r.answered(call, p) }) })
	return call
}

func (r *deliveryRun) answered(call *publishCall, p chain.Progress) {
	first, request, h := call.Header == nil, call.request, p.Header
	if call.Progress = p; p.Err != nil {
		r.note("  node %d refuses seq %d, replace %v: %v", call.node.index, request.Seq, request.Replace, p.Err)
		return
	}
	r.note("  node %d answers seq %d with %s, confirmed %v", call.node.index, request.Seq, describe(h), p.Confirmed)
	if h.Hash != crypto.Sum(request.Body) || request.Seq != 0 && h.Seq != request.Seq {
		r.fail("wrong answer: %s is not the block that was sent", describe(h))
	}
	if first {
		r.accepted = append(r.accepted, call)
		r.wantUnusedNumber(call)
	}
	if p.Confirmed && h.Seq > r.expired {
		r.wantCopies(call.node, h)
	}
	if p.Confirmed {
		r.wantSiblings(call)
		r.noteConfirmed(call)
	}
}

// noteConfirmed makes a block owed to every reader, unless it has left retention with its number.
func (r *deliveryRun) noteConfirmed(call *publishCall) {
	h := call.Header
	if slices.ContainsFunc(r.confirmed, func(old *block.Header) bool { return idOf(old) == idOf(h) }) {
		return
	}
	if h.Seq <= r.expired {
		if slices.ContainsFunc(r.accepted[:r.expiredCalls], func(old *publishCall) bool { return idOf(old.Header) == idOf(h) }) {
			return
		}
		r.seen["sibling of an expired number"]++
	}
	if slices.ContainsFunc(r.confirmed, func(old *block.Header) bool { return old.Seq == h.Seq }) {
		r.seen["number confirmed twice"]++
	}
	if h.Replaces {
		r.seen["replacement"]++
	}
	r.seen["confirmed"]++
	r.confirmed = append(r.confirmed, h)
}

// wantUnusedNumber checks that only a replacement adds a version at or below a number that its node held.
// A retry may put back a block that was lost.
func (r *deliveryRun) wantUnusedNumber(call *publishCall) {
	h := call.Header
	if call.request.Replace || len(call.held) == 0 {
		return
	}
	versions := slices.DeleteFunc(slices.Clone(call.held), func(old *block.Header) bool { return old.Seq != h.Seq })
	addsVersion := len(versions) > 0 && !slices.ContainsFunc(versions, func(old *block.Header) bool { return old.Hash == h.Hash })
	goesBack := call.request.Seq == 0 && h.Seq <= call.held[len(call.held)-1].Seq
	signedBefore := slices.ContainsFunc(r.accepted, func(old *publishCall) bool { return old != call && old.Header.SameBlock(h) })
	if goesBack || addsVersion && !signedBefore && r.holders(h, call.node) == 0 {
		r.fail("number reused: node %d signed %s", call.node.index, describe(h))
	}
}

func (r *deliveryRun) noteCopies(n *node) {
	for _, h := range slices.DeleteFunc(r.held(n), n.Store.Passed) {
		holders := r.copies[idOf(h)]
		holders[n.index] = true
		r.copies[idOf(h)] = holders
	}
}

// holders counts the nodes but one that hold a block, or did until a fault.
func (r *deliveryRun) holders(h *block.Header, but *node) (count int) {
	for _, n := range r.nodes {
		if n != but && r.hasHeld(n, h) {
			count++
		}
	}
	return count
}

// wantCopies checks the replicas of a confirmed block and of its retained predecessors, also below those that its node lacks.
// Only a replica that rejects a replaced one may do without it.
func (r *deliveryRun) wantCopies(of *node, confirmed *block.Header) {
	held, parents := map[block.Ref]*block.Header{}, map[block.Ref]block.Ref{}
	for _, h := range r.held(of) {
		held[h.Lineage()] = h
	}
	for _, call := range r.accepted {
		parents[call.Header.Lineage()] = call.Header.Parent
	}
	heldFrom := func(lineage block.Ref) *block.Header {
		for lineage != 0 && held[lineage] == nil {
			lineage = parents[lineage]
		}
		return held[lineage]
	}
	for h := confirmed; h != nil && h.Seq > r.expired; h = heldFrom(h.Parent) {
		copies, excused := r.holders(h, of), 0
		if last := of.Store.Replacement(r.key, h.Seq); h != confirmed && h.Label == "bad" && last != nil && !last.SameBlock(h) {
			for _, n := range r.nodes {
				// A sentry that rejects it keeps it from the others.
				if n != of && !r.hasHeld(n, h) && (r.sites[n.index].judges || of.sentry != nil && r.sites[of.sentry.index].judges) {
					excused++
				}
			}
		}
		if copies+excused < r.network.Confirmations {
			r.fail("too few copies: %s is confirmed with %d of %s", describe(confirmed), copies, describe(h))
		}
	}
}

func (r *deliveryRun) hasHeld(n *node, h *block.Header) bool {
	return r.copies[idOf(h)][n.index] || n.hasBytes(h)
}

// wantSiblings checks that a confirmation names the other versions that its node has held since before the call, and only real ones.
func (r *deliveryRun) wantSiblings(call *publishCall) {
	h := call.Header
	for _, other := range call.held {
		if other.Seq == h.Seq && other.Hash != h.Hash && call.node.holds(other) && !slices.Contains(call.Siblings, other.Hash) {
			r.fail("sibling unnamed: %s is confirmed beside %s", describe(h), describe(other))
		}
	}
	if slices.ContainsFunc(call.Siblings, func(hash ident.Hash) bool { return hash == h.Hash || !r.bodies[hash] }) {
		r.fail("false sibling: %s is confirmed with %v", describe(h), call.Siblings)
	}
}

// wantLost checks that no holder of a number has been in reach of a node that calls it lost. If the node has one
// version, and lacks another that one of its blocks names, it means that other.
func (r *deliveryRun) wantLost(n *node, seq uint64) {
	meant := r.confirmed[r.expiredBlocks:]
	var parents []*block.Header
	for _, call := range r.accepted[r.expiredCalls:] {
		h := call.Header
		if h.Seq == seq && !n.holds(h) && slices.ContainsFunc(n.Store.Headers(r.key, seq+1), func(next *block.Header) bool { return next.Follows(h) }) {
			parents = append(parents, h)
		}
	}
	if len(parents) > 0 && len(n.Store.Headers(r.key, seq)) > 0 {
		meant = parents
	}
	for _, other := range r.nodes {
		for _, h := range meant {
			heldFor := r.clock.Now() - r.sites[other.index].saved[idOf(h)]
			if h.Seq == seq && other.Store.HasBody(h) && heldFor >= stream.Patience && r.inReach(n, other) {
				r.fail("false loss: node %d calls %s lost, which node %d holds", n.index, describe(h), other.index)
			}
		}
	}
}

// wantProgress checks that the key gets a new block confirmed through a node, if its operator does what the status advises.
func (r *deliveryRun) wantProgress(n *node) {
	next := r.send(n, chain.Request{Body: r.body(100)})
	for waited := range 120 {
		if r.pass(time.Second); next.Confirmed {
			return
		}
		r.mend(n, "")
		// A skipped block cannot be replaced. By now mend has checked for a minute that no node in reach holds it.
		if lost := n.Lost(r.key); lost != nil && lost.Skipped && waited >= 60 {
			r.note("node %d is told to go on without block %d", n.index, lost.Seq)
			n.turn(n.ForceReady)
		}
		if next.Err != nil && strings.Contains(next.Err.Error(), "restart without the checkpoint") && r.checkpointIsLost(n) {
			r.note("node %d restarts without its checkpoint", n.index)
			r.boot(n)
		}
		if next.Err != nil {
			next = r.send(n, chain.Request{Body: r.body(100)})
		}
	}
	r.fail("key stuck: node %d says %+v", n.index, n.Status())
}

// checkpointIsLost reports whether a node was started at a block above every header that any node still has.
func (r *deliveryRun) checkpointIsLost(n *node) bool {
	open := n.Status().Proposals
	return len(open) > 0 && !slices.ContainsFunc(r.nodes, func(other *node) bool {
		latest := other.Store.Latest(r.key)
		return latest != nil && latest.Seq >= open[0].Seq
	})
}

// wantNoneLeftPending checks that no caller still waits for a block which every application accepts, and which its node holds.
func (r *deliveryRun) wantNoneLeftPending() {
	for _, call := range r.accepted[r.expiredCalls:] {
		waits := call.life == call.node.env && call.Err == nil && !call.Confirmed
		if waits && call.Header.Label == "" && call.node.holds(call.Header) {
			r.fail("left pending: %s on node %d, which says %+v", describe(call.Header), call.node.index, call.node.Status())
		}
	}
}

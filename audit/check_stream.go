package main

import (
	"fmt"
	"slices"
)

// branchEnds is the documented number of other branches that a position keeps.
const branchEnds = 8

// carriesBlock reports whether an event of this kind hands a block over.
func carriesBlock(kind string) bool {
	return kind == "block" || kind == "sibling" || kind == "rejected"
}

// reading is one application's log, as far as it has been checked. It has the rules of promise 3 that need nothing but that log.
type reading struct {
	*checker
	app      *appLog
	last     map[int]blockID // each producer's last `block`
	got      map[blockID]bool
	told     map[place][]string // the hashes that conflicts have named
	siblings map[int]int
	// moved says that it has changed nodes, or its node has restarted, so that the node may lack its branch.
	moved bool
}

func (c *checker) newReading(app *appLog) *reading {
	return &reading{checker: c, app: app, last: map[int]blockID{}, got: map[blockID]bool{}, told: map[place][]string{}, siblings: map[int]int{}}
}

func (r *reading) where(e event) string {
	return fmt.Sprintf("%s on node %d at %.2f s", r.app.Name, e.Node, e.At.Seconds())
}

// nearFork reports whether an event's number is above a fork, or below it by at most twice that fork's depth.
func (r *reading) nearFork(e event, forked func(place) bool) bool {
	last := r.last[e.Producer].Seq
	for seq := uint64(1); seq <= last && seq <= e.Seq+2*(last-seq+1); seq++ {
		if forked(place{e.Producer, seq}) {
			return true
		}
	}
	return false
}

// take checks an event that carries a block. forked says whether a number was signed twice.
func (r *reading) take(e event, forked func(place) bool) {
	r.Checked["deliveries"]++
	first, last, sibling := r.app.Events[0], r.last[e.Producer].Seq, e.Kind == "sibling"
	if r.moved = r.moved || e.Node != first.Node; r.got[e.blockID] {
		r.Checked["repeats"]++
		r.moved = r.moved || slices.ContainsFunc(r.Starts, func(s start) bool { return s.Node == e.Node && first.At < s.At && s.At < e.At })
	}
	mayRepeat := e.Possible && (r.moved && r.nearFork(e, forked) || r.siblings[e.Producer] > branchEnds)
	switch {
	case e.BodyHash != e.Hash:
		r.fail(3, "corrupt", "%s: %v has other bytes", r.where(e), e.blockID)
	case e.Kind == "rejected":
		r.fail(3, "rejected", "%s: %v comes as rejected, though no node has a judge", r.where(e), e.blockID)
	case sibling && e.Seq > last, !sibling && e.Seq != last+1:
		r.fail(3, "order", "%s: %v comes as a %s after number %d", r.where(e), e.blockID, e.Kind, last)
	case r.got[e.blockID] && !mayRepeat:
		r.fail(3, "repeated", "%s: %v comes again (marked: %v)", r.where(e), e.blockID, e.Possible)
	case sibling && !r.got[e.blockID] && !slices.Contains(r.told[place{e.Producer, e.Seq}], e.Hash):
		r.fail(3, "conflict_untold", "%s: no conflict has named the sibling %v", r.where(e), e.blockID)
	}
	if !sibling {
		r.last[e.Producer] = e.blockID
	} else if !r.got[e.blockID] {
		r.Checked["siblings"]++
		r.siblings[e.Producer]++
	}
	r.got[e.blockID] = true
}

// hear checks that a conflict has the same ID everywhere.
func (r *reading) hear(e event) {
	r.Checked["conflict events"]++
	at := place{e.Producer, e.Seq}
	r.told[at] = append(r.told[at], e.Hashes...)
	if id, ok := r.conflictIDs[at]; e.ID == "" || ok && id != e.ID {
		r.fail(3, "conflict_id", "%s: the ID is %q, and elsewhere %q", r.where(e), e.ID, id)
	}
	r.conflictIDs[at] = e.ID
}

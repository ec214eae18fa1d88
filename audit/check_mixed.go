package main

import (
	"fmt"
	"net/http"
	"slices"
)

// spreadVersions is the documented number of versions of one block that spread unasked.
const spreadVersions = 48

// named returns every block that an answer or an event of a trial has named.
func named(r *record) map[blockID]bool {
	ids := map[blockID]bool{}
	for _, j := range r.Trial.Jobs {
		for _, t := range j.Tries {
			if t.Named.Seq > 0 {
				ids[t.Named] = true
			}
			for _, hash := range t.Siblings {
				ids[blockID{t.Named.Producer, t.Named.Seq, hash}] = true
			}
		}
	}
	for _, app := range r.Apps {
		for _, e := range app.Events {
			if carriesBlock(e.Kind) {
				ids[e.blockID] = true
			}
			for _, hash := range e.Hashes {
				ids[blockID{e.Producer, e.Seq, hash}] = true
			}
		}
	}
	return ids
}

// receipt is a try whose answer named a block.
type receipt struct {
	*job
	*try
}

func (r receipt) began() moment { return r.Tries[0].From }

func (r receipt) String() string {
	return fmt.Sprintf("node %d answered %d %s for %v at %.2f s (%s)", r.Node, r.Status, r.Code, r.Named, r.To.Seconds(), r.Style)
}

// trialChecker judges a trial.
type trialChecker struct {
	*checker
	*trial
	receipts map[place][]receipt
	hashes   map[place][]string
}

func (c *checker) mixed() {
	t := &trialChecker{c, c.Trial, map[place][]receipt{}, map[place][]string{}}
	for id := range named(c.record) {
		at := place{id.Producer, id.Seq}
		t.hashes[at] = append(t.hashes[at], id.Hash)
	}
	for _, j := range t.Jobs {
		t.answers(j)
		t.oneBlock(j)
	}
	for _, receipts := range t.receipts {
		for i, a := range receipts {
			for _, b := range receipts[:i] {
				t.sameNumber(b, a)
			}
		}
	}
	t.readiness()
	t.heads()
	t.survival()
	t.streams()
}

// answers checks each answer of a job by itself.
func (c *trialChecker) answers(j *job) {
	for i, t := range j.Tries {
		r := receipt{j, t}
		c.Checked["publish requests"]++
		switch t.Code {
		case "ambiguous":
			c.Checked["refusals of a possible retry"]++
			// Another node may have the first try, if one has signed for the key or if this node has lost its record of who did.
			retryByID := i > 0 && (j.Style == withID || j.Style == impatient)
			shared := slices.ContainsFunc(c.Jobs, func(other *job) bool { return other.Key == j.Key && other.Node != j.Node })
			unseen := retryByID && (shared || c.lost(j.Node, 0, t.To))
			if t.Earlier == 0 && !unseen || t.Next <= t.Earlier || t.Asked > 0 || i == 0 && !j.Common {
				c.fail(1, "ambiguous", "%v, with the numbers %d and %d, to try %d", r, t.Earlier, t.Next, i+1)
			}
		case "lost_block":
			c.Checked["lost blocks named"]++
			for node := range c.Size {
				if c.calm(t.From-reach, t.To) && c.headBefore(node, j.Key, t.From-reach, t.To) >= t.Lost {
					c.fail(1, "not_lost", "%v, and names %d, which node %d has held in reach for 10 s", r, t.Lost, node)
				}
			}
		case "wrong_seq":
			if t.Asked == 0 {
				c.fail(1, "refused", "%v, to a request without a number", r)
			}
		case "", "pending", "not_ready", "stopping":
		default:
			c.fail(1, "refused", "%v", r)
		}
		if t.Named.Seq == 0 && t.Status != http.StatusOK {
			continue
		}
		if t.Named.Producer != j.Key || t.Named.Hash != j.Hash || t.Asked > 0 && t.Named.Seq != t.Asked {
			c.fail(1, "other_block", "%v, which is not what was sent", r)
		}
		at := place{j.Key, t.Named.Seq}
		c.receipts[at] = append(c.receipts[at], r)
		// Bytes that no other job has cannot have been published before the job began, even with a number.
		if head := c.headBefore(j.Node, j.Key, r.began(), t.To); r.made() && !t.Replace && t.Named.Seq <= head {
			c.fail(1, "old_number", "%v, though it held up to %d before the first request", r, head)
		}
		if t.Status == http.StatusOK {
			c.copies(r)
		}
		if len(t.Siblings) > 0 {
			c.Checked["answers that name siblings"]++
		}
		if slices.Contains(t.Siblings, j.Hash) {
			c.fail(1, "false_sibling", "%v, and names that block as its own sibling", r)
		}
	}
}

// made reports whether the answer claims that the job made the block. With a number, the same bytes may be a repeat.
func (r receipt) made() bool { return r.Asked == 0 || !r.Common }

// copies checks that enough other nodes can have had a block at its confirmation.
func (c *trialChecker) copies(r receipt) {
	c.Checked["confirmations"]++
	copies := 0
	for node := range c.Size {
		lacked := slices.Contains(r.Lackers, node) && !c.lost(node, r.began(), r.Surveyed)
		reached := !r.made() || c.mayHavePassed(node, r.Node, r.began(), r.To)
		if node != r.Node && !lacked && reached {
			copies++
		}
	}
	if copies < c.Confirmations {
		c.fail(1, "few_copies", "%v, with at most %d copies: nodes %v lacked it", r, copies, r.Lackers)
	}
}

// oneBlock checks that all tries of a job made one block at most. After a lost disk a second one may lie on another branch.
func (c *trialChecker) oneBlock(j *job) {
	if len(j.Tries) == 0 {
		return
	}
	var numbers []uint64
	for _, t := range j.Tries {
		if t.Named.Seq > 0 && t.Asked == 0 {
			numbers = append(numbers, t.Named.Seq)
		}
	}
	kept := 0
	for _, h := range c.Held {
		if !j.Common && h.Producer == j.Key && h.Hash == j.Hash {
			numbers = append(numbers, h.Seq)
			kept += min(1, len(h.Nodes))
		}
	}
	if len(j.Tries) > 1 {
		c.Checked["jobs that were retried"]++
	}
	if len(numbers) == 0 || slices.Min(numbers) == slices.Max(numbers) {
		return
	}
	branched := kept < 2 || len(c.hashes[place{j.Key, slices.Min(numbers)}]) > 1
	if branched && c.lost(j.Node, j.Tries[0].From, j.Tries[len(j.Tries)-1].To) {
		c.Checked["excused: a retry on another branch, after a lost disk"]++
		return
	}
	c.fail(1, "retry_duplicated", "the job (%s) that began on node %d at %.2f s made the blocks %v of key %d",
		j.Style, j.Node, j.Tries[0].From.Seconds(), numbers, j.Key)
}

// sameNumber checks two answers that name one number.
func (c *trialChecker) sameNumber(a, b receipt) {
	c.siblingNamed(a, b)
	c.siblingNamed(b, a)
	if a.job == b.job || a.Replace || b.Replace {
		return
	}
	from, to := min(a.began(), b.began()), max(a.To, b.To)
	oneDisk := a.Node == b.Node && !c.lost(a.Node, from, to)
	if a.Hash == b.Hash {
		if oneDisk && a.made() && b.made() {
			c.fail(1, "swallowed", "%v, and to another client %v", a, b)
		}
		return
	}
	if oneDisk && a.made() && b.made() {
		c.fail(1, "signed_twice", "%v, and on the same disk %v", a, b)
	}
	if a.Status != http.StatusOK || b.Status != http.StatusOK {
		return
	}
	c.Checked["numbers confirmed twice"]++
}

// siblingNamed checks that a confirmation names another version for which its node had answered on the same disk.
func (c *trialChecker) siblingNamed(earlier, r receipt) {
	knew := earlier.Node == r.Node && earlier.To < r.From && !c.lost(r.Node, earlier.From, r.To)
	if knew && r.Status == http.StatusOK && earlier.Hash != r.Hash && !slices.Contains(r.Siblings, earlier.Hash) {
		c.fail(1, "sibling_unnamed", "%v, with no word of %v", r, earlier.Named)
	}
}

// survival checks that each confirmed block is on all nodes at the end, unless all its known holders lost their disks
// in the round of its confirmation. So must up to spreadVersions of a number be, if any node has them.
func (c *trialChecker) survival() {
	for _, h := range c.Held {
		at := place{h.Producer, h.Seq}
		confirmed, owed := false, len(h.Nodes) > 0 && len(c.hashes[at]) <= spreadVersions
		for _, r := range c.receipts[at] {
			if r.Status != http.StatusOK || r.Named != h.blockID {
				continue
			}
			confirmed = true
			end := forever
			for _, roundEnd := range slices.Backward(c.RoundEnds) {
				if roundEnd >= r.To {
					end = roundEnd
				}
			}
			owed = owed || len(h.Nodes) > 0 || slices.ContainsFunc(append([]int{r.Node}, r.Holders...), func(node int) bool { return !c.lost(node, r.From, end) })
		}
		switch {
		case owed && len(h.Nodes) < c.Size:
			c.fail(1, "not_everywhere", "at the end only nodes %v hold %v, one of %d versions (confirmed: %v)", h.Nodes, h.blockID, len(c.hashes[at]), confirmed)
		case owed:
			c.Checked["blocks on all nodes at the end"]++
		case confirmed:
			c.Checked["excused: confirmed, and every known holder lost its disk"]++
		}
	}
}

// streams checks promise 3 on each application's log.
func (c *trialChecker) streams() {
	offered, replaced := map[blockID]bool{}, map[int]bool{}
	for _, j := range c.Jobs {
		for _, t := range j.Tries {
			if t.Status == 0 || t.Code == "stopping" || t.Named.Seq > 0 {
				offered[blockID{j.Key, t.Asked, j.Hash}] = true
				replaced[j.Key] = replaced[j.Key] || t.Replace
			}
		}
	}
	for at, hashes := range c.hashes {
		for _, hash := range hashes {
			if id := (blockID{at.producer, at.seq, hash}); !offered[id] && !offered[blockID{at.producer, 0, hash}] {
				c.fail(3, "invented", "%v was never published, or was refused", id)
			}
		}
	}
	for _, app := range c.Apps {
		r := c.newReading(app)
		for _, e := range app.Events {
			where, at := r.where(e), place{e.Producer, e.Seq}
			switch {
			case carriesBlock(e.Kind):
				r.take(e, func(p place) bool { return len(c.hashes[p]) > 1 })
			case e.Kind == "conflict":
				r.hear(e)
				if len(c.hashes[at]) < 2 && (!e.Possible || !replaced[e.Producer] && !c.forkedAbove(at)) {
					c.fail(3, "false_conflict", "%s: there is only one %v", where, e.blockID)
				}
			case e.Kind == "gap":
				c.Checked["gaps"]++
				for node := range c.Size {
					if c.calm(e.At-reach, e.At) && c.headBefore(node, e.Producer, e.At-reach, e.At) >= e.Seq {
						c.fail(3, "gap", "%s: a gap at %v, which node %d has held in reach for 10 s", where, e.blockID, node)
					}
				}
			default:
				if !c.lost(e.Node, e.At-reach, e.At) { // The event may be from before the loss, and the read from after it.
					c.fail(3, e.Kind, "%s: %s for %v", where, e.Kind, e.blockID)
				}
			}
		}
		for _, h := range c.Held {
			if len(h.Nodes) == c.Size && !r.got[h.blockID] {
				c.fail(3, "missed", "%s never got %v, which every node holds", app.Name, h.blockID)
			}
		}
	}
}

// forkedAbove reports whether a later number of the key has several versions.
func (c *trialChecker) forkedAbove(at place) bool {
	for other, hashes := range c.hashes {
		if other.producer == at.producer && other.seq > at.seq && len(hashes) > 1 {
			return true
		}
	}
	return false
}

package main

import (
	"fmt"
	"net/http"
	"slices"
	"time"
)

const (
	// reach is promise 2's time for a block to get to a node that is up and connected.
	reach = 10 * time.Second
	// recovery is how long the audit lets a node take to catch up and work again. The promises name no time.
	recovery = 30 * time.Second
	// doze is the documented pause after which a node checks its blocks again.
	doze = 3 * time.Second
	// longPause is a pause after which a node has to know that it woke, with a second to spare.
	longPause = doze + time.Second
)

// violation is a broken promise. Promise 0 stands for the interfaces and the manual.
type violation struct {
	Promise      int
	Rule, Detail string
}

// verdict is the result of a check. Checked counts the cases of each kind, to show that none was empty.
type verdict struct {
	Violations []violation
	Checked    map[string]int
}

type place struct {
	producer int
	seq      uint64
}

// checker judges one record.
type checker struct {
	*record
	verdict
	offered     map[blockID]attempt // the first attempt that may have been taken
	confirmed   map[blockID]attempt // the first that was confirmed
	versions    map[place][]string  // hashes known to have been taken
	conflictIDs map[place]string
}

func check(rec *record) verdict {
	c := &checker{
		record: rec, verdict: verdict{Checked: map[string]int{}},
		offered: map[blockID]attempt{}, confirmed: map[blockID]attempt{}, versions: map[place][]string{}, conflictIDs: map[place]string{},
	}
	if rec.Trial != nil {
		c.mixed()
	} else {
		c.publishes()
		for _, app := range rec.Apps {
			c.stream(app)
			c.arrivals(app)
		}
		c.reads()
	}
	c.votes()
	c.windows()
	c.voteIDs()
	c.uploads()
	for _, p := range rec.Probes {
		c.Checked["probes"]++
		if p.Got != p.Want {
			c.fail(p.Promise, "probe", "%s, at %.1f s: got %q, want %q", p.What, p.At.Seconds(), p.Got, p.Want)
		}
	}
	return c.verdict
}

func (c *checker) fail(promise int, rule, format string, args ...any) {
	c.Violations = append(c.Violations, violation{promise, rule, fmt.Sprintf(format, args...)})
}

func (b blockID) String() string {
	return fmt.Sprintf("block %d of node %d (%.8s)", b.Seq, b.Producer, b.Hash)
}

// troubled returns the end of the last outage that touches the node in a span, and whether there is one.
// A cut counts if it parts the node from the other node, or with other < 0 if the node is on its small side.
func (c *checker) troubled(node, other int, from, to moment) (end moment, found bool) {
	for _, o := range c.Outages {
		hit := slices.Contains(o.Nodes, node)
		if o.Cut {
			hit = hit != slices.Contains(o.Nodes, other)
		}
		if hit && o.From <= to && o.To >= from {
			end, found = max(end, o.To), true
		}
	}
	return end, found
}

func (c *checker) publishes() {
	for _, a := range c.Attempts {
		c.Checked["publish requests"]++
		taken := a.Status == http.StatusOK || a.Status == http.StatusGatewayTimeout
		if _, seen := c.offered[a.blockID]; !seen && (taken || a.Status == 0 || a.Code == "stopping") {
			c.offered[a.blockID] = a
		}
		if at := (place{a.Producer, a.Seq}); taken && !a.Stranded && !slices.Contains(c.versions[at], a.Hash) {
			if c.versions[at] = append(c.versions[at], a.Hash); len(c.versions[at]) > 1 && a.Prev == "" {
				c.fail(1, "number_reused", "%v was taken though other bytes had that number", a.blockID)
			}
		}
		_, hit := c.troubled(a.Producer, -1, a.From-recovery, a.To)
		_, seen := c.confirmed[a.blockID]
		switch {
		case a.Status == http.StatusOK && !seen:
			c.Checked["confirmed blocks"]++
			c.confirmed[a.blockID] = a
		case a.Proper && a.Status != http.StatusOK && (a.Code == "wrong_seq" || !hit):
			c.fail(1, "refused", "%v at %.1f s was answered %d %s", a.blockID, a.From.Seconds(), a.Status, a.Code)
		}
	}
}

// forkedAbove tells whether the producer signed a later number twice, counting the stranded blocks that an application saw.
// A node that cannot tell where that fork began may name the earlier blocks as possible conflicts.
func (c *checker) forkedAbove(at place, stranded map[place]bool) bool {
	for other, hashes := range c.versions {
		if other.producer == at.producer && other.seq > at.seq && (len(hashes) > 1 || stranded[other]) {
			return true
		}
	}
	return false
}

// stream checks promise 3 on one application's log.
func (c *checker) stream(app *appLog) {
	r := c.newReading(app)
	stranded := map[place]bool{} // whoever saw such a block on its producer does have a conflict
	for _, e := range app.Events {
		at, before := place{e.Producer, e.Seq}, r.last[e.Producer]
		switch {
		case carriesBlock(e.Kind):
			a, ok := c.offered[e.blockID]
			if !ok {
				a, ok = c.offered[blockID{e.Producer, 0, e.Hash}]
			}
			changesBranch := e.Kind == "block" && a.Prev != "" && a.Prev != before.Hash
			switch {
			case !ok || a.Stranded && e.Node != e.Producer:
				c.fail(3, "invented", "%s: %v was never published, or was refused", r.where(e), e.blockID)
			case e.Size != a.Size:
				c.fail(3, "corrupt", "%s: %v has another size", r.where(e), e.blockID)
			case changesBranch && r.told[place{e.Producer, before.Seq}] == nil:
				c.fail(3, "silent_fork", "%s: %v does not follow the cursor, and no conflict came first", r.where(e), e.blockID)
			}
			r.take(e, func(p place) bool { return len(c.versions[p]) > 1 || stranded[p] })
			stranded[at] = stranded[at] || a.Stranded
		case e.Kind == "conflict":
			r.hear(e)
			suspect := c.forkedAbove(at, stranded)
			if e.ByPosition && e.Seq < before.Seq { // one position cannot show that the blocks after a fork are the same
				suspect = c.forkedAbove(place{e.Producer, 0}, stranded)
			}
			if len(c.versions[at]) < 2 && !stranded[at] && (!e.Possible || !suspect) {
				c.fail(3, "false_conflict", "%s: there is only one %v", r.where(e), e.blockID)
			}
		default:
			c.fail(3, e.Kind, "%s: %s for %v", r.where(e), e.Kind, e.blockID)
		}
	}
	for id := range c.confirmed {
		if !r.got[id] && !app.Partial {
			c.fail(2, "missed", "%s never got %v", app.Name, id)
		}
	}
}

// arrivals checks promise 2's times on the log of an application that never leaves its node.
func (c *checker) arrivals(app *appLog) {
	if app.Home < 0 {
		return
	}
	got := map[blockID]moment{}
	for _, e := range slices.Backward(app.Events) {
		if carriesBlock(e.Kind) {
			got[e.blockID] = e.At
		}
		for _, hash := range e.Hashes {
			if e.Released {
				got[blockID{e.Producer, e.Seq, hash}] = e.At
			}
		}
	}
	for id, confirmation := range c.confirmed {
		at, ok := got[id]
		if !ok {
			continue // stream reports it
		}
		// A block counts from its first request, or from its confirmation if its producer was in trouble.
		published := c.offered[id].From
		if _, hit := c.troubled(id.Producer, -1, published, confirmation.To); hit {
			published = confirmation.To
		}
		rule, deadline := "late", published+reach
		for {
			end, hit := c.troubled(app.Home, id.Producer, published, deadline)
			if !hit || end+recovery <= deadline {
				break
			}
			rule, deadline = "slow_catch_up", end+recovery
		}
		c.Checked["arrivals timed for "+rule]++
		if at > deadline {
			c.fail(2, rule, "node %d delivered %v, published at %.1f s, at %.1f s and not by %.1f s",
				app.Home, id, published.Seconds(), at.Seconds(), deadline.Seconds())
		}
	}
}

// reads checks that no node denies a confirmed block that it should know of: one from before it started or woke,
// or one that is 10 s old. A partition excuses that, until 10 s after its end.
func (c *checker) reads() {
	for _, r := range c.Reads {
		confirmed := c.confirmed[r.blockID].To
		due := confirmed+reach < r.From || slices.ContainsFunc(slices.Concat(c.Starts, c.Wakes), func(s start) bool {
			return s.Node == r.Node && confirmed < s.At && s.At < r.From
		})
		due = due && !c.parted(r.Node, r.Producer, r.From-reach, r.To)
		if c.Checked["reads"]++; due {
			c.Checked["reads that must not be denied"]++
		}
		switch where := fmt.Sprintf("node %d at %.1f s", r.Node, r.From.Seconds()); {
		case r.Status == http.StatusOK && r.BodyHash != r.Hash:
			c.fail(1, "read_corrupt", "%s served other bytes as %v", where, r.blockID)
		case r.Status == http.StatusNotFound && !due:
		case !slices.Contains([]int{0, http.StatusOK, http.StatusServiceUnavailable}, r.Status):
			c.fail(2, "read_denied", "%s answered %d for %v, confirmed at %.1f s", where, r.Status, r.blockID, confirmed.Seconds())
		}
	}
}

// parted tells whether a cut lay between two nodes at some time in a span.
func (c *checker) parted(a, b int, from, to moment) bool {
	return slices.ContainsFunc(c.Outages, func(o *outage) bool {
		return o.Cut && o.From <= to && o.To >= from && slices.Contains(o.Nodes, a) != slices.Contains(o.Nodes, b)
	})
}

package main

import (
	"slices"
	"strings"
)

// arrivals checks that a block is said to have come after it was first sent, and before its event.
func (v *verdict) arrivals(r *record) {
	sent := map[block]moment{}
	for _, j := range r.Jobs {
		name := block{Key: j.Key, Hash: j.Hash}
		for _, t := range j.Tries {
			if first, known := sent[name]; !known || t.From < first {
				sent[name] = t.From
			}
		}
	}
	for _, a := range r.Reads {
		for _, e := range a.Events {
			if e.Received == 0 {
				continue
			}
			v.counts["arrival times"]++
			if e.Received > e.At+clockSlack || e.Received < sent[block{Key: e.Key, Hash: e.Hash}]-clockSlack {
				v.breach("false_arrival", "%s got %+v", a.Name, e)
			}
		}
	}
}

// streams checks every event of every reader.
func (v *verdict) streams(r *record) {
	sizes, ids := r.sizes(), map[block]string{}
	v.arrivals(r)
	for _, a := range r.Reads {
		v.order(r, a)
		for _, e := range a.Events {
			switch e.Name {
			case "block", "sibling", "rejected":
				v.counts[e.Name+" events"]++
				size, sent := sizes[block{Key: e.Key, Hash: e.Hash}]
				if !sent || size != e.Size || e.Label != e.Hash[:8] || a.Kind != witness && e.Got != e.Hash {
					v.breach("wrong_bytes", "%s got %+v", a.Name, e)
				}
			case "conflict":
				if id, known := ids[e.block]; known && id != e.ID {
					v.breach("conflict_id", "%s got the ID %s for %v, and another reader %s", a.Name, e.ID, e.block, id)
				}
				ids[e.block] = e.ID
			case "gap":
				v.counts["gaps"]++
				if e.At > r.Calm+recovery {
					v.breach("false_gap", "%s got a gap from %v to %d on node %d at %v", a.Name, e.block, e.Last, e.Node, e.At)
				}
			case "refused":
				passing := slices.ContainsFunc([]string{"0 ", "429 ", "503 "}, func(s string) bool { return strings.HasPrefix(e.Got, s) })
				if !passing && !r.suffered(e.Node, diskLost, e.At-reach, e.At+reach) {
					v.breach("read_refused", "%s got %s from node %d at %v, for its place or %v", a.Name, e.Got, e.Node, e.At, e.block)
				}
			case "open":
				v.counts["streams"]++
			}
		}
	}
}

// order checks that a reader got each producer's numbers one by one, and nothing twice unmarked.
// A consumer may get again what it has not acknowledged on that disk.
func (v *verdict) order(r *record, a *reader) {
	var (
		highest, last       = map[int]uint64{}, map[int]uint64{} // of each key: ever, and in this stream
		had, inStream, told = map[block]bool{}, map[block]bool{}, map[block]bool{}
		acked               = map[[2]int]event{} // by node and key
	)
	for _, e := range a.Events {
		number := block{Key: e.Key, Seq: e.Seq}
		if e.Name == "rejected" { // It stands for either. As a consumer's first it may be a block that comes again.
			if e.Seq > highest[e.Key] || last[e.Key] > 0 && e.Seq > last[e.Key] {
				e.Name = "block"
			} else if a.Kind != byConsumer || last[e.Key] > 0 {
				e.Name = "sibling"
			}
		}
		switch e.Name {
		case "open":
			clear(last)
			clear(inStream)
		case "conflict":
			told[number] = true
		case "acked":
			acked[[2]int{e.Node, e.Key}] = e
		case "block":
			again := a.Kind == byConsumer && last[e.Key] == 0 && e.Seq <= highest[e.Key]
			want := highest[e.Key] + 1
			if last[e.Key] > 0 {
				want = last[e.Key] + 1
			}
			if e.Seq != want && !again {
				v.breach("out_of_order", "%s got %v from node %d at %v, and not number %d", a.Name, e.block, e.Node, e.At, want)
			}
			if ack, ok := acked[[2]int{e.Node, e.Key}]; ok && e.Seq <= ack.Seq && !r.suffered(e.Node, diskLost, ack.At, e.At) {
				v.breach("ack_forgotten", "%s got %v from node %d at %v, which it acknowledged at %v", a.Name, e.block, e.Node, e.At, ack.At)
			}
			last[e.Key], highest[e.Key] = e.Seq, max(highest[e.Key], e.Seq)
		case "sibling":
			if !told[number] || e.Seq > highest[e.Key] {
				v.breach("sibling_unannounced", "%s got %v from node %d at %v, before its number or its conflict", a.Name, e.block, e.Node, e.At)
			}
		}
		if !e.delivers() {
			continue
		}
		switch {
		case inStream[e.block]:
			v.breach("repeated", "%s got %v twice in one stream of node %d, at %v", a.Name, e.block, e.Node, e.At)
		case !had[e.block] || a.Kind == byConsumer:
		case e.Name == "sibling" && e.Possible:
			v.counts["marked repeats"]++
		default:
			v.breach("repeated", "%s got %v again, unmarked, from node %d at %v", a.Name, e.block, e.Node, e.At)
		}
		had[e.block], inStream[e.block] = true, true
	}
}

// completeness checks that every reader ended with every confirmed block, every version that a node's last stream had,
// and every one that a node has streamed or called pending, and whose disk it has kept.
func (v *verdict) completeness(r *record) {
	owed := map[block]string{}
	saved := func(b block, node int, since moment) {
		if !r.suffered(node, diskLost, since, forever) {
			owed[b] = "saved_missed"
		}
	}
	for _, j := range r.Jobs {
		for _, t := range j.Tries {
			if t.Code == "pending" {
				saved(t.Named, t.Node, t.From)
			}
		}
	}
	for _, a := range r.Reads {
		for _, e := range a.Events {
			if a.Kind == witness && (e.Name == "block" || e.Name == "sibling") {
				saved(e.block, e.Node, a.Events[0].At)
			}
		}
	}
	for _, a := range r.Reads {
		if a.Kind == witness && a.Stayed {
			for b := range a.taken() {
				owed[b] = "version_missed"
			}
		}
	}
	for _, c := range r.confirmations() {
		owed[c.Named] = "confirmed_missed"
	}
	for _, a := range r.Reads {
		if !a.Stayed {
			continue
		}
		taken, node := a.taken(), -1
		for _, e := range a.Events {
			node = e.Node
		}
		for b, rule := range owed {
			if _, ok := taken[b]; !ok {
				v.breach(rule, "%s, last on node %d, never got %v", a.Name, node, b)
			}
		}
	}
}

// path returns the nodes that surely suffice to carry a block or a vote from one to another.
func path(from, to int) []int {
	nodes := []int{from, to, bootstraps[0]}
	if from == validator || to == validator {
		nodes = append(nodes, sentries...)
	}
	return nodes
}

// witnesses yields the streams from block 1 of today's release, each with its process.
func (r *record) witnesses(yield func(*reader, *life) bool) {
	for _, a := range r.Reads {
		if a.Kind != witness || len(a.Events) == 0 {
			continue
		}
		opened := a.Events[0]
		i := slices.IndexFunc(r.Lives, func(l *life) bool { return l.Node == opened.Node && l.From <= opened.At && opened.At <= l.To })
		if i >= 0 && !yield(a, r.Lives[i]) {
			return
		}
	}
}

// timeliness checks that a node streamed each confirmed block within 10 s, if it was in touch with the producer.
func (v *verdict) timeliness(r *record) {
	confirmed := r.confirmations()
	for a, l := range r.witnesses {
		taken := a.taken()
		for _, c := range confirmed {
			if l.Node == picky && r.ruled(picky, reject, c.Named.String(), forever) {
				continue
			}
			if due := c.To + reach; a.Events[0].At < c.To && due < l.To && r.together(c.To, due, path(c.Node, l.Node)...) {
				v.counts["timed"]++
				if at, ok := taken[c.Named]; at > due || !ok && !a.Stayed {
					v.breach("late", "node %d streamed %v at %v (0s: never), which node %d confirmed at %v", l.Node, c.Named, at, c.Node, c.To)
				}
			}
		}
	}
}

// catchUps checks that within 10 s of a fault's end a node streamed what the first bootstrap node had streamed by then, if they stayed in touch.
func (v *verdict) catchUps(r *record) {
	holder, held := bootstraps[0], map[block]moment{}
	for _, a := range r.Reads {
		for _, e := range a.Events {
			if first, known := held[e.block]; e.delivers() && e.Node == holder && (!known || e.At < first) {
				held[e.block] = e.At
			}
		}
	}
	for a, l := range r.witnesses {
		taken := a.taken()
		for _, f := range r.Faults {
			back, due := f.To+1, f.To+reach
			if !slices.Contains(f.Nodes, l.Node) || back < l.From || due > l.To || !r.together(back, due, path(holder, l.Node)...) {
				continue
			}
			v.counts["catch-ups"]++
			for b, since := range held {
				at, ok := taken[b]
				if since < back && (!ok || at > due) && (l.Node != picky || !r.ruled(picky, reject, b.String(), forever)) {
					v.breach("late_catch_up", "node %d, back at %v, streamed %v at %v (0s: never), which node %d had at %v", l.Node, back, b, at, holder, since)
				}
			}
		}
	}
}

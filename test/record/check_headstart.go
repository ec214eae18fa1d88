package main

import "net/http"

// headStarts checks that no abandoned draft became a block, and counts how much the hints were used. All other rules hold with hints as without.
func (v *verdict) headStarts(r *record) {
	for _, t := range r.Abandoned {
		if v.counts["abandoned"]++; t.Status == http.StatusOK || t.Named.Seq > 0 {
			v.breach("unsealed_published", "node %d answered a broken stream with %d and %v at %v", t.Node, t.Status, t.Named, t.To)
		}
	}
	for _, a := range r.Reads {
		for _, e := range a.Events {
			if e.Label == abandonedLabel {
				v.breach("unsealed_published", "%s got %v from node %d at %v", a.Name, e.block, e.Node, e.At)
			}
		}
	}
	for _, c := range r.confirmations() {
		if c.job.Form != plain {
			v.counts["confirmed, "+string(c.job.Form)]++
		}
	}
	for _, l := range r.Lives {
		for _, name := range []string{"blocks_with_head_start", "hints_received"} {
			v.counts[name] += l.Events[name]
		}
	}
}

package main

import (
	"slices"
	"time"
)

// longPause is clearly over the 3 s after which a node has to get ready again.
const longPause = 4 * time.Second

// lives checks that no node crashed, logged a bug, gave the validator away, or forgot a block on a disk that it kept.
func (v *verdict) lives(r *record) {
	for _, line := range r.Errors {
		v.breach("logged_error", "%s", line)
	}
	if r.Strays > 0 {
		v.breach("validator_exposed", "%d packets passed between the validator and nodes other than its sentries", r.Strays)
	}
	for _, l := range r.Lives {
		if l.Crash != "" {
			v.breach("crash", "node %d at %v: %s", l.Node, l.To, l.Crash)
		}
	}
	last := map[int]sight{}
	for _, s := range r.Sights {
		before := last[s.Node]
		for key, head := range s.Heads {
			if head < before.Heads[key] && !r.suffered(s.Node, diskLost, before.From, s.To) {
				v.breach("forgot", "the head of key %d on node %d fell from %d to %d at %v", key, s.Node, before.Heads[key], head, s.To)
			}
		}
		last[s.Node] = s
	}
}

// readiness checks a node's first claim to be ready after each start and each long pause. It must have been
// in reach of some node, and hold the confirmed blocks of each peer that it was given and could reach throughout.
func (v *verdict) readiness(r *record) {
	confirmed := r.confirmations()
	for _, f := range r.Faults {
		if f.Kind != down && (f.Kind != paused || f.Lifted-f.Sure < longPause) {
			continue
		}
		node, began := f.Nodes[0], f.Lifted
		i := slices.IndexFunc(r.Sights, func(s sight) bool { return s.Node == node && s.From > began && s.Ready })
		if i < 0 {
			continue
		}
		s := r.Sights[i]
		v.counts["readiness"]++
		reached := false
		for other := range nodeCount {
			reached = reached || other != node && !r.parted(node, other, f.Sure, s.To)
		}
		if !reached {
			v.breach("ready_alone", "node %d was ready at %v, and can have heard nobody since %v", node, s.To, began)
		}
		var top [keyCount]uint64
		for _, c := range confirmed {
			if c.To < began {
				top[c.job.Key] = max(top[c.job.Key], c.Named.Seq)
			}
		}
		given := bootstraps
		if node == validator {
			given = sentries
		} else if r.Trusted != nil {
			given = r.Trusted
		}
		for _, peer := range given {
			parted := r.any(began, s.To, func(f *fault) bool {
				return (f.Kind == impaired || f.Kind == noUDP) && slices.Contains(f.Nodes, node) || f.Kind == cut && slices.Contains(f.Nodes, node) != slices.Contains(f.Nodes, peer)
			})
			if parted || !r.together(began, s.To, peer) {
				continue
			}
			for key, head := range r.headsBefore(peer, began, s.To) {
				owed := min(head, top[key])
				for owed > s.Heads[key] && r.rejected(node, key, owed, s.To) {
					owed--
				}
				if s.Heads[key] < owed {
					v.breach("ready_early", "node %d, back at %v, was ready at %v with key %d at %d, where node %d had %d", node, began, s.To, key, s.Heads[key], peer, owed)
				}
			}
		}
	}
}

// starts checks that a node denied no block, made none and took no vote before it was first ready.
func (v *verdict) starts(r *record) {
	for _, l := range r.Lives {
		unready := l.From // until when it surely had not been ready
		for _, s := range r.Sights {
			if s.Node != l.Node || s.From < l.From || s.To > l.To {
				continue
			}
			if s.Ready {
				break
			}
			if unready = s.From; s.Denied {
				v.breach("denied_unready", "node %d, started at %v, said by %v that it lacks a block", l.Node, l.From, s.From)
			}
		}
		starting := func(node int, from, to moment) bool { return node == l.Node && from > l.From && to < unready }
		for _, c := range r.Casts {
			if starting(c.Node, c.From, c.To) {
				if v.counts["casts before readiness"]++; c.Accepted > 0 {
					v.breach("signed_unready", "node %d, started at %v, took vote %d at %v", l.Node, l.From, c.First, c.To)
				}
			}
		}
		for _, j := range r.Jobs {
			// Only the first try of new bytes surely names no earlier block.
			if len(j.Tries) > 0 && !j.Reused && starting(j.Tries[0].Node, j.Tries[0].From, j.Tries[0].To) {
				if v.counts["publishes before readiness"]++; j.Tries[0].Named.Seq > 0 {
					v.breach("signed_unready", "node %d, started at %v, made %v at %v", l.Node, l.From, j.Tries[0].Named, j.Tries[0].To)
				}
			}
		}
	}
}

// recovery checks that after the faults every node got ready and stayed so, and confirmed a block of each of its keys.
func (v *verdict) recovery(r *record) {
	last := map[int]sight{}
	for _, s := range r.Sights {
		if !s.Ready && s.From > r.Calm+recovery && last[s.Node].From <= r.Calm+recovery {
			v.breach("stuck_unready", "node %d at %v, with the notes %v", s.Node, s.To, s.Notes)
		}
		last[s.Node] = s
	}
	for node := range nodeCount {
		if s := last[node]; !s.Ready || s.From < r.Calm {
			v.breach("stuck_unready", "node %d at the end, last seen at %v with the notes %v", node, s.To, s.Notes)
		}
	}
	confirmed := r.confirmations()
	for key, nodes := range publishers {
		for _, node := range nodes {
			if !slices.ContainsFunc(confirmed, func(c confirmation) bool { return c.job.Key == key && c.Node == node && c.began() > r.Calm }) {
				v.breach("stuck_key", "node %d confirmed no block of key %d after %v, and has the notes %v", node, key, r.Calm, last[node].Notes)
			}
		}
	}
}

// transports checks that each node ends on TCP if it has no UDP, and otherwise on UDP.
// One whose UDP has failed three times since its start may prefer TCP for ten minutes.
func (v *verdict) transports(r *record) {
	last := map[int]sight{}
	for _, s := range r.Sights {
		last[s.Node] = s
	}
	for _, l := range r.Lives {
		if l.To != forever {
			continue
		}
		failures := 0
		for _, f := range r.Faults {
			failures += count(f.Kind == noUDP && f.To > l.From && slices.Contains(f.Nodes, l.Node))
		}
		switch s := last[l.Node]; {
		case s.TCP == slices.Contains(r.WithoutUDP, l.Node):
			v.counts["ended on TCP"] += count(s.TCP)
		case s.TCP && failures >= 3:
			v.counts["excused: prefers TCP"]++
		default:
			v.breach("transport_wrong", "node %d ended at %v with TCP %t, after %d failures of its UDP", l.Node, s.To, s.TCP, failures)
		}
	}
}

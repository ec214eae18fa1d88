package main

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const second = time.Second

// sound is a record that keeps every promise. Each node that has a key confirms a block at 5 s, and each second node
// of a key does so with the next number. Node 0 starts again at 20 s. Node 3 casts two votes.
func sound() *record {
	r := &record{Faults: []*fault{{down, []int{0}, 19 * second, 19 * second, 20 * second, 20 * second}}}
	var heads [keyCount]uint64
	var events []event
	for key, nodes := range publishers {
		for _, node := range nodes {
			heads[key]++
			b := block{key, heads[key], digest(fmt.Append(nil, node))}
			r.Jobs = append(r.Jobs, &job{Style: withID, Key: key, Hash: b.Hash, Size: 1, Tries: []try{{Node: node, From: 4 * second, To: 5 * second, Status: 200, Named: b}}})
			events = append(events, event{Name: "block", At: 6 * second, Node: 1, block: b, Size: 1, Label: b.Hash[:8], Got: b.Hash})
		}
	}
	for _, kind := range []readerKind{byPositions, witness, byConsumer} {
		r.Reads = append(r.Reads, &reader{Kind: kind, Stayed: true, Events: append([]event{{Name: "open", Node: 1}}, events...)})
	}
	for node := range nodeCount {
		r.Lives = append(r.Lives, &life{Node: node, To: forever, Votes: []heardVote{{Serial: 0, ID: "a", At: 6 * second, Signed: 5 * second}, {Serial: 1, ID: "b", At: 6 * second, Signed: 5 * second}}})
		for _, at := range []moment{10 * second, 21 * second} {
			r.Sights = append(r.Sights, sight{Node: node, From: at, To: at, Ready: true, Heads: heads})
		}
	}
	r.Casts = []cast{{Node: 3, Count: 2, Wait: true, From: 5 * second, To: 5 * second, Status: 202, Accepted: 2}}
	return r
}

func TestASoundRecordPasses(t *testing.T) {
	for _, r := range []*record{sound(), soundWithApps()} {
		if v := check(r); len(v.breaches) > 0 {
			t.Error(v.breaches)
		}
	}
}

func TestDoctoredRecordsAreCaught(t *testing.T) {
	// again has a reader resume, and get its first block once more.
	again := func(a *reader, name string) {
		e := a.Events[1]
		e.Name = name
		a.Events = append(a.Events, event{Name: "open"}, event{Name: "conflict", block: block{Seq: 1}}, e)
	}
	cutOff := func(r *record, side ...int) { r.Faults = append(r.Faults, &fault{cut, side, 0, 0, forever, forever}) }
	catches(t, sound, []doctoring{
		{"refused", func(r *record) { r.Jobs[0].Tries[0].Status = 500 }},
		{"wrong_block", func(r *record) { r.Jobs[0].Tries[0].Named.Hash = r.Jobs[1].Hash }},
		{"wrong_block", func(r *record) { r.Jobs[0].Tries[0].Asked = 7 }},
		{"wrong_block", func(r *record) { r.Jobs[0].Tries[0].Siblings = []string{"unsent"} }},
		{"swallowed", func(r *record) { copied := *r.Jobs[0]; r.Jobs = append(r.Jobs, &copied) }},
		{"number_reused", func(r *record) { r.Jobs[0].Tries[0].From, r.Jobs[0].Tries[0].To = 11*second, 11*second }},
		{"few_copies", func(r *record) { r.Jobs[0].Tries[0].Lackers = []int{1, 2, 3, 4, 6, 7, 8, 9, 10, 11} }},
		{"few_copies", func(r *record) { cutOff(r, 5, 2) }},
		{"few_trusted", func(r *record) { r.Trusted = trusted; cutOff(r, 0, 1, 2, 3) }},
		{"retry_duplicated", func(r *record) { r.Reads[0].Events[2].Hash = r.Jobs[0].Hash }},
		{"unsealed_published", func(r *record) { r.Abandoned = []try{{Status: 200}} }},
		{"unsealed_published", func(r *record) { r.Abandoned = []try{{Status: 504, Named: block{Seq: 3}}} }},
		{"unsealed_published", func(r *record) { r.Reads[1].Events[1].Label = abandonedLabel }},
		{"wrong_bytes", func(r *record) { r.Reads[0].Events[1].Got = "other" }},
		{"wrong_bytes", func(r *record) { r.Reads[1].Events[1].Size++ }},
		{"wrong_bytes", func(r *record) { r.Reads[1].Events[1].Label = "" }},
		{"false_arrival", func(r *record) { r.Reads[1].Events[1].Received = 3 * second }},
		{"false_arrival", func(r *record) { r.Reads[1].Events[1].Received = 7 * second }},
		{"conflict_id", func(r *record) { r.Reads[0].Events = []event{{Name: "conflict", ID: "a"}, {Name: "conflict", ID: "b"}} }},
		{"false_gap", func(r *record) { r.Reads[0].Events[1] = event{Name: "gap", At: time.Minute} }},
		{"read_refused", func(r *record) { r.Reads[0].Events[1] = event{Name: "refused", Got: "404 not_found"} }},
		{"out_of_order", func(r *record) { slices.Reverse(r.Reads[0].Events[1:3]) }},
		{"out_of_order", func(r *record) { r.Reads[2].Events = slices.Delete(r.Reads[2].Events, 1, 2) }},
		{"repeated", func(r *record) { again(r.Reads[0], "block") }},
		{"repeated", func(r *record) { again(r.Reads[0], "sibling") }},
		{"sibling_unannounced", func(r *record) { r.Reads[0].Events[1].Name = "sibling" }},
		{"ack_forgotten", func(r *record) {
			r.Reads[2].Events = append(r.Reads[2].Events, event{Name: "acked", Node: 1, block: block{Seq: 2}})
			again(r.Reads[2], "block")
		}},
		{"confirmed_missed", func(r *record) { r.Reads[0].Events = r.Reads[0].Events[:6] }},
		{"version_missed", func(r *record) { r.Jobs[5].Tries[0].Status, r.Reads[2].Events = 504, r.Reads[2].Events[:6] }},
		{"late", func(r *record) { r.Reads[1].Events[6].At = 16 * second }},
		{"saved_missed", func(r *record) {
			r.Jobs[5].Tries[0].Status, r.Jobs[5].Tries[0].Code = 504, "pending"
			for _, a := range r.Reads {
				a.Events = a.Events[:6]
			}
		}},
		{"saved_missed", func(r *record) {
			r.Jobs[5].Tries[0].Status, r.Reads[1].Stayed, r.Reads[0].Events = 0, false, r.Reads[0].Events[:6]
		}},
		{"late_catch_up", func(r *record) {
			r.Faults = append(r.Faults, &fault{cut, []int{1}, 0, 0, 7 * second, 7 * second})
			r.Reads[0].Events[6].Node, r.Reads[1].Events[6].At = 0, 18*second
		}},
		{"logged_error", func(r *record) { r.Errors = []string{"WARNING: DATA RACE"} }},
		{"validator_exposed", func(r *record) { r.Strays = 1 }},
		{"denied_unready", func(r *record) { r.Sights[2].Ready, r.Sights[2].Denied = false, true }},
		{"signed_unready", func(r *record) { r.Sights[2*5].Ready = false }},
		{"signed_unready", func(r *record) { r.Casts[0].Node, r.Sights[2*4].Ready = 4, false }},
		{"crash", func(r *record) { r.Lives[4].Crash = "exit status 2" }},
		{"forgot", func(r *record) { r.Sights[3].Heads[0]-- }},
		{"ready_alone", func(r *record) { cutOff(r, 0) }},
		{"ready_early", func(r *record) { r.Sights[0].Heads[0], r.Sights[1].Heads[0] = 1, 1 }},
		{"stuck_unready", func(r *record) { r.Sights[3].Ready = false }},
		{"stuck_key", func(r *record) { r.Jobs[1].Tries[0].Status = 504 }},
		{"transport_wrong", func(r *record) { r.Sights[3].TCP = true }},
		{"transport_wrong", func(r *record) { r.WithoutUDP = withoutUDP }},
		{"refused", func(r *record) { r.Casts[0].Status = 413 }},
		{"votes_lost", func(r *record) {
			r.Faults = append(r.Faults, &fault{paused, []int{1}, 4 * second, 4 * second, 7 * second, 7 * second})
			r.Faults[0].Nodes, r.Lives[1].Votes, r.Lives[1].Counted = []int{2}, nil, 2
		}},
		{"vote_invented", func(r *record) { r.Lives[1].Votes[0].Serial = -1 }},
		{"vote_invented", func(r *record) { r.Casts[0].Status, r.Casts[0].Accepted = 429, 1 }},
		{"vote_repeated", func(r *record) { r.Lives[1].Votes[1] = r.Lives[1].Votes[0] }},
		{"vote_id", func(r *record) { r.Lives[1].Votes[0].ID = "c" }},
		{"vote_stale", func(r *record) { r.Lives[1].From = 6 * second }},
		{"votes_lost", func(r *record) { r.Lives[1].Votes, r.Lives[1].Counted = nil, 2 }},
		{"votes_uncounted", func(r *record) { cutOff(r, 1); r.Lives[1].Votes, r.Lives[1].Counted = nil, 1 }},
		{"votes_untold", func(r *record) {
			cutOff(r, 1)
			r.Calm, r.Lives[1].Votes, r.Lives[1].Counted = time.Minute, nil, 2
			r.Lives[1].Missed = []missedVotes{{From: 6 * second, To: 9 * second, Count: 2}}
		}},
		{"votes_untold", func(r *record) {
			cutOff(r, 1)
			r.Calm, r.Lives[1].Votes, r.Lives[1].Counted = time.Minute, nil, 2
			r.Lives[1].Missed = []missedVotes{{From: 4 * second, To: 9 * second, Count: 1}}
		}},
		{"missed_wrong", func(r *record) { r.Lives[1].Missed = []missedVotes{{From: 0, To: 9 * second, Count: 1, Exact: true}} }},
		{"late_wrong", func(r *record) { r.Lives[1].Votes[0].Late = true }},
		{"late_wrong", func(r *record) { r.Lives[1].Votes[0].At = 15 * second }},
		{"vote_unheld", func(r *record) { // a reader of other groups is no excuse beside one of all
			cutOff(r, 4)
			for _, l := range r.Lives {
				l.Votes = l.Votes[:1]
			}
			r.Lives[2].Groups = groupsRead[2]
		}},
		{"vote_unheld", func(r *record) {
			for _, l := range r.Lives {
				l.Votes = l.Votes[:1]
			}
		}},
	})
}

func TestLinesThatTellOfABug(t *testing.T) {
	for line, want := range map[string]bool{
		`WARNING: DATA RACE`:                                                               true,
		`level=WARN msg="http: panic serving @: nil map"`:                                  true,
		`level=ERROR msg="the event loop has stalled"`:                                     true,
		`level=ERROR msg="a block of this node is lost, so no later one can be confirmed"`: false,
		`level=WARN msg="late block"`:                                                      false,
	} {
		if tellsOfABug(line) != want {
			t.Errorf("%s: want %t", line, want)
		}
	}
}

// doctoring is a change to a sound record that breaks a rule.
type doctoring struct {
	rule   string
	change func(*record)
}

func catches(t *testing.T, sound func() *record, all []doctoring) {
	t.Helper()
	for _, doctored := range all {
		t.Run(doctored.rule, func(t *testing.T) {
			r := sound()
			doctored.change(r)
			if v := check(r); len(v.breaches[doctored.rule]) == 0 {
				t.Errorf("not caught; the breaches are %v", v.breaches)
			}
		})
	}
}

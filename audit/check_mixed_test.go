package main

import (
	"maps"
	"slices"
	"testing"
)

// publishOn adds a job of one try for key 0, whose answer names a number.
func publishOn(r *record, node int, at moment, seq uint64, hash string, status int) *job {
	t := &try{From: at, To: at + sec/10, Status: status, Named: blockID{0, seq, hash}, Surveyed: at + sec/5}
	if status != 200 {
		t.Code = "pending"
	}
	j := &job{Node: node, Hash: hash, Tries: []*try{t}}
	r.Trial.Jobs = append(r.Trial.Jobs, j)
	return j
}

// look adds a sight of a ready node with its head of key 0.
func look(r *record, node int, at moment, head uint64) {
	r.Trial.Sights = append(r.Trial.Sights, sight{Node: node, From: at, To: at, Ready: true, Heads: map[int]uint64{0: head}})
}

// cleanTrial breaks nothing: node 0 of three has block 1 confirmed by both others. Node 1 is the bootstrap node.
func cleanTrial() *record {
	r := &record{
		Trial: &trial{Size: 3, Confirmations: 2, Bootstrap: []int{1}, Lives: []life{{Node: 0}, {Node: 1}, {Node: 2}}},
		Apps:  []*appLog{{Events: []event{{blockID: blockID{0, 1, "a"}, Kind: "block", BodyHash: "a"}}}},
	}
	publishOn(r, 0, sec, 1, "a", 200).Tries[0].Holders = []int{1, 2}
	r.Trial.Held = []holding{{blockID{0, 1, "a"}, []int{0, 1, 2}}}
	for node := range 3 {
		look(r, node, 2*sec, 1)
	}
	return r
}

func TestTheCheckerFindsWhatIsWrongWithATrial(t *testing.T) {
	wipe := func(r *record, nodes ...int) {
		for _, node := range nodes {
			r.Trial.Losses = append(r.Trial.Losses, start{node, 3 * sec})
			r.Trial.Lives = append(r.Trial.Lives, life{Node: node, At: 4 * sec})
		}
	}
	cut := func(r *record, side ...int) {
		r.Trial.Faults = append(r.Trial.Faults, &fault{side, bothWays, 3 * sec, 3 * sec, 9 * sec, 9 * sec})
	}
	doubtRetry := func(t *trial) {
		t.Jobs = append(t.Jobs, &job{Style: withID, Hash: "b", Tries: []*try{{}, {From: 5 * sec, To: 5 * sec, Status: 409, Code: "ambiguous", Next: 2}}})
	}
	conflict := event{blockID: blockID{Seq: 1}, Kind: "conflict", ID: "id", Hashes: []string{"a"}}
	for _, c := range []struct {
		name, rule string
		spoil      func(r *record, t *trial)
	}{
		{"nothing", "", func(*record, *trial) {}},
		{"a confirmation that a replica lacks", "few_copies", func(_ *record, t *trial) { t.Jobs[0].Tries[0].Lackers = []int{2} }},
		{"a confirmation behind a cut", "few_copies", func(r *record, _ *trial) { cut(r, 2); publishOn(r, 0, 5*sec, 2, "b", 200) }},
		{"an answer for another number", "other_block", func(r *record, _ *trial) {
			j := publishOn(r, 0, 5*sec, 1, "a", 504)
			j.Common, j.Tries[0].Asked = true, 2
		}},
		{"two clients told one block", "swallowed", func(r *record, _ *trial) { publishOn(r, 0, sec, 1, "a", 200) }},
		{"a number signed twice on one disk", "signed_twice", func(r *record, _ *trial) { publishOn(r, 0, sec, 1, "b", 504) }},
		{"a number that the node had seen", "old_number", func(r *record, _ *trial) { publishOn(r, 1, 5*sec, 1, "b", 504) }},
		{"a number confirmed on two nodes, and delivered once", "missed", func(r *record, t *trial) {
			publishOn(r, 1, sec, 1, "b", 200)
			t.Held = append(t.Held, holding{blockID{0, 1, "b"}, []int{0, 1, 2}})
			r.Apps[0].Events = append(r.Apps[0].Events, event{blockID: blockID{Seq: 1}, Kind: "conflict", ID: "id", Hashes: []string{"a", "b"}})
		}},
		{"a confirmed replacement that does not name the original", "sibling_unnamed", func(r *record, _ *trial) {
			publishOn(r, 0, 5*sec, 1, "b", 200).Tries[0].Replace = true
		}},
		{"a block that is its own sibling", "false_sibling", func(_ *record, t *trial) { t.Jobs[0].Tries[0].Siblings = []string{"a"} }},
		{"a number confirmed again after all disks were lost", "", func(r *record, _ *trial) { wipe(r, 0, 1, 2); publishOn(r, 0, 5*sec, 1, "b", 200) }},
		{"a retry that makes a second block", "retry_duplicated", func(r *record, t *trial) {
			r.Apps[0].Events = append(r.Apps[0].Events, event{blockID: blockID{0, 2, "a"}, Kind: "block", BodyHash: "a"})
			t.Held = append(t.Held, holding{blockID{0, 2, "a"}, []int{0, 1, 2}})
		}},
		{"new bytes taken for a retry", "ambiguous", func(_ *record, t *trial) {
			t.Jobs = append(t.Jobs, &job{Hash: "b", Tries: []*try{{Status: 409, Code: "ambiguous", Earlier: 1, Next: 2}}})
		}},
		{"a retry by ID that is doubted for nothing", "ambiguous", func(_ *record, t *trial) { doubtRetry(t) }},
		{"or after a lost disk", "", func(r *record, t *trial) { wipe(r, 0); doubtRetry(t) }},
		{"a block named as lost that a peer holds", "not_lost", func(_ *record, t *trial) {
			t.Jobs = append(t.Jobs, &job{Hash: "b", Tries: []*try{{From: 13 * sec, To: 13 * sec, Status: 409, Code: "lost_block", Lost: 1}}})
		}},
		{"a confirmed block that is gone", "not_everywhere", func(r *record, t *trial) { wipe(r, 0, 1); t.Held[0].Nodes = nil }},
		{"a confirmed block that went with every disk", "", func(r *record, t *trial) { wipe(r, 0, 1, 2); t.Held[0].Nodes = nil }},
		{"ready without the bootstrap node's block", "ready_early", func(r *record, _ *trial) { wipe(r, 0); look(r, 0, 5*sec, 0) }},
		{"a number used again beside its holders", "ready_early", func(r *record, _ *trial) { wipe(r, 0); publishOn(r, 0, 5*sec, 1, "b", 504) }},
		{"ready beside a wiped bootstrap node", "", func(r *record, _ *trial) { wipe(r, 0, 1); cut(r, 2); look(r, 0, 5*sec, 0) }},
		{"the same with a kept peers file", "no_quorum", func(r *record, t *trial) {
			wipe(r, 0, 1)
			t.Size, t.Lives[3].Peers = 4, []int{1, 2, 3}
			t.Held[0].Nodes = []int{0, 1, 2, 3}
			cut(r, 2, 3)
			look(r, 0, 5*sec, 0)
		}},
		{"a bootstrap node ready on silence", "no_quorum", func(r *record, _ *trial) { wipe(r, 1); cut(r, 1); look(r, 1, 8*sec, 0) }},
		{"a head that falls", "forgot", func(r *record, _ *trial) { cut(r, 2); look(r, 2, 5*sec, 0); r.Trial.Lives = nil }},
		{"a block that takes over 10 s", "late", func(r *record, _ *trial) { look(r, 0, 3*sec, 2); look(r, 1, 14*sec, 1) }},
		{"a refused block delivered", "invented", func(_ *record, t *trial) { t.Jobs = nil }},
		{"a block delivered twice", "order", func(r *record, _ *trial) { r.Apps[0].Events = slices.Repeat(r.Apps[0].Events, 2) }},
		{"a conflict that is none", "false_conflict", func(r *record, _ *trial) { r.Apps[0].Events = append(r.Apps[0].Events, conflict) }},
		{"a rival that is never told", "conflict_untold", func(r *record, t *trial) {
			publishOn(r, 1, sec, 1, "b", 504)
			r.Apps[0].Events = append(r.Apps[0].Events, event{blockID: blockID{0, 1, "b"}, Kind: "sibling", BodyHash: "b"})
			t.Held = append(t.Held, holding{blockID{0, 1, "b"}, []int{0, 1, 2}})
		}},
	} {
		r := cleanTrial()
		c.spoil(r, r.Trial)
		found := map[string]bool{}
		for _, v := range check(r).Violations {
			found[v.Rule] = true
		}
		if c.rule == "" && len(found) > 0 || c.rule != "" && (len(found) != 1 || !found[c.rule]) {
			t.Errorf("%s: found %v, want %q", c.name, slices.Sorted(maps.Keys(found)), c.rule)
		}
	}
}

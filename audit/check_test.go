package main

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

const sec = time.Second

// clean is a record that breaks nothing: node 0 publishes three blocks and casts a vote, and node 1 gets them.
func clean() *record {
	r := &record{
		Beta:     3,
		Apps:     []*appLog{{Name: "app", Home: 1}},
		Casts:    []cast{{Voter: 0, From: 50 * sec, To: 50 * sec, Status: 202}},
		Hearings: []*hearing{{Node: 1, From: sec, To: forever, Votes: []int{0}}},
		Uploads: []upload{{Producer: 0, Size: 100_000, Nodes: []sent{
			{Wire: 300_000, Live: 300_000, Buckets: 2}, {Wire: 400_000, Live: 400_000, Buckets: 2}, {Buckets: 1},
		}}},
		Probes: []probe{{What: "a question", Want: "yes", Got: "yes"}},
	}
	for i, hash := range []string{"a", "b", "c"} {
		id, at := blockID{0, uint64(i + 1), hash}, moment(50+i)*sec
		r.Attempts = append(r.Attempts, attempt{blockID: id, Size: 9, Proper: true, From: at, To: at, Status: 200})
		r.Apps[0].Events = append(r.Apps[0].Events, event{blockID: id, Kind: "block", Node: 1, At: at + sec, BodyHash: hash, Size: 9})
	}
	return r
}

// fork makes block 3 follow a rival of block 2, and tells the application at these places of its log.
// The rival comes last, as a sibling.
func fork(r *record, told ...int) {
	r.Attempts = append(r.Attempts, attempt{blockID: blockID{0, 2, "rival"}, Size: 9, Prev: "a", From: 51 * sec, Status: 200})
	r.Attempts[2].Prev = "rival"
	r.Apps[0].Events = append(r.Apps[0].Events, event{blockID: blockID{0, 2, "rival"}, Kind: "sibling", Node: 1, At: 53 * sec, BodyHash: "rival", Size: 9})
	for _, at := range told {
		r.Apps[0].Events = slices.Insert(r.Apps[0].Events, at, event{blockID: blockID{Seq: 2}, Kind: "conflict", ID: "id", Hashes: []string{"b", "rival"}})
	}
}

func TestTheCheckerFindsWhatIsWrongWithARecord(t *testing.T) {
	down := func(r *record, cut bool, nodes ...int) {
		r.Outages = append(r.Outages, &outage{Nodes: nodes, Cut: cut, From: 53 * sec, To: 60 * sec})
	}
	crash := func(r *record) { r.Outages = []*outage{{Nodes: []int{1}, From: 47 * sec, To: 48 * sec}} }
	window := func(r *record, at moment, votes ...int) {
		r.Hearings = append(r.Hearings, &hearing{Node: 1, Window: true, Asked: at, From: at, To: forever, Votes: votes})
	}
	ask := func(r *record, at moment, status int) {
		r.Reads = []read{{blockID: blockID{0, 1, "a"}, Node: 1, From: at, To: at, Status: status}}
	}
	possible := func(r *record) {
		r.Apps[0].Events = append(r.Apps[0].Events, event{blockID: blockID{Seq: 1}, Kind: "conflict", ID: "first", Possible: true})
	}
	repeat := func(r *record, node int, marked bool) {
		e := r.Apps[0].Events[0]
		e.Kind, e.Node, e.Possible = "sibling", node, marked
		r.Apps[0].Events = append(r.Apps[0].Events, e)
	}
	for _, c := range []struct {
		name, rule string
		spoil      func(r *record, e []event)
	}{
		{"nothing", "", func(*record, []event) {}},
		{"other bytes", "corrupt", func(_ *record, e []event) { e[1].BodyHash = "x" }},
		{"a repeat", "order", func(r *record, e []event) { r.Apps[0].Events = append(r.Apps[0].Events, e[2]) }},
		{"a swap", "order", func(_ *record, e []event) { e[0], e[1] = e[1], e[0] }},
		{"a skip", "missed order", func(r *record, e []event) { r.Apps[0].Events = slices.Delete(e, 1, 2) }},
		{"the last block lost", "missed", func(r *record, e []event) { r.Apps[0].Events = e[:2] }},
		{"a refused block delivered", "invented", func(r *record, _ []event) { r.Attempts[2].Status, r.Attempts[2].Proper = 507, false }},
		{"a block whose body never got out", "invented", func(r *record, _ []event) { r.Attempts[2].Stranded = true }},
		{"a gap", "gap", func(r *record, _ []event) { r.Apps[0].Events = append(r.Apps[0].Events, event{Kind: "gap"}) }},
		{"a late block", "late", func(_ *record, e []event) { e[2].At = 63 * sec }},
		{"a late block after an outage", "", func(r *record, e []event) { down(r, false, 1); e[2].At = 63 * sec }},
		{"a late block on its producer's side", "late", func(r *record, e []event) { down(r, true, 0, 1); e[2].At = 63 * sec }},
		{"a slow recovery", "slow_catch_up", func(r *record, e []event) { down(r, true, 1); e[2].At = 91 * sec }},
		{"a healthy producer refuses", "refused", func(r *record, _ []event) {
			r.Attempts = append(r.Attempts, attempt{blockID: blockID{0, 4, "d"}, Proper: true, Status: 503})
		}},
		{"a number taken twice", "number_reused", func(r *record, _ []event) { fork(r, 2); r.Attempts[3].Prev = "" }},
		{"a conflict told in time", "", func(r *record, _ []event) { fork(r, 2) }},
		{"a conflict told after the next block", "silent_fork", func(r *record, _ []event) { fork(r, 3) }},
		{"a conflict never told", "conflict_untold", func(r *record, _ []event) { fork(r); r.Attempts[2].Prev = "" }},
		{"a conflict with two IDs", "conflict_id", func(r *record, _ []event) { fork(r, 2, 2); r.Apps[0].Events[2].ID = "other" }},
		{"a conflict that is none", "false_conflict", func(r *record, _ []event) {
			fork(r, 2)
			r.Attempts, r.Apps[0].Events = r.Attempts[:3], r.Apps[0].Events[:4]
		}},
		{"a confirmed block that is only named", "missed", func(r *record, _ []event) { fork(r, 2); r.Apps[0].Events = r.Apps[0].Events[:4] }},
		{"a late sibling", "late", func(r *record, _ []event) { fork(r, 2); r.Apps[0].Events[4].At = 63 * sec }},
		{"a block rejected by no judge", "rejected", func(_ *record, e []event) { e[1].Kind = "rejected" }},
		{"a marked repeat after a fork and a move", "", func(r *record, _ []event) { fork(r, 2); repeat(r, 2, true) }},
		{"the same unmarked", "repeated", func(r *record, _ []event) { fork(r, 2); repeat(r, 2, false) }},
		{"the same with no move", "repeated", func(r *record, _ []event) { fork(r, 2); repeat(r, 1, true) }},
		{"the same with no fork", "repeated", func(r *record, _ []event) { repeat(r, 2, true) }},
		{"a vote twice, over a restart", "vote_twice", func(r *record, _ []event) {
			r.Hearings = append(r.Hearings, &hearing{Node: 1, From: 52 * sec, Votes: []int{0}})
		}},
		{"a vote from before the start", "vote_old", func(r *record, _ []event) { r.Starts, r.Hearings[0].From = []start{{1, 51 * sec}}, 52*sec }},
		{"a vote lost", "vote_lost", func(r *record, _ []event) { r.Hearings[0].Votes = nil }},
		{"a vote lost just after a crash", "", func(r *record, _ []event) { crash(r); r.Hearings[0].Votes = nil }},
		{"a vote lost once the node was ready again", "vote_lost", func(r *record, _ []event) {
			crash(r)
			r.Hearings[0].Votes, r.Readies = nil, []start{{1, 49 * sec}}
		}},
		{"a vote that nobody cast", "vote_invented", func(r *record, _ []event) { r.Hearings[0].Votes = []int{0, -1} }},
		{"a vote with two IDs", "vote_id", func(r *record, _ []event) { r.VoteIDs = map[int][]string{0: {"a", "b"}} }},
		{"two votes with one ID", "vote_id", func(r *record, _ []event) { r.VoteIDs = map[int][]string{0: {"a"}, 1: {"a"}} }},
		{"a vote again in a new window", "", func(r *record, _ []event) { window(r, 51*sec, 0) }},
		{"a vote twice in one window", "vote_twice", func(r *record, _ []event) { window(r, 51*sec, 0, 0) }},
		{"a vote from before the window", "vote_old", func(r *record, _ []event) { window(r, 57*sec, 0) }},
		{"a vote lost in a quick restart", "window_lost", func(r *record, _ []event) {
			r.Outages = []*outage{{Nodes: []int{1}, From: 49 * sec, To: 51 * sec}}
			window(r, 51*sec)
		}},
		{"other bytes read", "read_corrupt", func(r *record, _ []event) { ask(r, 55*sec, 200) }},
		{"a fresh block not here yet", "", func(r *record, _ []event) { ask(r, 55*sec, 404) }},
		{"an old block denied", "read_denied", func(r *record, _ []event) { ask(r, 61*sec, 404) }},
		{"an old block denied behind a cut", "", func(r *record, _ []event) { down(r, true, 1); ask(r, 61*sec, 404) }},
		{"a block denied on waking", "read_denied", func(r *record, _ []event) { r.Wakes = []start{{1, 54 * sec}}; ask(r, 55*sec, 404) }},
		{"a possible conflict below a fork", "", func(r *record, _ []event) { fork(r, 2); possible(r) }},
		{"a possible conflict with no fork", "false_conflict", func(r *record, _ []event) { possible(r) }},
		{"a vote refused by a voter that is starting", "", func(r *record, _ []event) {
			r.Starts, r.Casts = []start{{0, 60 * sec}}, append(r.Casts, cast{From: 66 * sec, Status: 503})
		}},
		{"a vote refused by a voter that never gets ready", "votes_refused", func(r *record, _ []event) {
			r.Starts, r.Casts = []start{{0, 60 * sec}}, append(r.Casts, cast{From: 91 * sec, Status: 503})
		}},
		{"a vote refused just after a restarted voter took one", "votes_refused", func(r *record, _ []event) {
			r.Starts, r.Outages = []start{{0, 48 * sec}}, []*outage{{Nodes: []int{0}, From: 47 * sec, To: 48 * sec}}
			r.Casts = append(r.Casts, cast{From: 51 * sec, To: 51 * sec, Status: 503})
		}},
		{"a vote refused by a voter that woke", "", func(r *record, _ []event) {
			r.Dozes, r.Casts = []start{{0, 60 * sec}}, append(r.Casts, cast{From: 66 * sec, Status: 503})
		}},
		{"a vote refused long after a waking", "votes_refused", func(r *record, _ []event) {
			r.Dozes, r.Casts = []start{{0, 60 * sec}}, append(r.Casts, cast{From: 71 * sec, Status: 503})
		}},
		{"a vote refused", "votes_refused", func(r *record, _ []event) { r.Casts = append(r.Casts, cast{Status: 429}) }},
		{"a producer over its bound", "node_bound", func(r *record, _ []event) { r.Uploads[0].Nodes[0] = sent{Wire: 700_000, Live: 700_000, Buckets: 2} }},
		{"relays over their mean", "relay_mean", func(r *record, _ []event) {
			r.Uploads[0].Nodes[1] = sent{Wire: 600_000, Live: 100_000, Repair: 500_000, Buckets: 2}
		}},
		{"bytes that a node does not own up to", "miscounted", func(r *record, _ []event) { r.Uploads[0].Nodes[2].Wire = 200_000 }},
		{"a wrong answer", "probe", func(r *record, _ []event) { r.Probes[0].Got = "no" }},
	} {
		r := clean()
		c.spoil(r, r.Apps[0].Events)
		found := map[string]bool{}
		for _, v := range check(r).Violations {
			found[v.Rule] = true
		}
		if strings.Join(slices.Sorted(maps.Keys(found)), " ") != c.rule {
			t.Errorf("%s: found %v, want %q", c.name, slices.Sorted(maps.Keys(found)), c.rule)
		}
	}
}

func TestARepeatLiesWithinTwiceItsForksDepth(t *testing.T) {
	r := reading{last: map[int]blockID{0: {Seq: 43}}}
	for seq, want := range map[uint64]bool{37: false, 38: true, 43: true} {
		if got := r.nearFork(event{blockID: blockID{Seq: seq}}, func(p place) bool { return p.seq == 42 }); got != want {
			t.Errorf("block %d is near a fork at 42: %v", seq, got)
		}
	}
}

package main

import (
	"slices"
	"testing"
)

// soundWithApps adds judges that accept everything, but for one block that reaches the first reader as rejected.
// At 15 s node 2 posts a message, which node 1 passes on, and node 3 calls three peers.
func soundWithApps() *record {
	const at = 15 * second
	r := sound()
	r.Rulings = map[string]moment{}
	for _, node := range judged {
		for _, e := range r.Reads[0].Events[1:] {
			e.Node = node
			r.Judged, r.Rulings[ruling(node, accept, e.String())] = append(r.Judged, e), second
		}
		r.Rulings[ruling(node, accept, voteItem(0))], r.Rulings[ruling(node, accept, voteItem(1))] = second, second
	}
	e := &r.Reads[0].Events[1]
	e.Name, e.Node, r.Rulings[ruling(picky, reject, e.String())] = "rejected", picky, second

	r.Posts = []post{{Node: 2, First: 7, Count: 1, From: at, To: at, Status: 202}}
	r.Offered = []heardMessage{{1, 7, at, []int{2}}}
	for _, node := range subscribers {
		r.Lives[node].Messages, r.Rulings[ruling(node, accept, messageItem(7))] = []heardMessage{{node, 7, at, []int{1}}}, at
	}
	b := r.Reads[1].Events[1].block
	r.Requests = []request{
		{Serial: 8, Node: 3, Peer: 4, Manner: atOnce, Sent: "a", Want: "b", Got: "b", From: at, To: at, Status: 200},
		{Serial: 9, Node: 3, Peer: 5, Manner: halved, From: at, To: at, Status: 502, Code: "aborted"},
		{Serial: 10, Node: 3, Peer: 1, Manner: archived, Block: b, Want: b.Hash, Got: b.Hash, From: at, To: at, Status: 200},
	}
	r.Served = []served{{4, 8, []int{3}, "a"}}
	r.Searches = []search{{3, at, []int{4}}}
	r.Glimpses = []glimpse{{2, 7 * second, 9 * second, []int{0, 1}}}
	return r
}

func TestDoctoredRecordsOfApplicationsAreCaught(t *testing.T) {
	catches(t, soundWithApps, []doctoring{
		{"judge_misled", func(r *record) { r.Judged[0].Size++ }},
		{"judge_misled", func(r *record) { r.Judged[0].Node, r.Judged[0].Size = picky, 0 }},
		{"judge_misled", func(r *record) { r.Rulings[ruling(1, reject, voteItem(-1))] = second }},
		{"unjudged", func(r *record) { delete(r.Rulings, ruling(1, accept, r.Judged[0].String())) }},
		{"unjudged", func(r *record) { r.Rulings[ruling(1, accept, voteItem(0))] = 7 * second }},
		{"falsely_rejected", func(r *record) { r.Reads[0].Events[2].Name = "rejected" }},
		{"out_of_order", func(r *record) { r.Reads[0].Events[1].Seq = 2 }},
		{"repeated", func(r *record) { r.Reads[0].Events = append(r.Reads[0].Events, r.Reads[0].Events[:2]...) }},
		{"refused_published", func(r *record) { r.Jobs[0].Tries[0] = try{Status: 503, Code: "signer_failed"} }},
		{"refused_published", func(r *record) { r.Jobs[0].Tries[0], r.Reads = try{Status: 429, Code: "busy"}, nil }},
		{"guard_passed", func(r *record) { r.Jobs[1].Tries[0].Node, r.Jobs[1].Tries[0].Named.Seq = signers[0], 1 }},
		{"vote_unproven", func(r *record) { r.Lives[1].Votes[0].Unproven = true }},
		{"vote_repeated", func(r *record) { r.Glimpses[0].Serials = []int{0, 1, 0} }},
		{"window_missed", func(r *record) { r.Glimpses[0].Serials = []int{0} }},
		{"post_refused", func(r *record) { r.Posts[0].Status = 429 }},
		{"post_refused", func(r *record) { r.Posts[0].From, r.Posts[0].Status = 0, 400 }},
		{"post_vanished", func(r *record) { r.SubnetPosts = []post{{Topic: unread, Status: 202}} }},
		{"subscription_wrong", func(r *record) { r.Changes = []*change{{Topic: subnets[0], Subscribes: true, Done: true}} }},
		{"subscription_wrong", func(r *record) {
			r.Changes, r.Sights[1].Subnets = []*change{{Topic: subnets[0], Done: true}}, subnets[:1]
		}},
		{"message_invented", func(r *record) { r.Lives[3].Messages[0].Serial = -1 }},
		{"message_invented", func(r *record) { r.Offered[0].Serial++ }},
		{"message_unjudged", func(r *record) { delete(r.Rulings, ruling(3, accept, messageItem(7))) }},
		{"message_unjudged", func(r *record) { r.Offered[0].From = []int{10} }},
		{"message_repeated", func(r *record) { r.Lives[3].Messages = slices.Repeat(r.Lives[3].Messages, 2) }},
		{"message_lost", func(r *record) { r.Lives[validator].Messages = nil }},
		{"answer_wrong", func(r *record) { r.Requests[0].Got = "c" }},
		{"answer_wrong", func(r *record) { r.Requests[0].Peer = validator }},
		{"answer_wrong", func(r *record) { r.Requests[1].Status = 200 }},
		{"answer_wrong", func(r *record) { r.Requests[2].Got = digest(nil) }},
		{"answer_wrong", func(r *record) { r.Requests[0].Peer = 2 }}, // which has no such service
		{"request_wrong", func(r *record) { r.Served[0].Got = "c" }},
		{"request_wrong", func(r *record) { r.Served[0].Node++ }},
		{"request_wrong", func(r *record) { r.Served[0].Callers = []int{2} }},
		{"request_repeated", func(r *record) { r.Served = slices.Repeat(r.Served, 2) }},
		{"request_failed", func(r *record) { r.Requests[0].Status, r.Requests[0].Code = 502, "unreachable" }},
		{"request_failed", func(r *record) { r.Requests[1].Code = "no_service" }},
		{"providers_wrong", func(r *record) { r.Searches[0].Found = []int{4, 2} }},
		{"providers_wrong", func(r *record) { r.Searches[0].Found = nil }},
	})
}

package main

import (
	"net/http"
	"slices"
)

// services checks both ends of each request to a peer, and the lists of providers.
func (v *verdict) services(r *record) {
	sent, seen := map[int]request{}, map[int]bool{}
	for _, q := range r.Requests {
		sent[q.Serial] = q
		v.outcome(r, q)
	}
	for _, s := range r.Served {
		q := sent[s.Serial]
		meant := s.Node == q.Peer || anyTwin(s.Node) && anyTwin(q.Peer)
		if s.Got != q.Sent || !meant || !slices.Contains(s.Callers, q.Node) {
			v.breach("request_wrong", "a program got %+v, for %+v", s, q)
		} else if seen[s.Serial] && q.Manner != halved {
			v.breach("request_repeated", "the program of node %d got %+v again", s.Node, q)
		}
		seen[s.Serial] = true
	}
	for _, s := range r.Searches {
		v.counts["searches"]++
		if slices.ContainsFunc(s.Found, func(n int) bool { return !slices.Contains(providers, n) }) || len(s.Found) == 0 && r.settled(s.From) {
			v.breach("providers_wrong", "node %d named %v at %v", s.Node, s.Found, s.From)
		}
	}
}

// outcome checks that a request got the peer's whole answer or an error, and well after the faults the very one that the manual gives.
func (v *verdict) outcome(r *record, q request) {
	want := map[manner]string{declined: "peer_busy", failed: "aborted", halved: "aborted"}[q.Manner]
	if q.Peer == validator && !slices.Contains(sentries, q.Node) {
		want = "unreachable"
	} else if !slices.Contains(providers, q.Peer) {
		want = "no_service"
	}
	v.counts["requests"]++
	if q.Status == http.StatusOK {
		v.counts["requests answered"]++
		lacked := q.Manner == archived && q.Got == digest(nil) && !r.streamed(q.Peer, q.Block, q.From)
		if want != "" || q.Got != q.Want && !lacked {
			v.breach("answer_wrong", "%+v", q)
		}
	} else if r.settled(q.From) && (want == "" || q.Code != want) {
		if anyTwin(q.Node, q.Peer) && (q.Code == "unreachable" || q.Code == "peer_timeout") {
			v.counts["excused: a twin's request"]++
			return
		}
		v.breach("request_failed", "node %d got %d %s from node %d at %v, for an answer that is %s", q.Node, q.Status, q.Code, q.Peer, q.To, q.Manner)
	}
}

// streamed reports whether a node had handed a block to any reader before a moment.
func (r *record) streamed(node int, b block, by moment) bool {
	return slices.ContainsFunc(r.Reads, func(a *reader) bool {
		return slices.ContainsFunc(a.Events, func(e event) bool { return e.Node == node && e.block == b && e.At < by && e.delivers() })
	})
}

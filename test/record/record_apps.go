package main

import (
	"fmt"
	"slices"
)

// applications is the part of the record that -apps adds.
type applications struct {
	Rulings     map[string]moment // when a judge first gave a verdict on an item, by ruling
	Judged      []event           // the blocks that judges were asked about
	Offered     []heardMessage    // the messages that judges were asked about
	Posts       []post
	SubnetPosts []post
	Changes     []*change
	Stays       []*stay
	Requests    []request
	Served      []served
	Searches    []search
	Glimpses    []glimpse
}

func ruling(node int, verdict, item string) string { return fmt.Sprint(node, " ", verdict, " ", item) }
func voteItem(serial int) string                   { return fmt.Sprint("vote ", serial) }
func messageItem(serial int) string                { return fmt.Sprint("message ", serial) }

// ruled reports whether a node's judge had given a verdict on an item by a moment.
func (r *record) ruled(node int, verdict, item string, by moment) bool {
	at, ok := r.Rulings[ruling(node, verdict, item)]
	return ok && at <= by
}

// rejected reports whether a node's judge had rejected a version of a number by a moment.
func (r *record) rejected(node, key int, seq uint64, by moment) bool {
	return slices.ContainsFunc(r.Judged, func(e event) bool { return e.Key == key && e.Seq == seq && r.ruled(node, reject, e.String(), by) })
}

// settled reports whether a moment is so long after the faults that topics and streams have to work again. The limit is this check's own.
func (r *record) settled(at moment) bool { return at > r.Calm+reach }

// anyTwin reports whether one of the nodes shares its key. Such nodes keep ending each other's sessions, and a stream may fail when its session ends.
func anyTwin(nodes ...int) bool {
	return slices.ContainsFunc(nodes, func(n int) bool { return slices.Contains(twins, n) })
}

// post is one request with the messages First to First+Count-1.
type post struct {
	Node         int
	Topic        string
	First, Count int
	From, To     moment
	Status       int
}

// heardMessage has the Serial -1 if its bytes, topic or ID are wrong.
type heardMessage struct {
	Node, Serial int
	At           moment
	From         []int // the nodes that have the key which passed it on
}

// request is one call of a peer's service. Sent, Want and Got are hashes.
type request struct {
	Serial, Node, Peer int
	Manner             manner
	Block              block `json:",omitzero"` // what an archive was asked for
	Sent, Want, Got    string
	From, To           moment
	Status             int
	Code               string
}

// served is a request as a node's program got it.
type served struct {
	Node, Serial int
	Callers      []int // the nodes that have the caller's key
	Got          string
}

// search is one list of providers. An unknown key is -1.
type search struct {
	Node  int
	From  moment
	Found []int
}

// glimpse is a short stream of votes with window=true.
type glimpse struct {
	Node     int
	From, To moment // From is when it was open
	Serials  []int
}

package main

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// subnets are the topics that nodes take up and leave while they run.
var subnets = []string{"subnet-0", "subnet-1", "subnet-2", "subnet-3"}

// stay is one stream of a subnet, from when it was open until it ended or its client began to leave.
type stay struct {
	Node     int
	Topic    string
	From, To moment
	Messages []heardMessage
	// Outlived says that the stream stayed open after the node had answered that it had left.
	Outlived bool
}

// roam subscribes to one subnet after another, and reads each for some seconds.
func (n *node) roam(ctx context.Context, rng *rand.Rand) {
	for pause(ctx, upTo(rng, time.Second)) {
		s := &stay{Node: n.index, Topic: pick(rng, subnets...), From: forever, To: forever}
		path, lasts := "/v1/topics/"+s.Topic, upTo(rng, 4*reach)
		if n.old.Load() || n.call(2*time.Second, http.MethodPut, path, nil).status != http.StatusNoContent {
			continue
		}
		n.w.edit(func(r *record) { r.Stays = append(r.Stays, s) })
		open, end := context.WithCancel(context.Background())
		go func() {
			defer end()
			for name, got := range n.stream(open, http.MethodGet, "/v1/events/topics/"+s.Topic, nil) {
				switch name {
				case "open":
					n.w.edit(func(*record) { s.From = n.w.now() })
				case "message":
					m := n.messageOf(s.Topic, got.message)
					n.w.edit(func(*record) { s.Messages = append(s.Messages, m) })
				}
			}
			n.w.edit(func(*record) { s.To = min(s.To, n.w.now()) })
		}()
		if !pause(ctx, lasts) {
			return // and the stream goes on until its node stops
		}
		n.w.edit(func(*record) { s.To = min(s.To, n.w.now()) })
		if n.call(12*time.Second, http.MethodDelete, path, nil).status == http.StatusNoContent && pause(open, recovery) {
			n.w.edit(func(*record) { s.Outlived = true })
		}
		end()
	}
}

// postOnSubnets posts about once a second, whether or not the node reads the subnet.
func (n *node) postOnSubnets(ctx context.Context, rng *rand.Rand) {
	for pause(ctx, upTo(rng, 2*time.Second)) {
		if n.old.Load() {
			continue
		}
		p := post{Node: n.index, Topic: pick(rng, subnets...), First: n.w.serials(1), Count: 1, From: n.w.now()}
		p.Status = n.call(7*time.Second, http.MethodPost, "/v1/topics/"+p.Topic+"?wait=1s", messageData(p.Topic, p.First)).status
		p.To = n.w.now()
		n.w.edit(func(r *record) { r.SubnetPosts = append(r.SubnetPosts, p) })
	}
}

// stays checks the streams of subnets. After the faults, each is owed what was posted while it was open, and no post is refused meanwhile.
func (v *verdict) stays(r *record, trace func(heardMessage)) {
	for _, s := range r.Stays {
		v.counts["stays on subnets"]++
		if s.Outlived {
			v.breach("stream_outlived", "node %d left %s at %v, and its stream stayed open", s.Node, s.Topic, s.To)
		}
		heard := map[int]bool{}
		for _, m := range s.Messages {
			if trace(m); heard[m.Serial] {
				v.breach("message_repeated", "node %d streamed message %d again at %v", s.Node, m.Serial, m.At)
			}
			heard[m.Serial] = true
		}
		for _, p := range r.SubnetPosts {
			// A node behind sentries has a subnet only while one of them does.
			if p.Topic != s.Topic || !r.settled(p.From) || p.From < s.From || s.To < p.To+reach || junkMessage(p.First) ||
				slices.Contains([]int{p.Node, s.Node}, validator) {
				continue
			}
			switch v.counts["messages owed on subnets"]++; {
			case heard[p.First]:
			case anyTwin(p.Node, s.Node):
				v.counts["excused: a twin's message"]++
			case p.Status != http.StatusAccepted:
				v.breach("post_refused", "node %d answered a post on %s with %d at %v, while node %d read it", p.Node, p.Topic, p.Status, p.To, s.Node)
			default:
				v.breach("message_lost", "node %d never streamed message %d, which node %d posted on %s at %v", s.Node, p.First, p.Node, p.Topic, p.To)
			}
		}
	}
}

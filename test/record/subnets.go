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

// unread is a topic to which no node subscribes.
const unread = "unread"

// change is one request to subscribe to a subnet, or to leave it.
type change struct {
	Node             int
	Topic            string
	Subscribes, Done bool
	From, To         moment
}

// change subscribes with PUT or leaves with DELETE, and reports whether the node says that it has.
func (n *node) change(patience time.Duration, method, topic string) bool {
	c := &change{Node: n.index, Topic: topic, Subscribes: method == http.MethodPut, From: n.w.now(), To: forever}
	n.w.edit(func(r *record) { r.Changes = append(r.Changes, c) })
	done := n.call(patience, method, "/v1/topics/"+topic, nil).status == http.StatusNoContent
	n.w.edit(func(*record) { c.To, c.Done = n.w.now(), done })
	return done
}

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
		lasts := upTo(rng, 4*reach)
		if !n.change(2*time.Second, http.MethodPut, s.Topic) {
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
		if n.change(12*time.Second, http.MethodDelete, s.Topic) && pause(open, recovery) {
			n.w.edit(func(*record) { s.Outlived = true })
		}
		end()
	}
}

// postOnSubnets posts about once a second, whether or not the node reads the subnet.
func (n *node) postOnSubnets(ctx context.Context, rng *rand.Rand) {
	for pause(ctx, upTo(rng, 2*time.Second)) {
		n.postOn(pick(rng, subnets...))
	}
}

func (n *node) postOn(topic string) {
	p := post{Node: n.index, Topic: topic, First: n.w.serials(1), Count: 1, From: n.w.now()}
	p.Status = n.call(7*time.Second, http.MethodPost, "/v1/topics/"+p.Topic+"?wait=1s&subscriber=true", messageData(p.Topic, p.First)).status
	p.To = n.w.now()
	n.w.edit(func(r *record) { r.SubnetPosts = append(r.SubnetPosts, p) })
}

// postUnread posts about every 10 s where nobody reads.
func (n *node) postUnread(ctx context.Context, rng *rand.Rand) {
	for pause(ctx, upTo(rng, reach)) {
		n.postOn(unread)
	}
}

// subscriptions checks that a node's status follows its last change for as long as it keeps its disk, and that no post is accepted with nowhere to go.
func (v *verdict) subscriptions(r *record) {
	for i, c := range r.Changes {
		until := forever
		if next := slices.IndexFunc(r.Changes[i+1:], func(o *change) bool { return o.Node == c.Node && o.Topic == c.Topic }); next >= 0 {
			until = r.Changes[i+1+next].From
		}
		wrong := slices.IndexFunc(r.Sights, func(s sight) bool {
			return c.Done && s.Node == c.Node && s.From > c.To && s.To < until && slices.Contains(s.Subnets, c.Topic) != c.Subscribes
		})
		if wrong >= 0 && !r.suffered(c.Node, diskLost, c.From, r.Sights[wrong].To) {
			v.breach("subscription_wrong", "node %d had %v at %v, after %+v", c.Node, r.Sights[wrong].Subnets, r.Sights[wrong].To, *c)
		}
		v.counts["changes of topics"] += count(c.Done)
	}
	for _, p := range r.SubnetPosts {
		if p.Topic == unread && p.Status == http.StatusAccepted {
			v.breach("post_vanished", "node %d accepted a post at %v on a topic that nobody reads", p.Node, p.To)
		}
		v.counts["posts that nobody reads, refused"] += count(p.Topic == unread && p.Status == http.StatusServiceUnavailable)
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
			case p.Status == http.StatusServiceUnavailable && p.Node == s.Node && slices.Contains(r.WithoutUDP, p.Node):
				v.counts["posts of a lone reader on TCP, refused"]++ // as they must be. Any other reader's stay would count it.
			case p.Status != http.StatusAccepted:
				v.breach("post_refused", "node %d answered a post on %s with %d at %v, while node %d read it", p.Node, p.Topic, p.Status, p.To, s.Node)
			default:
				v.breach("message_lost", "node %d never streamed message %d, which node %d posted on %s at %v", s.Node, p.First, p.Node, p.Topic, p.To)
			}
		}
	}
}

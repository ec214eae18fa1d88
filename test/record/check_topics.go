package main

import (
	"net/http"
	"slices"
	"time"
)

// remembered is how long a node takes equal bytes for one message.
const remembered = 2 * time.Minute

// messages checks what judges and streams got on topics against the posts.
func (v *verdict) messages(r *record) {
	posts := map[int][]post{}
	for _, p := range r.Posts {
		if !slices.Contains([]int{0, http.StatusAccepted, http.StatusTooManyRequests, http.StatusServiceUnavailable}, p.Status) || r.settled(p.From) && p.Status != http.StatusAccepted {
			v.breach("post_refused", "node %d answered a sound post with %d at %v", p.Node, p.Status, p.To)
		}
		for i := range p.Count {
			posts[p.First+i] = append(posts[p.First+i], p)
		}
	}
	for _, p := range r.SubnetPosts {
		posts[p.First] = append(posts[p.First], p)
	}
	// mayHave reports whether a node had posted a message, or had its judge's consent, or needs none.
	mayHave := func(node int, m heardMessage) bool {
		return node == subscribers[0] || r.ruled(node, accept, messageItem(m.Serial), m.At) ||
			slices.ContainsFunc(posts[m.Serial], func(p post) bool { return p.Node == node && p.From <= m.At })
	}
	trace := func(m heardMessage) {
		if len(posts[m.Serial]) == 0 {
			v.breach("message_invented", "node %d had message %d at %v, which nobody posted", m.Node, m.Serial, m.At)
		} else if !slices.ContainsFunc(m.From, func(from int) bool { return mayHave(from, m) }) {
			v.breach("message_unjudged", "node %d had message %d at %v from %v, which had not accepted it", m.Node, m.Serial, m.At, m.From)
		}
	}
	v.stays(r, trace)
	for _, m := range r.Offered {
		trace(m)
	}
	for _, l := range r.Lives {
		heard := map[int]moment{}
		for _, m := range l.Messages {
			v.counts["message events"]++
			if trace(m); !mayHave(l.Node, m) {
				v.breach("message_unjudged", "node %d streamed message %d at %v, which its judge had not accepted", l.Node, m.Serial, m.At)
			}
			if at, again := heard[m.Serial]; again && m.At < at+remembered {
				v.breach("message_repeated", "node %d streamed message %d at %v and %v", l.Node, m.Serial, at, m.At)
			}
			heard[m.Serial] = m.At
		}
		if slices.Contains(subscribers, l.Node) {
			v.spread(r, l, posts, heard)
		}
	}
}

// spread checks that a subscriber got what was first posted well after the faults. Topics are best effort, so it only counts what was missed before.
func (v *verdict) spread(r *record, l *life, posts map[int][]post, heard map[int]moment) {
	for serial, all := range posts {
		p := all[0]
		if junkMessage(serial) || slices.Contains(subnets, p.Topic) || p.Topic == unread || p.Status != http.StatusAccepted || p.From < l.Listening || l.To < p.To+reach {
			continue
		}
		_, got := heard[serial]
		if r.settled(p.From) {
			if v.counts["messages owed"]++; !got && anyTwin(p.Node, l.Node) {
				v.counts["excused: a twin's message"]++
			} else if !got {
				v.breach("message_lost", "node %d never streamed message %d, which node %d posted at %v", l.Node, serial, p.Node, p.To)
			}
		} else if r.together(p.From-time.Second, p.To+reach, path(p.Node, l.Node)...) {
			v.counts["messages amid faults"]++
			v.counts["messages amid faults, missed"] += count(!got)
		}
	}
}

package main

import (
	"net/http"
	"slices"
	"time"
)

const (
	// voteWindow is the documented time for which a vote may travel.
	voteWindow = 5 * time.Second
	// quickRestart is how old a vote may be when a stream of the whole window opens, and still be owed to it.
	quickRestart = 2 * time.Second
	// smallBlock is the least that a block counts as in the upload bounds.
	smallBlock = 64_000
)

// votes checks promise 5: never twice, never from before the node's start, and no loss between healthy nodes.
func (c *checker) votes() {
	// since is when trouble begins to excuse a node: a window before the vote, or when it last said that it was ready.
	since := func(node int, v cast) moment {
		from := v.From - voteWindow
		for _, r := range c.Readies {
			if r.Node == node && r.At <= v.From {
				from = max(from, r.At)
			}
		}
		return from
	}
	// calm tells whether neither node had trouble, and nothing parted them, for a window round the vote.
	calm := func(node int, v cast) bool {
		_, atNode := c.troubled(node, v.Voter, since(node, v), v.To+voteWindow)
		_, atVoter := c.troubled(v.Voter, -1, since(v.Voter, v), v.To+voteWindow)
		return !atNode && !atVoter
	}
	heard := map[int][]bool{}
	for _, h := range c.Hearings {
		if h.Window {
			continue
		}
		if heard[h.Node] == nil {
			heard[h.Node] = make([]bool, len(c.Casts))
		}
		var started moment
		for _, s := range c.Starts {
			if s.Node == h.Node && s.At <= h.From {
				started = s.At
			}
		}
		for _, id := range h.Votes {
			c.Checked["votes delivered"]++
			switch {
			case id < 0 || !slices.Contains([]int{0, http.StatusAccepted}, c.Casts[id].Status):
				c.fail(5, "vote_invented", "node %d delivered vote %d, which was refused or never cast", h.Node, id)
				continue
			case heard[h.Node][id]:
				c.fail(5, "vote_twice", "node %d delivered vote %d twice", h.Node, id)
			case c.Casts[id].To < started:
				c.fail(5, "vote_old", "node %d delivered vote %d from before its start", h.Node, id)
			}
			heard[h.Node][id] = true
		}
		for id, v := range c.Casts {
			if v.Status == http.StatusAccepted && v.From > h.From && v.To+voteWindow < h.To && calm(h.Node, v) {
				c.Checked["votes owed"]++
				if !heard[h.Node][id] {
					c.fail(5, "vote_lost", "node %d never delivered the vote that node %d took at %.2f s", h.Node, v.Voter, v.From.Seconds())
				}
			}
		}
	}
	offered, refused := 0, 0
	// A voter that has started may be not ready until it first takes a vote, for the time of a recovery at most.
	// One that woke has 10 s, since it may wait 5 s after its quorum. From that vote on, neither excuses anything.
	firstTaken := map[start]moment{}
	for _, v := range c.Casts {
		var life start
		for _, s := range c.Starts {
			if s.Node == v.Voter && s.At <= v.From {
				life = s
			}
		}
		allowed := recovery
		for _, s := range c.Dozes {
			if s.Node == v.Voter && life.At < s.At && s.At <= v.From {
				left := allowed - (s.At - life.At)
				if firstTaken[life] != 0 {
					left = 0
				}
				life, allowed = s, max(reach, left)
			}
		}
		if firstTaken[life] == 0 && v.Status == http.StatusAccepted {
			firstTaken[life] = v.From
		}
		starting := firstTaken[life] == 0 && v.Status == http.StatusServiceUnavailable && v.From < life.At+allowed
		if _, hit := c.troubled(v.Voter, -1, max(since(v.Voter, v), firstTaken[life]), v.To+voteWindow); !hit && !starting && !v.Excess {
			offered++
			if v.Status != http.StatusAccepted {
				refused++
			}
		}
	}
	if refused*1000 > offered {
		c.fail(5, "votes_refused", "healthy voters refused %d of %d votes", refused, offered)
	}
}

// windows checks the streams of the whole window. Each also owes the votes from shortly before it opened,
// whether or not its node was running then.
func (c *checker) windows() {
	for _, h := range c.Hearings {
		if !h.Window {
			continue
		}
		heard := make([]bool, len(c.Casts))
		for _, id := range h.Votes {
			switch {
			case id < 0 || !slices.Contains([]int{0, http.StatusAccepted}, c.Casts[id].Status):
				c.fail(5, "vote_invented", "node %d delivered vote %d, which was refused, never cast or falsely signed", h.Node, id)
				continue
			case heard[id]:
				c.fail(5, "vote_twice", "one stream of node %d delivered vote %d twice", h.Node, id)
			case c.Casts[id].To+voteWindow+time.Second < h.Asked:
				c.fail(5, "vote_old", "node %d delivered vote %d from before the window", h.Node, id)
			}
			heard[id] = true
		}
		for id, v := range c.Casts {
			end := max(v.To, h.From) + voteWindow
			if v.Status != http.StatusAccepted || v.From < h.From-quickRestart || end > h.To {
				continue
			}
			// The outage of the start that the stream followed is closed within a second of it.
			_, atNode := c.troubled(h.Node, v.Voter, max(v.From-voteWindow, h.From+time.Second), end)
			_, atVoter := c.troubled(v.Voter, -1, v.From-voteWindow, end)
			if atNode || atVoter || c.parted(h.Node, v.Voter, v.From-voteWindow, end) {
				continue
			}
			if c.Checked["votes owed to a whole window"]++; v.To < h.Asked {
				c.Checked["votes owed from before a stream"]++
			}
			if !heard[id] {
				c.fail(5, "window_lost", "the stream that node %d opened at %.2f s lacks the vote that node %d took at %.2f s",
					h.Node, h.From.Seconds(), v.Voter, v.From.Seconds())
			}
		}
	}
}

// voteIDs checks that each vote has one ID on all nodes, and shares it with no other.
func (c *checker) voteIDs() {
	taken := map[string]bool{"": true}
	for vote, ids := range c.VoteIDs {
		c.Checked["vote IDs"]++
		if len(ids) > 1 || taken[ids[0]] {
			c.fail(5, "vote_id", "vote %d has the IDs %q, and not one of its own", vote, ids)
		}
		taken[ids[0]] = true
	}
}

// uploads checks promise 4. The height that a relay was handed cannot be seen, so all its buckets count.
func (c *checker) uploads() {
	for _, u := range c.Uploads {
		c.Checked["uploads"]++
		unit := float64(max(u.Size, smallBlock))
		var relays, relayed, wire, claimed float64
		for node, s := range u.Nodes {
			wire += float64(s.Wire)
			claimed += float64(s.Live + s.Repair + s.Other)
			data := float64(s.Wire - s.Other)
			if pushed := (data - float64(s.Repair)) / unit; pushed > float64(c.Beta*s.Buckets) {
				c.fail(4, "node_bound", "node %d, with %d buckets, pushed %.2f sizes of a block of %d bytes", node, s.Buckets, pushed, u.Size)
			}
			if node != u.Producer && s.Live+s.Repair > 0 {
				relays++
				relayed += data / unit
			}
		}
		if relayed > relays*float64(c.Beta+2) {
			c.fail(4, "relay_mean", "%.0f relays sent %.2f sizes each of a block of %d bytes", relays, relayed/relays, u.Size)
		}
		// The nodes' own split into classes is used above, so their total has to be true.
		if wire > claimed*1.05+smallBlock || claimed > wire*1.05+smallBlock {
			c.fail(4, "miscounted", "for a block of %d bytes the nodes counted %.0f bytes, and the wire %.0f", u.Size, claimed, wire)
		}
	}
}

package main

import (
	"net/http"
	"slices"
	"time"
)

const (
	// voteWindow is the documented time for which a vote may travel.
	voteWindow = 5 * time.Second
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
	for _, v := range c.Casts {
		if calm(v.Voter, v) && !v.Excess {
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

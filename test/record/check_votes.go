package main

import (
	"net/http"
	"slices"
	"time"
)

const (
	voteWindow = 5 * time.Second        // how long a vote spreads
	voteLife   = 20 * time.Second       // how long it can be fetched
	voteSlot   = 132 * time.Millisecond // losses are counted by slot, and those of a node's first as from before its start
)

// votes checks the streams of votes against the casts.
func (v *verdict) votes(r *record) {
	heard := v.voteStreams(r)
	var allOwed, allLost int
	for _, l := range r.Lives {
		var owed, lost, known int
		for _, c := range r.Casts {
			if c.From < l.Listening || c.To+voteWindow > l.To {
				continue
			}
			isOwed := r.together(c.From-voteWindow, c.To+voteWindow, path(c.Node, l.Node)...)
			if !isOwed && r.onlyPaused(l, c) {
				isOwed = true
				v.counts["casts owed after a pause"]++
			}
			for serial := c.First; serial < c.First+c.Accepted; serial++ {
				if !l.reads(serial) {
					continue
				}
				missing := !slices.Contains(heard[serial], l)
				wanted := !slices.Contains(judged, l.Node) || !junkVote(c.BySigner, serial)
				owed += count(isOwed && wanted)
				lost += count(isOwed && wanted && missing)
				v.counts["votes owed, to readers of groups"] += count(isOwed && wanted && l.Groups != nil)
				v.counts["votes owed, large"] += count(isOwed && wanted && serial%largeEvery == 0)
				v.counts["votes owed, urgent"] += count(isOwed && wanted && c.Urgent)
				known += count(missing && c.From > l.Listening+voteSlot && survivors(heard[serial]) >= 3)
			}
		}
		allOwed, allLost = allOwed+owed, allLost+lost
		if lost*100 > owed {
			v.breach("votes_lost", "node %d, started at %v, missed %d of %d votes", l.Node, l.From, lost, owed)
		}
		if l.To != forever || l.Groups != nil { // a reader of groups may be told of a time, and no count
			continue
		}
		v.counts["votes lost to faults"] += known
		if known > l.Counted && l.Uncounted > 0 {
			v.counts["excused: no census"]++
		} else if known > l.Counted {
			v.breach("votes_uncounted", "node %d, started at %v, missed %d votes that its peers had, and counted %d", l.Node, l.From, known, l.Counted)
		}
	}
	v.counts["votes owed"], v.counts["votes owed and lost"] = allOwed, allLost
	if allLost*1000 > allOwed {
		v.breach("votes_lost", "all nodes together missed %d of %d votes", allLost, allOwed)
	}
	v.waitedVotes(r, heard)
	v.voteReports(r, heard)
}

// onlyPaused reports whether one pause, which is always under 15 s, is all that stood between a cast and a reader while the votes could be fetched.
func (r *record) onlyPaused(l *life, c cast) bool {
	from, to := c.From-voteWindow, c.To+voteLife
	i := slices.IndexFunc(r.Faults, func(f *fault) bool { return f.Kind == paused && f.Nodes[0] == l.Node && f.From <= to && f.To >= from })
	if i < 0 || l.Node == c.Node || l.To < to {
		return false
	}
	others := record{Faults: slices.Delete(slices.Clone(r.Faults), i, i+1)}
	return others.together(from, to, path(c.Node, l.Node)...)
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// survivors counts the processes that ran to the end, and so can tell others what they missed.
func survivors(lives []*life) (n int) {
	for _, l := range lives {
		n += count(l.To == forever)
	}
	return n
}

// voteStreams checks each vote that a stream had, and returns who heard which.
func (v *verdict) voteStreams(r *record) map[int][]*life {
	casts := map[int]cast{}
	for _, c := range r.Casts {
		v.counts["casts refused with 429"] += count(c.Status == http.StatusTooManyRequests)
		if slices.Contains(lasting, c.Status) {
			v.breach("refused", "node %d answered a sound cast with %d at %v", c.Node, c.Status, c.To)
		}
		unknown := c.Status == 0 || c.Status == http.StatusServiceUnavailable && c.Accepted == 0 && r.suffered(c.Node, down, c.From, c.To)
		for i := range max(c.Accepted, c.Count*count(unknown)) {
			casts[c.First+i] = c
		}
	}
	heard, ids, serials := map[int][]*life{}, map[int]string{}, map[string]int{}
	for _, l := range r.Lives {
		for _, vote := range l.Votes {
			v.counts["vote events"]++
			c, sent := casts[vote.Serial]
			id, seen := ids[vote.Serial]
			_, taken := serials[vote.ID]
			switch {
			case !sent:
				v.breach("vote_invented", "node %d streamed vote %d, which was refused or never cast", l.Node, vote.Serial)
			case !l.reads(vote.Serial):
				v.breach("vote_group", "node %d streamed vote %d, which is of another group", l.Node, vote.Serial)
			case vote.Unproven:
				v.breach("vote_unproven", "node %d streamed vote %d with a false proof", l.Node, vote.Serial)
			case slices.Contains(heard[vote.Serial], l):
				v.breach("vote_repeated", "node %d streamed vote %d twice", l.Node, vote.Serial)
			case seen && id != vote.ID || !seen && taken:
				v.breach("vote_id", "node %d gave vote %d the ID %s", l.Node, vote.Serial, vote.ID)
			case c.Status != 0 && c.To < l.From:
				v.breach("vote_stale", "node %d, started at %v, streamed vote %d of %v", l.Node, l.From, vote.Serial, c.To)
			}
			heard[vote.Serial], ids[vote.Serial], serials[vote.ID] = append(heard[vote.Serial], l), vote.ID, vote.Serial
		}
	}
	return heard
}

// waitedVotes checks that another node streamed each vote whose cast waited for a peer, unless that peer's stream may have missed it.
func (v *verdict) waitedVotes(r *record, heard map[int][]*life) {
	for _, c := range r.Casts {
		if !c.Wait || c.Status != http.StatusAccepted {
			continue
		}
		v.counts["casts that waited"]++
		unseen := slices.ContainsFunc(r.Lives, func(l *life) bool {
			return l.Node != c.Node && l.From < c.To && l.To > c.From && (l.Listening > c.From || l.To < c.To+time.Second) &&
				!r.parted(c.Node, l.Node, c.From, c.To)
		})
		for serial := c.First; serial < c.First+c.Count && !unseen; serial++ {
			if !slices.ContainsFunc(heard[serial], func(l *life) bool { return l.Node != c.Node }) && !r.heldUnread(c, serial) {
				v.breach("vote_unheld", "node %d said at %v that a peer holds vote %d, which none streamed", c.Node, c.To, serial)
			}
		}
	}
}

// heldUnread reports whether a partition may have left a vote only with peers that do not read its group.
func (r *record) heldUnread(c cast, serial int) bool {
	mayHold := func(l *life) bool {
		return !l.reads(serial) && l.From < c.To && l.To > c.From && !r.parted(c.Node, l.Node, c.From, c.To)
	}
	isOwed := func(l *life) bool {
		return l.Node != c.Node && l.reads(serial) && !slices.Contains(judged, l.Node) && l.Listening < c.From && l.To > c.To+voteWindow &&
			r.together(c.From-voteWindow, c.To+voteWindow, path(c.Node, l.Node)...)
	}
	return r.any(c.From, c.To, func(f *fault) bool { return f.Kind == cut }) && slices.ContainsFunc(r.Lives, mayHold) && !slices.ContainsFunc(r.Lives, isOwed)
}

// windows checks that a stream with window=true had each vote once that was under 5 s old, and that its node had streamed before.
func (v *verdict) windows(r *record) {
	castAt := map[int]moment{}
	for _, c := range r.Casts {
		for i := range c.Count {
			castAt[c.First+i] = c.From
		}
	}
	for _, g := range r.Glimpses {
		got := map[int]bool{}
		for _, serial := range g.Serials {
			if got[serial] {
				v.breach("vote_repeated", "the window of node %d had vote %d twice at %v", g.Node, serial, g.From)
			}
			got[serial] = true
		}
		for _, l := range r.Lives {
			if l.Node != g.Node || l.To < g.To || r.suffered(g.Node, down, g.From, g.To) || r.suffered(g.Node, paused, g.From, g.To) {
				continue
			}
			for _, vote := range l.Votes {
				if vote.At < g.From && castAt[vote.Serial] > g.From-voteWindow {
					if v.counts["votes owed to windows"]++; !got[vote.Serial] {
						v.breach("window_missed", "the window of node %d at %v lacked vote %d of %v", g.Node, g.From, vote.Serial, castAt[vote.Serial])
					}
				}
			}
		}
	}
}

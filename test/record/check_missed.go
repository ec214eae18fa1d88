package main

import (
	"net/http"
	"slices"
	"time"
)

const (
	tellTime = 30 * time.Second // after which a stream has been told of a lost vote
	// readSlack is how long an event may take from its node to the record.
	readSlack = 4 * time.Second
	// clockSlack allows for the wall clock's drift from the record's.
	clockSlack = 10 * time.Millisecond
)

func (m missedVotes) covers(c cast) bool {
	return m.From <= c.To+clockSlack && m.To >= c.From-clockSlack
}

// voteReports checks what streams said of late and missed votes.
func (v *verdict) voteReports(r *record, heard map[int][]*life) {
	for _, l := range r.Lives {
		v.lateMarks(r, l)
		v.exactCounts(r, l, heard)
		if l.To == forever {
			v.lossesTold(r, l, heard)
		}
	}
}

func (v *verdict) lateMarks(r *record, l *life) {
	for _, vote := range l.Votes {
		age := vote.At - vote.Signed
		v.counts["votes marked late"] += count(vote.Late)
		if vote.Late && age < voteWindow-clockSlack || !vote.Late && age > voteWindow+readSlack && !r.suffered(l.Node, paused, vote.Signed, vote.At) {
			v.breach("late_wrong", "node %d streamed vote %d after %v, with late=%v", l.Node, vote.Serial, age, vote.Late)
		}
	}
}

// exactCounts checks that a stream lacks as many votes as its exact counts say, in their times.
func (v *verdict) exactCounts(r *record, l *life, heard map[int][]*life) {
	exact := slices.DeleteFunc(slices.Clone(l.Missed), func(m missedVotes) bool { return !m.Exact })
	var told, lacked int
	for _, m := range exact {
		told += m.Count
	}
	for _, c := range r.Casts {
		if !slices.ContainsFunc(exact, func(m missedVotes) bool { return m.covers(c) }) {
			continue
		}
		signed := c.Accepted
		if c.Status == 0 || c.Status == http.StatusServiceUnavailable { // any may have left before the node went
			signed = c.Count
		}
		for serial := c.First; serial < c.First+signed; serial++ {
			lacked += count(l.reads(serial) && !slices.Contains(heard[serial], l))
		}
	}
	if v.counts["votes told as missed, exactly"] += told; told > lacked {
		v.breach("missed_wrong", "node %d, started at %v, told of exactly %d missed votes, and lacks %d of their times", l.Node, l.From, told, lacked)
	}
}

// lossesTold checks that a stream's reports cover the time of each vote that it lacks and three others had, and that they count
// at least those for which none says that the number is unknown.
func (v *verdict) lossesTold(r *record, l *life, heard map[int][]*life) {
	last := r.Calm
	for _, s := range r.Sights {
		last = max(last, s.To)
	}
	var silent, countable, told int
	for _, c := range r.Casts {
		if c.From <= l.Listening+voteSlot || c.To+tellTime > last {
			continue
		}
		covered := slices.ContainsFunc(l.Missed, func(m missedVotes) bool { return m.covers(c) })
		unknown := slices.ContainsFunc(l.Missed, func(m missedVotes) bool { return m.Count == 0 && m.covers(c) })
		for serial := c.First; serial < c.First+c.Accepted; serial++ {
			wanted := l.reads(serial) && (!slices.Contains(judged, l.Node) || !junkVote(c.BySigner, serial))
			if wanted && !slices.Contains(heard[serial], l) && survivors(heard[serial]) >= 3 {
				silent, countable = silent+count(!covered), countable+count(covered && !unknown)
			}
		}
	}
	for _, m := range l.Missed {
		told += m.Count
	}
	v.counts["votes told as missed"] += told
	if silent > 0 || told < countable {
		v.breach("votes_untold", "node %d, started at %v, missed %d votes whose time no report covers, and was told of %d of %d others", l.Node, l.From, silent, told, countable)
	}
}

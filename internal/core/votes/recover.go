package votes

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/core/peer"
	"github.com/larkcast/larkcast/internal/core/tree/route"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// wantsWhileShedding is how often a slot is asked for while tallies cannot be expected to agree.
const wantsWhileShedding = 2

// recovery finds and fetches the votes that the push missed. A poll is a tally and is answered with one,
// so each side fetches from the other: a vote spreads even from a holder that nobody would ask.
type recovery struct {
	env    *env.Env
	table  peer.Table
	probe  func(*peer.Peer)
	out    *sender
	roll   *roll
	window *window
	load   *load
	intake *intake

	timer  *env.Timer
	polled env.Time // when the latest round was
	polls  []poll   // that await their answers
	// failures counts the polls since the last round that led nowhere. Each is replaced by two, so a node
	// on the small side of a partition finds its side long before its table shows it.
	failures int
	// stalls counts the fetches in a row that were left unanswered. Each adds a poll to a round, so a run of
	// mute peers takes little more of the window than one.
	stalls int
	// Each answered poll may begin a fetch, beside those under way, so no peer can hold up the next.
	fetches map[*peer.Peer]*fetch
	budget  env.Bucket // seconds of fetching
}

type poll struct {
	peer *peer.Peer
	left env.Time
}

// fetch is the wants that one tally caused.
type fetch struct {
	runs     int // answers that have yet to end
	owed     int // votes that the peer has and this node lacks, by the counts
	got      int // new votes so far
	answered bool
	timer    *env.Timer
}

func newRecovery(c Config, out *sender, roll *roll, w *window, l *load, in *intake) *recovery {
	r := &recovery{env: c.Env, table: c.Table, probe: c.Probe, out: out, roll: roll, window: w, load: l, intake: in}
	r.fetches = map[*peer.Peer]*fetch{}
	r.timer = c.Env.After(time.Duration(c.Env.Rand.Int64N(int64(eagerPoll))), r.round)
	return r
}

// ripeEnd returns the first slot whose votes may still be on their way.
func (r *recovery) ripeEnd() uint64 {
	return before(r.window.now(), r.load.pushTime()) >> slotBits
}

// pause returns the time between polls while little is missing.
func (r *recovery) pause() time.Duration { return calmPoll + calmTicks*r.load.tick() }

// many reports whether some missing votes are more than links lose all the time. A relay has then failed, and the
// next poll is not to wait.
func (r *recovery) many(missing int) bool {
	return missing >= int(usualLoss*r.load.rate*r.pause().Seconds())
}

// wait returns how long a peer may take to answer.
func (r *recovery) wait(p *peer.Peer) time.Duration {
	return p.Timeout() + answerSlack
}

// round polls one contact, and more for those that failed. They come from the whole table, since the
// neighbourhood lacks the same votes when a relay above it fails.
func (r *recovery) round() {
	now := r.env.Now()
	r.window.expire()
	r.intake.losses.expire(r.intake.waiting)
	r.load.measure()
	r.polls = slices.DeleteFunc(r.polls, func(p poll) bool {
		if now < p.left+r.wait(p.peer) {
			return false
		}
		if p.peer.Heard <= p.left && !p.peer.Suspect() && !p.peer.Gone {
			r.failures++
			p.peer.Missed(now)
			r.probe(p.peer)
		}
		return true
	})
	if len(r.polls)+len(r.fetches) == 0 && now-r.polled >= eagerPoll {
		r.stalls /= 2
	}
	contacts, extra := r.table.Within(ident.Subtree{}), min(2*r.failures+min(r.stalls, maxStalls), maxPolls)
	r.polled, r.failures = now, 0
	switch {
	case len(r.roll.keys) == 0:
		r.timer.Reset(Window)
		return
	case len(contacts) == 0:
		r.timer.Reset(eagerPoll)
		return
	}
	switch {
	case r.intake.behind(): // nothing will be fetched, and the answer serves only to count what is lost
		extra = 0
		r.timer.Reset(idlePoll)
	case extra+len(r.polls)+len(r.fetches) > 0:
		r.timer.Reset(eagerPoll)
	default:
		r.timer.Reset(r.pause())
	}
	tally := r.window.tally(r.ripeEnd())
	tally.Poll = true
	var asked []*peer.Peer
	// The first is from a few neighbouring contacts, so that suspects get their turn where all are suspect.
	from := r.env.Rand.IntN(max(1, len(contacts)-pollSample+1))
	for among := contacts[from:min(from+pollSample, len(contacts))]; len(asked) <= extra; among = contacts {
		p := pick(r.env, among, asked, pollWeight)
		if p == nil {
			break
		}
		if len(asked) == 0 && !p.Usable(now) {
			extra = max(extra, 1) // a suspect's turn must not cost that of the few peers that answer
		}
		asked, r.polls = append(asked, p), append(r.polls, poll{p, now})
		r.out.send(p, rankControl, tally)
	}
}

// pollWeight favours the near, and the fast only as far as an answer needs speed. Claims of more would
// draw all polls to the peers that claim it.
func pollWeight(p *peer.Peer) float64 {
	const enough = 100 * wire.Mbit
	return min(route.Uplink(p), enough) / (p.RTT + nearEnough).Seconds()
}

// compare asks a peer for the slots in which its tally shows that it may have more, oldest first.
func (r *recovery) compare(from *peer.Peer, tally *wire.VoteTally) {
	first, end := r.window.oldest(), r.ripeEnd()
	if i := slices.IndexFunc(r.polls, func(p poll) bool { return p.peer == from }); i >= 0 && !tally.Poll {
		r.polls = slices.Delete(r.polls, i, i+1)
		// No vote passes between two nodes whose clocks are a window apart, as if they were parted.
		if theirs := tally.First + uint64(len(tally.Slots)); max(theirs, end)-min(theirs, end) > micros(Window)>>slotBits {
			r.failed()
		} else if len(tally.Slots)+r.window.count+len(r.polls)+r.failures == 0 {
			r.timer.Reset(idlePoll)
		}
	} else if len(r.fetches) == 0 {
		end -= min(end, micros(r.pause())>>slotBits) // until then the node's own polls have their turn
	} else {
		return
	}
	if r.fetches[from] != nil || from.Banned(r.env.Now()) || !r.mayFetch() {
		return
	}
	salt, owed, waiting := r.env.Rand.Uint32(), 0, r.intake.waiting(end)
	halfGone, pressing := before(r.window.now(), Window/2)>>slotBits, false
	var filters []wire.SlotFilter
	for i, theirs := range tally.Slots {
		index := tally.First + uint64(i)
		if index < first || index >= end || theirs.Count == 0 {
			continue
		}
		s := cmp.Or(r.window.slot(index), &slot{})
		if !r.differs(s, waiting[index], theirs) {
			continue
		}
		lacking := max(0, int(theirs.Count)-s.count-len(waiting[index]))
		if !r.afford(lacking) {
			break
		}
		owed += lacking
		pressing = pressing || lacking > 0 && index < halfGone // calm polls would have few more tries
		s.wants++
		ids := slices.AppendSeq(make([]uint64, 0, s.count+len(waiting[index])), maps.Keys(waiting[index]))
		for vote := range s.all() {
			ids = append(ids, vote.ShortID())
		}
		filters = append(filters, filtersOf(index, ids, salt)...)
	}
	wants := wantsOf(filters, salt, r.load.ceiling)
	if len(wants) > 0 {
		r.fetches[from] = &fetch{runs: len(wants), owed: owed, timer: r.env.After(r.wait(from), func() { r.endFetch(from) })}
		if pressing || r.many(owed) {
			r.timer.Within(max(r.polled+eagerPoll-r.env.Now(), 0))
		}
		r.out.send(from, rankControl, wants...)
	}
}

// differs reports whether a peer's sum of a slot is worth a want. Votes that wait to be verified count as
// had, so that they are not fetched again and recovery need not wait for them. A forgery among them hides
// the vote that it copies only until then.
func (r *recovery) differs(s *slot, waiting idSet, theirs wire.SlotSum) bool {
	ours := s.sum
	for id := range waiting {
		ours.Count, ours.Sum = ours.Count+1, ours.Sum+uint32(id)
	}
	s.agreed = s.agreed || s.sum == theirs
	switch {
	case theirs == s.sum || theirs == ours:
		return false
	case theirs.Count < ours.Count && (s.agreed || len(waiting) > 0): // the peer is the one that lags
		return false
	}
	return !r.load.shedding() || s.wants < wantsWhileShedding
}

// mayFetch reports whether the node has room for more votes than the push brings.
func (r *recovery) mayFetch() bool {
	_, down := r.out.uplink.Rates()
	return !r.intake.behind() && !r.out.waits(relayBacklog) && r.load.peakBytes < down*pushedShare
}

// afford charges votes that are to be fetched to the downlink's share and to maxFetch.
func (r *recovery) afford(votes int) bool {
	seconds := float64(votes) * max(1.0/maxFetch, r.linkSeconds())
	return r.budget.Take(r.env.Now(), min(seconds, fetchBurst/2), 1, fetchBurst)
}

// refund returns to maxFetch the votes that were asked for and have not come. Otherwise mute peers would
// slow the node's fetching below the rate of the votes. The downlink's share stays charged, as they may yet come.
func (r *recovery) refund(votes int) {
	seconds := float64(votes) * max(0, 1.0/maxFetch-r.linkSeconds())
	r.budget.Take(r.env.Now(), -seconds, 1, fetchBurst)
}

// linkSeconds returns how long one vote takes on the downlink's share for fetching.
func (r *recovery) linkSeconds() float64 {
	_, down := r.out.uplink.Rates()
	return float64(r.window.meanSize()) / (down * fetchShare)
}

// answered notes a part of a peer's answer to a want.
func (r *recovery) answered(from *peer.Peer, fresh int, more bool) {
	f := r.fetches[from]
	if f == nil {
		return
	}
	if f.answered, f.got = true, f.got+fresh; !more {
		f.runs--
	}
	if f.runs == 0 {
		r.endFetch(from)
	} else if fresh > 0 {
		f.timer.Reset(answerSlack)
	}
}

func (r *recovery) endFetch(from *peer.Peer) {
	f, now := r.fetches[from], r.env.Now()
	switch {
	case f.got > 0:
		from.Class().Observe(now, 1, 1)
		r.stalls = 0
		if r.many(f.got) { // there may be more where the push lost these
			r.timer.Within(max(r.polled+minPoll-now, minPoll/5))
		}
	case f.owed > 0 && !f.answered:
		from.Blame(now)
		from.Class().Observe(now, 1, 0)
		r.stalls++
		r.timer.Within(max(r.polled+minPoll-now, 0))
	}
	r.refund(max(0, f.owed-f.got))
	f.timer.Stop()
	delete(r.fetches, from)
}

func (r *recovery) failed() {
	r.failures++
	r.timer.Within(max(r.polled+eagerPoll-r.env.Now(), 0))
}

package votes

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// False tallies can add to the count of losses no more than the capacity, after a burst of lossSeconds of it.
const lossSeconds = rationSeconds + 1

// A node asks for up to censusRate rows of its peers' censuses a second, after a burst of censusBurst. A question counts as
// questionRows more. More counts the losses of a long partition sooner, and takes more of a network that loses votes all the time.
const censusRate, censusBurst, questionRows = 1000, 4000, 100

// losses counts the votes that peers had and that never reached this node, because the push missed them and
// recovery did not make up for it. Operators and readers are told the count: nothing is decided by it.
//
// A slot is compared with peers' tallies until it is closed, when only owed votes of it can still be delivered. Its period
// is compared with peers' pasts from then on, which finds the losses that the node was not there to see. Where a peer had
// other votes in a period than this node, they are also compared voter by voter.
//
// Invariant: each vote is among those that came at most once. Noted twice, it would hide the loss of another.
type losses struct {
	env      *env.Env
	asker    *ask.Asker
	out      *sender
	window   *window
	voterSet *voterSet
	table    peer.Table
	// reporter tells readers.
	reporter *reporter
	// accounts does all this for the readers that name groups.
	accounts *accounts
	elders   elders
	// lacks is told of slots in which votes are missing that peers may have.
	lacks func(first, last uint64)
	ring  [ringSlots]slotCounts
	// settled is what became known of the latest closed slots that had votes. A clock that is set back opens them again, and peers' tallies
	// then show those votes too. Where peers have forgotten them, the period shows the losses that this hides, unless those peers have restarted.
	settled [ringSlots]settledSlot
	// counted is charged with the losses that are counted.
	counted env.Bucket
	// asked is charged with the rows that peers are asked for.
	asked   env.Bucket
	dropped dropped
	// unsettled is the first slot that was open, or had votes in a queue, at the last expiry.
	unsettled uint64
	// unmarked is the periods in which the last run lost its power, until they are marked in the census.
	unmarked []uint64
	// startUnheard says that no poll was answered in the first Window, and startForgotten that none was while peers
	// kept the Window before the start. They then have only totals of that time.
	startUnheard, startForgotten bool
}

// slotCounts is how many votes of one slot came here, held or dropped, and the most that a peer has had.
type slotCounts struct {
	index      uint64
	came, most int
	// unlisted of those that came were dropped because their voter is not listed, and have not been fetched since.
	unlisted int
	// dropped is the same for every other cause.
	dropped int
}

// settledSlot is how many votes of a closed slot came here or were counted as lost.
type settledSlot struct {
	index uint64
	votes int
}

// of returns the counts of a slot. It begins none for a slot that is outside the window, or was so at the node's start.
func (l *losses) of(index, wall uint64) *slotCounts {
	c := &l.ring[index%ringSlots]
	if c.index == index {
		return c
	}
	if l.closed(index, wall) || index < before(l.window.heldStart(), Window)>>slotBits || index > (wall+micros(Window))>>slotBits {
		return nil
	}
	l.close(c) // some of its votes may be queued, so its period is left to show its losses
	c.index = index
	return c
}

// closed reports whether it is time to count a slot's losses. An owed slot from before the node's first period stays open,
// since no later comparison would find them. Other slots from before the start wait for the first answer to a poll.
func (l *losses) closed(index, wall uint64) bool {
	if w := l.window; !w.answered && !w.narrow() && index >= w.firstUntold() && index < w.heldStart()>>slotBits && !w.owesReaders(index) {
		return false
	}
	return index < before(wall, Window+grace)>>slotBits && (periodOf(index) >= periodOf(l.window.heldStart()>>slotBits) || !l.window.owesReaders(index))
}

// step is how far a genuine vote has come.
type step uint8

const (
	kept         step = iota // it is in the window
	keptAfterAll             // it is, though it was counted as dropped while it waited
	accepted
	rejected
)

// castTooLongAgo is the cause for an own vote that no peer would take any more. It is counted as drop_vote_no_time,
// and enters the census, so that peers count it too.
const castTooLongAgo env.Counter = ""

// onSeen notes a step of a genuine vote.
func (l *losses) onSeen(vote *wire.Vote, step step, wall uint64) {
	switch step {
	case kept:
		l.held(vote, wall)
	case keptAfterAll:
		l.regained(vote, wall)
	case accepted:
		l.window.census.accepted(vote)
		l.accounts.judged(vote, judge.Accept)
	case rejected:
		l.env.Count("drop_vote_invalid")
		l.accounts.judged(vote, judge.Reject)
	}
}

// onDropped notes a vote that the node goes without, unless it comes again.
func (l *losses) onDropped(vote *wire.Vote, cause env.Counter, wall uint64) {
	switch cause {
	case castTooLongAgo:
		l.env.Count("drop_vote_no_time")
		l.reporter.gone(Lost, vote, false, ByVote)
		l.came(vote, wall, true)
		l.window.census.accepted(vote)
		l.window.strand(vote)
	case "drop_vote_deferred":
		l.env.Count(cause)
		l.reporter.gone(Deferred, vote, l.window.early(vote, l.window.start()), ByVote)
		l.accounts.judged(vote, judge.NotYet)
	default:
		l.drop(vote, cause, wall)
	}
}

// drop counts a vote that came, may be genuine and is not held, once for all its copies.
func (l *losses) drop(vote *wire.Vote, cause env.Counter, wall uint64) {
	if l.dropped.find(vote) != notDropped {
		l.env.Count("votes_duplicate")
		return
	}
	index, unlisted := vote.Time>>slotBits, cause == "drop_vote_unlisted_voter"
	c, record := l.of(index, wall), droppedUntimely
	known := !unlisted && (c == nil && l.knownAlready(vote, wall) || c != nil && l.window.mayHaveEvicted(vote))
	if known || l.came(vote, wall, l.voterSet.lists(tagOf(&vote.Voter))) {
		record = droppedCounted
	}
	// Lists need not change together, so nothing is amiss until the vote can no longer be fetched.
	switch {
	case known:
	case c != nil && unlisted:
		record = droppedUnlisted
		c.unlisted++
	case c != nil:
		c.dropped++
	case record == droppedCounted && !unlisted:
		l.reporter.lost(index, 1)
	case unlisted || l.window.unowed(vote):
	case vote.Time > wall: // a clock is wrong
		l.reporter.gone(Lost, vote, false, ByVote)
	case vote.Time >= l.window.start() && (l.window.narrow() || vote.Time < before(l.window.heldStart(), Window)): // that time is the accounts' alone
	default: // a clock is wrong, unless peers could still have had the vote at the node's start. The accounts find it too.
		l.reporter.gone(Lost, vote, vote.Time < l.window.heldStart() && vote.Time > before(l.window.heldStart(), retention), ByCensus)
	}
	if cause == "drop_vote_outside_window" && vote.Time < wall && !l.window.mayHaveForgotten(vote) {
		l.lacks(index, index)
	}
	if known {
		l.env.Count("votes_duplicate")
	} else if record != droppedUnlisted {
		l.env.Count(cause)
	}
	l.dropped.add(l.env.Now(), vote, record)
}

// knownAlready reports whether a vote that is dropped after its slot was closed is to be left out of the losses. It takes the place of one
// that peers' counts have shown, if there is any. One that may be a copy of a delivered vote is left to those counts.
func (l *losses) knownAlready(vote *wire.Vote, wall uint64) bool {
	period := periodOf(vote.Time >> slotBits)
	if vote.Time >= wall || period < l.firstPeriod() {
		return false
	}
	if s := l.window.census.sheet(period); s.mayHaveCounted(vote) {
		s.droppedLate++
		return true
	}
	return l.window.mayHaveForgotten(vote)
}

// held notes a vote that is now in the window.
func (l *losses) held(vote *wire.Vote, wall uint64) {
	record := l.dropped.find(vote)
	switch {
	case record != notDropped && record != droppedUntimely:
	case l.of(vote.Time>>slotBits, wall) == nil:
		l.cameLate(vote)
	default:
		l.came(vote, wall, true)
	}
	if record == notDropped {
		return
	}
	switch c := l.of(vote.Time>>slotBits, wall); {
	case c != nil && record == droppedUnlisted && c.unlisted > 0:
		c.unlisted--
	case record == droppedCounted:
		l.regained(vote, wall)
	default:
		l.env.Count("votes_regained")
	}
}

// regained notes that a vote which came, and was counted as dropped, is in the window after all.
func (l *losses) regained(vote *wire.Vote, wall uint64) {
	l.env.Count("votes_regained")
	if c := l.of(vote.Time>>slotBits, wall); c != nil && c.dropped > 0 {
		c.dropped--
	} else {
		l.reporter.regained(vote)
	}
}

// cameLate notes an owed vote that is held after its slot was closed. It takes the place of one that was counted as lost, if there is any.
func (l *losses) cameLate(vote *wire.Vote) {
	period := periodOf(vote.Time >> slotBits)
	if s := l.window.census.sheet(period); s.mayHaveCounted(vote) {
		s.counted--
		l.env.Count("votes_regained")
		l.reporter.regained(vote)
	} else {
		l.window.known.add(period, 1)
	}
	l.window.census.cameLate(vote)
}

// came adds a vote to those that came, and reports whether its time is one for which counts are kept.
func (l *losses) came(vote *wire.Vote, wall uint64, listed bool) bool {
	index := vote.Time >> slotBits
	c := l.of(index, wall)
	switch {
	case c != nil:
		c.came++
	case vote.Time < wall && periodOf(index) >= l.firstPeriod():
		l.window.known.add(periodOf(index), 1)
	default:
		return false
	}
	if listed {
		l.window.census.came(vote)
	} else if c != nil { // forgeries must not fill the sheets of the whole past at once
		l.window.census.cameUnlisted(vote)
	}
	return true
}

// told notes how many votes a peer has. A private peer knows only what this node has told it, and so does not vouch for a period.
func (l *losses) told(tally *wire.VoteTally, vouches bool) {
	wall, census := l.window.now(), &l.window.census
	first := before(l.window.heldStart(), Window) >> slotBits
	for i, sum := range tally.Slots {
		if c := l.of(tally.First+uint64(i), wall); c != nil && c.index >= first {
			c.most = max(c.most, int(min(uint64(sum.Count), uint64(lossSeconds*l.window.most))))
		}
	}
	l.window.answered = l.window.answered || !tally.Poll
	l.window.hear(tally)
	if vouches {
		l.quiet(tally.FirstPeriod, uint64(tally.Quiet))
	}
	for i, theirs := range tally.Periods {
		period, theirs := tally.FirstPeriod+uint64(i), l.window.credible(theirs)
		if !l.ended(period) {
			continue
		}
		s, recalled := census.sheet(period), l.window.recalls(tally, period)
		sameVoters := !recalled && i < len(tally.Digests) && tally.Digests[i] == s.digest && !s.erased
		// A sentry that agrees may be cut off, and restart before it has told anyone. Holders that are newer than a period hear of it only by polls.
		if sameVoters && !l.table.BehindSentries() && !s.stranded {
			l.window.unshown = slices.DeleteFunc(l.window.unshown, func(p uint64) bool { return p == period })
		}
		if !tally.Poll && i < len(tally.Digests) && (tally.Digests[i] != 0 || theirs == 0) {
			l.disagrees(period, tally.Digests[i])
		}
		s.compared = s.compared || vouches && !recalled && (theirs == 0 || sameVoters)
		l.count(period<<periodBits, lastSlotOf(period), theirs-l.window.credible(l.window.known.counts[period]))
	}
}

// quiet notes that so many periods before end had no votes to lose.
func (l *losses) quiet(end, periods uint64) {
	for ago := range periods {
		if period := end - 1 - ago; l.ended(period) {
			l.window.census.sheet(period).compared = true
			l.disagrees(period, 0)
		}
	}
}

// disagrees recalls a period if a peer's census of it lacks votes of this node's: one that has been read, and still differs.
// The peers that agreed before may have been cut off with the node, and have restarted since.
func (l *losses) disagrees(period uint64, digest uint32) {
	if s := l.window.census.sheet(period); s.digest != 0 && s.digest != digest && !s.isNews(digest) && !l.window.recent(period) {
		l.window.recall(period)
	}
}

// uncompared returns how much of the run no peer's census has covered, so that losses in it may be uncounted.
// It leaves out the last Window of the periods that have ended, for which the first polls are still to come.
func (l *losses) uncompared() (span time.Duration) {
	first, _ := l.window.periods()
	end := periodOf(before(l.window.now(), 2*Window+grace) >> slotBits)
	for period := max(first, l.reporter.aloneUntil); period < end; period++ {
		if s := l.window.census.sheets[period]; s == nil || !s.compared {
			span += periodLength
		}
	}
	return span
}

// firstPeriod returns the first period whose losses are counted by its totals.
func (l *losses) firstPeriod() uint64 {
	first, _ := l.window.periods()
	if start := l.window.heldStart(); l.startForgotten && first == periodOf(start>>slotBits) {
		return periodOf(before(start, Window) >> slotBits)
	}
	return first
}

// ended reports whether a period's totals count, and all its votes that came have left the queues.
func (l *losses) ended(period uint64) bool {
	_, end := l.window.periods()
	return period >= l.firstPeriod() && period < min(end, periodOf(l.unsettled)) && !l.hasOpenSlot(period)
}

// forwards reports whether a period is from before those whose losses are counted, and peers may still count them.
func (l *losses) forwards(period uint64) bool {
	_, end := l.window.periods()
	return period < l.firstPeriod() && !l.window.recent(period) && end-period <= keptPeriods
}

// mayForward is like forwards, but takes in the recent periods on a narrow node, whose polls vouch for none.
func (l *losses) mayForward(period uint64) bool {
	_, end := l.window.periods()
	return l.forwards(period) || l.window.narrow() && period < end && l.window.recent(period)
}

// sheetToCompare returns the sheet with which a tally's digest of a period is compared, or nil if there is none.
// Once a period is forwarded, every peer's counts of it are taken in, so that its voter learns what it has missed too.
func (l *losses) sheetToCompare(tally *wire.VoteTally, period uint64) *sheet {
	switch w := l.window; {
	case l.ended(period):
		return w.census.sheet(period)
	case l.forwards(period) && (tally.Poll || w.forwarded.censuses[period] != nil):
		return w.forwarded.sheet(period)
	}
	return nil
}

// hasOpenSlot reports whether a slot from before the start has yet to add its counts to a period. Later ones close in time.
func (l *losses) hasOpenSlot(period uint64) bool {
	for index := period << periodBits; index <= min(lastSlotOf(period), l.window.heldStart()>>slotBits); index++ {
		if l.ring[index%ringSlots].index == index {
			return true
		}
	}
	return false
}

// enquire asks a peer about the periods in which its tally shows other votes than this node had.
func (l *losses) enquire(from *peer.Peer, tally *wire.VoteTally) {
	var news []uint64
	for i, digest := range tally.Digests {
		period := tally.FirstPeriod + uint64(i)
		if digest == 0 {
			continue
		}
		if s := l.sheetToCompare(tally, period); s != nil && s.isNews(digest) {
			news = append(news, period)
		}
	}
	// Periods on which no two peers agree must not take every turn.
	l.env.Rand.Shuffle(len(news), func(i, j int) { news[i], news[j] = news[j], news[i] })
	for _, period := range news {
		if !l.mayAsk(from, l.sheetToCompare(tally, period)) {
			break
		}
		l.ask(from, period, 0, !l.window.recalls(tally, period))
	}
}

// mayAsk charges a question about a sheet, and reports whether it is within the limits.
func (l *losses) mayAsk(p *peer.Peer, s *sheet) bool {
	return l.asker.HasRoom(p) && l.asked.Take(l.env.Now(), float64(min(questionRows+len(s.rows), censusBurst)), censusRate, censusBurst)
}

// mediate passes the census of one period between two holders that cannot reach each other, so that each counts the other's votes.
// It takes the latest that has ended.
func (l *losses) mediate(a, b *peer.Peer) {
	w := l.window
	_, end := w.periods()
	period := end - 1
	if !l.mayAsk(a, w.forwarded.sheet(period)) {
		return
	}
	l.ask(a, period, 0, false)
	if l.mayAsk(b, w.forwarded.sheet(period)) {
		l.ask(b, period, 0, false)
	}
	l.env.After(idlePoll, func() {
		poll := &wire.VoteTally{Poll: true, First: w.oldestTallied(), Groups: w.groups}
		if w.forwarded.show(poll, period); w.narrow() && len(poll.Periods) > 0 {
			l.out.send(a, rankControl, poll)
			l.out.send(b, rankControl, poll)
		}
	})
}

// ask asks a peer for a page of its census, once: the next tally that differs asks again.
func (l *losses) ask(to *peer.Peer, period uint64, first uint32, vouches bool) {
	ask.Ask(l.asker, to, ask.Question[*wire.VoteCensus]{
		Tries: 1, Delay: answerSlack,
		Send: func() { l.out.send(to, rankControl, &wire.VoteCensusWant{Period: period, From: first}) },
		Answer: func(page *wire.VoteCensus) ask.Outcome {
			// A page does not name its question, and one whose answer was lost may still be open.
			fits := page.Period == period && (len(page.Voters) == 0 || page.Voters[0].Voter >= first)
			if fits && l.read(page, first, vouches) && page.Next > first {
				l.ask(to, period, page.Next, vouches)
			}
			return ask.CompleteIf(fits)
		},
	})
}

// read takes in a page of a peer's census from the voter first on, and counts the losses that it shows of the node's run.
// It reports whether the next page is of use.
func (l *losses) read(page *wire.VoteCensus, first uint32, vouches bool) bool {
	if !l.ended(page.Period) && !l.mayForward(page.Period) {
		return false
	}
	s := l.merge(page.Period, slices.DeleteFunc(slices.Clone(page.Voters), func(c wire.VoterCount) bool { return c.Voter < first }))
	if !l.ended(page.Period) { // of two sides that never compared their counts, each lacks the other's votes
		s.stranded, s.witnessed = s.stranded || s.otherSide(page.Witnessed), cmp.Or(s.witnessed, page.Witnessed)
	}
	if s.stranded = s.stranded || page.Stranded; page.Next == 0 {
		s.noteRead(page.Digest)
		s.compared = s.compared || vouches && !s.erased && page.Digest != 0
	}
	return !s.erased
}

// merge takes in a peer's counts of a period that has ended or is forwarded, and returns the sheet that has them now.
func (l *losses) merge(period uint64, counts []wire.VoterCount) *sheet {
	census, ended := &l.window.census, l.ended(period)
	if !ended {
		census = l.window.forwarded.begin(period, census)
	}
	s := census.sheet(period)
	for _, theirs := range counts {
		switch {
		case l.voterSet.lists(theirs.Voter):
			census.merge(s, theirs)
		case theirs.Voter == unknownVoter && census.mark(s) && ended:
			l.reporter.report(Loss{Kind: Unknown, From: timeOfPeriod(period), To: timeOfPeriod(period+1) - 1})
		}
	}
	if ended {
		l.doubtRefused(period, s)
		l.count(period<<periodBits, lastSlotOf(period), min(s.missed, l.window.credible(math.MaxUint32))-s.counted)
	}
	return s
}

// regroup is told that the node takes other groups. It notes the votes that come all the time, and compares them only as a holder.
func (l *losses) regroup() {
	for i := range l.ring {
		l.ring[i].most = 0
	}
	l.startUnheard, l.startForgotten = false, false
	l.reporter.swept, l.reporter.sweeps = periodOf(l.window.heldStart()>>slotBits), nil
}

// expire counts the losses of the slots in which no vote can be delivered any more. waiting gives the votes
// of the slots before some end that are still queued. Their slots stay open until they have left the queues.
// It then reports the losses that are final. firstQueued is the first slot with a vote in any queue.
func (l *losses) expire(waiting func(end uint64) map[uint64]idSet, firstQueued uint64) {
	wall := l.window.now()
	open := before(wall, Window+grace) >> slotBits
	queued := waiting(open)
	l.unsettled = open
	for index := range queued {
		l.unsettled = min(l.unsettled, index)
	}
	for i := range l.ring {
		c := &l.ring[i]
		if c.index == 0 || !l.closed(c.index, wall) || len(queued[c.index]) > 0 {
			continue
		}
		lost := c.most - c.came - l.settledIn(c.index)
		for lost > 0 && !l.counted.Take(l.env.Now(), float64(lost), float64(l.window.most), float64(lossSeconds*l.window.most)) {
			lost /= 2
		}
		l.count(c.index, c.index, lost)
		l.settle(c.index, lost)
		l.close(c)
	}
	if w := l.window; !w.answered && !w.narrow() && !w.filling() && l.reporter.aloneUntil == 0 {
		if !l.startUnheard {
			l.reporter.unknownBeforeStart(Window)
		}
		l.startUnheard, l.startForgotten = true, w.oldestKept() > before(w.heldStart(), Window)>>slotBits
	}
	l.markInherited()
	l.dropped.expire(l.env.Now())
	l.window.forwarded.keep(l.mayForward)
	l.reporter.flush(firstQueued)
	if !l.window.narrow() {
		l.reporter.sweep(periodOf(min(open, max(l.unsettled, l.window.oldestKept()))))
	}
	l.accounts.round()
}

// close adds a slot's counts to its period's, and empties it.
func (l *losses) close(c *slotCounts) {
	l.window.known.add(periodOf(c.index), c.came)
	l.settle(c.index, c.came)
	if c.unlisted > 0 {
		l.env.Add("drop_vote_unlisted_voter", c.unlisted)
	}
	l.reporter.lost(c.index, c.dropped)
	*c = slotCounts{}
}

// settle notes votes of a slot that is being closed.
func (l *losses) settle(index uint64, votes int) {
	if votes > 0 {
		l.settled[index%ringSlots] = settledSlot{index, l.settledIn(index) + votes}
	}
}

// settledIn returns how many votes of a slot were settled before the clock was set back.
func (l *losses) settledIn(index uint64) int {
	if s := l.settled[index%ringSlots]; s.index == index {
		return s.votes
	}
	return 0
}

// count counts votes that were lost in the slots from first to last: one, or a whole period. Those from before
// the node's start are counted apart, since its last run may have delivered them.
func (l *losses) count(first, last uint64, lost int) {
	if lost <= 0 {
		return
	}
	l.window.known.add(periodOf(last), lost)
	s := l.window.census.sheet(periodOf(last))
	s.counted, s.countedIn = s.counted+lost, s.countedIn|(slotBit(last)<<1-slotBit(first))
	l.reporter.lost(last, lost)
	l.lacks(first, last)
	if last <= l.window.heldStart()>>slotBits {
		l.env.Add("drop_vote_before_start", lost)
	} else {
		l.env.Add("drop_vote_never_came", lost)
	}
}

// keptDrops bounds each of the two maps of dropped votes to about 1 MB. Fewer count some copies in a flood.
const keptDrops = 48 << 10

// dropRecord says what was done about a vote's first drop.
type dropRecord uint8

const (
	notDropped dropRecord = iota
	// droppedUntimely: it is counted, and its time is one for which no count of arrivals is kept.
	droppedUntimely
	// droppedCounted: it is counted, and is among the votes that came.
	droppedCounted
	// droppedUnlisted: it is among the votes that came, and is counted when its slot closes.
	droppedUnlisted
)

// dropped remembers the votes that were dropped, so that their copies are not counted too. A vote is
// remembered for as long as it can be delivered, while there is room. The zero value is empty.
type dropped struct {
	young, old map[uint64]dropRecord
	// since is when young was begun, and latest when it was last added to.
	since, latest env.Time
}

// dropID names a vote by its signature, time and voter, since the vote of an unlisted voter has no ID.
func dropID(vote *wire.Vote) uint64 {
	return binary.BigEndian.Uint64(vote.Sig[:]) ^ vote.Time ^ uint64(tagOf(&vote.Voter))<<32
}

func (d *dropped) find(vote *wire.Vote) dropRecord {
	id := dropID(vote)
	return max(d.young[id], d.old[id])
}

// add notes a vote that find does not know.
func (d *dropped) add(now env.Time, vote *wire.Vote, record dropRecord) {
	if d.young == nil || len(d.young) >= keptDrops || now-d.since > retention {
		*d = dropped{young: map[uint64]dropRecord{}, old: d.young, since: now}
	}
	d.young[dropID(vote)], d.latest = record, now
}

// expire forgets all once none can be delivered. Every vote that is kept is looked up here.
func (d *dropped) expire(now env.Time) {
	if now-d.latest > Window+retention {
		*d = dropped{}
	}
}

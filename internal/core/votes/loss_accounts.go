package votes

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// summedPeriods is for how long votes are known by group: over an hour, in 2 MB.
	summedPeriods = 1 << 10
	// A holder is asked for its accounts every accountPause, or every hearingPause while a period is in doubt.
	accountPause, hearingPause = 2 * time.Second, 400 * time.Millisecond
	// mostRuns is how many stretches with different groups one holder is asked about at a time. The last takes in the rest of the page.
	mostRuns = 8
)

// accounts finds the losses of the readers that name groups. A census cannot: it does not say of which group a vote was that nobody near had.
//
// So the node asks holders what they had of its groups in each period, and whether their census shows them to lack any vote at all.
// It asks again for as long as it runs, since a holder learns what the other side of a partition cast only when that is over.
//
// Invariant: a period in which groups were read is reported as Unknown, unless most of the holders in each hearing
// lack nothing. Every period has one, and each doubt begins another. Whatever a holder had beyond this node is reported as Lost.
type accounts struct {
	env      *env.Env
	window   *window
	losses   *losses
	interest *interest

	named wire.Groups
	// Some reader has read all since allSince, or that is Never. allFrom is the period by the clock of that time, which a suspend does not move.
	allSince env.Time
	allFrom  uint64
	// had is the accepted votes of the latest summedPeriods.
	had          map[uint64]*groupSums
	latest       *groupSums
	latestPeriod uint64

	periods map[uint64]*account
	// passed is the latest period that has been looked at, and open are those that have a hearing.
	passed uint64
	open   []uint64

	turns   int
	asked   []*peer.Peer // the latest
	askedAt env.Time
}

// account is what is known of the named groups in one period.
type account struct {
	groups wire.Groups
	// most is the most votes that a holder has had.
	most, reported int
	// rejected and deferred are the votes that came, and that the application did not accept. Holders may or may not have.
	rejected, deferred wire.SlotSum
	// due is when the hearing ends, or zero if there is none. agrees has the latest word of each holder in it, with nil for this node.
	due    env.Time
	agrees map[*peer.Peer]bool
	// offset is the wall clock's in the period. repassed says that the clock has been set back into it, so no count holds.
	offset   int64
	repassed bool
	// heard says that it has had a hearing, and unknown that it has been reported as such.
	heard, unknown bool
}

// refused returns how many votes came that the application did not accept.
func (a *account) refused() int { return int(a.rejected.Count + a.deferred.Count) }

// witnesses returns how many holders agree with the node in the hearing, and how many do not.
func (a *account) witnesses() (agreeing, doubting int) {
	for _, agrees := range a.agrees {
		if agrees {
			agreeing++
		}
	}
	return agreeing, len(a.agrees) - agreeing
}

func newAccounts(l *losses, i *interest) *accounts {
	return &accounts{env: l.env, window: l.window, losses: l, interest: i, named: wire.NoGroups, allSince: env.Never, had: map[uint64]*groupSums{}, periods: map[uint64]*account{}}
}

// read takes what readers read. Groups that are new count from the period in which the window begins.
func (as *accounts) read(all bool, named wire.Groups) {
	w := as.window
	as.pass()
	switch {
	case all && as.allSince == env.Never:
		as.allSince, as.allFrom = as.env.Now(), periodOf(w.now()>>slotBits)
	case !all && as.allSince != env.Never:
		if named != wire.NoGroups {
			as.takeOver(min(as.allFrom, periodOf(w.timeOf(as.allSince)>>slotBits)))
		}
		as.allSince = env.Never
	}
	as.named, as.losses.reporter.named = named, named
	as.passed = periodOf(max(before(w.now(), Window), w.start()) >> slotBits)
	as.pass()
}

// takeOver accounts for all groups from a period up to now. A reader of all may have gone on to name some, and the census will stop counting.
func (as *accounts) takeOver(first uint64) {
	w := as.window
	now := periodOf(w.now() >> slotBits)
	for period := max(first, now-min(now, keptPeriods)); period <= now; period++ {
		if a := as.periods[period]; a == nil || a.due == 0 && !a.unknown {
			told := cmp.Or(w.census.sheets[period], &sheet{}).reported
			as.periods[period] = &account{groups: wire.AllGroups, reported: told, offset: w.offset(), heard: true}
		} else {
			a.groups, a.most, a.agrees = wire.AllGroups, 0, nil
		}
	}
}

// pass begins the accounts of the periods up to the present one.
func (as *accounts) pass() {
	w := as.window
	now, offset := periodOf(w.now()>>slotBits), w.offset()
	first := min(as.passed, now)
	if as.passed = now; as.named == wire.NoGroups {
		return
	}
	if now-first > keptPeriods {
		as.report(Unknown, 0, as.named, first, now-keptPeriods-1)
		first = now - keptPeriods
	}
	for period := first; period <= now; period++ {
		a := as.periods[period]
		if a == nil {
			a = &account{groups: as.named, offset: offset}
			as.periods[period] = a
		}
		if a.offset-offset >= clockStep.Microseconds() || !a.groups.Covers(as.named) {
			*a = account{groups: a.groups.With(as.named), rejected: a.rejected, deferred: a.deferred, due: a.due, repassed: a.repassed || a.offset-offset >= clockStep.Microseconds()}
		}
		a.offset = offset
		as.await(period, a)
	}
	if len(as.periods) > keptPeriods+pagePeriods {
		maps.DeleteFunc(as.periods, func(period uint64, a *account) bool { return a.due == 0 && now-period > keptPeriods })
	}
}

// await begins a period's hearing. It ends when peers have forgotten its votes, and holders have had a Window to be heard.
func (as *accounts) await(period uint64, a *account) {
	if a.due == 0 {
		forgotten := time.Duration(timeOfPeriod(period+1)-as.window.now())*time.Microsecond + retention
		a.due, as.open = as.env.Now()+max(forgotten, Window), append(as.open, period)
	}
}

// judged notes a genuine vote that the application has accepted, or never will.
func (as *accounts) judged(vote *wire.Vote, verdict judge.Verdict) {
	period := periodOf(vote.Time >> slotBits)
	if verdict != judge.Accept {
		switch a, one := as.periods[period], (wire.SlotSum{Count: 1, Sum: uint32(vote.ShortID())}); {
		case a == nil || !a.groups.Takes(vote):
		case verdict == judge.Reject:
			a.rejected = plus(a.rejected, one)
		default:
			a.deferred = plus(a.deferred, one)
		}
		return
	}
	if as.latest == nil || period != as.latestPeriod {
		if as.had[period] == nil {
			if len(as.had) > summedPeriods+pagePeriods {
				maps.DeleteFunc(as.had, func(other uint64, _ *groupSums) bool { return !as.summed(other) })
			}
			as.had[period] = new(groupSums)
		}
		as.latest, as.latestPeriod = as.had[period], period
	}
	as.latest.add(vote, 1)
}

func plus(a, b wire.SlotSum) wire.SlotSum {
	return wire.SlotSum{Count: a.Count + b.Count, Sum: a.Sum + b.Sum}
}

// summed reports whether a period's votes are still known by group.
func (as *accounts) summed(period uint64) bool {
	return periodOf((as.window.now()+micros(Window))>>slotBits)-period <= summedPeriods
}

func (as *accounts) sum(period uint64, groups []byte) wire.SlotSum {
	if had := as.had[period]; had != nil {
		return had.of(groups)
	}
	return wire.SlotSum{}
}

// own returns the node's account of some groups, as a holder.
func (as *accounts) own(period uint64, groups []byte) wire.PeriodAccount {
	s := cmp.Or(as.window.census.sheets[period], &sheet{})
	short := s.reported > 0 || s.lacking > 0
	switch {
	case !as.losses.ended(period) || !short && !as.losses.reporter.vouchedFor(period):
		return wire.PeriodAccount{}
	case !as.summed(period) && short:
		return wire.PeriodAccount{Standing: wire.ShortUnsummed}
	case !as.summed(period):
		return wire.PeriodAccount{Standing: wire.WholeUnsummed}
	case short:
		return wire.PeriodAccount{Standing: wire.Short, Votes: as.sum(period, groups)}
	}
	return wire.PeriodAccount{Standing: wire.Whole, Votes: as.sum(period, groups)}
}

// answer takes in a peer's counts of its own votes, and returns the accounts that it asks for.
func (as *accounts) answer(want *wire.VoteAccountWant) *wire.VoteAccount {
	m, groups := &wire.VoteAccount{Groups: want.Groups, First: want.First}, slices.Collect(want.Groups.All())
	for i := range min(int(want.Periods), pagePeriods) {
		period := want.First + uint64(i)
		var counts []wire.VoterCount
		for _, own := range want.Own {
			if i < len(own.Counts) && own.Counts[i] > 0 {
				counts = append(counts, wire.VoterCount{Voter: own.Voter, Count: own.Counts[i]})
			}
		}
		if len(counts) > 0 && as.losses.ended(period) {
			as.losses.merge(period, counts)
		}
		account, forwarded := as.own(period, groups), as.window.forwarded.sheet(period)
		digest := forwarded.witnessed
		if account.Standing == wire.Whole || account.Standing == wire.Short {
			digest = cmp.Or(as.window.census.sheets[period], &sheet{}).digest
		}
		if forwarded.stranded { // the holders of that time are gone, and some votes may never have reached them
			account = wire.PeriodAccount{Standing: wire.ShortUnsummed}
		}
		m.Periods, m.Digests = append(m.Periods, account), append(m.Digests, digest)
	}
	return m
}

// round gives the verdicts that are due, and asks a holder about the past.
func (as *accounts) round() {
	as.pass()
	now := as.env.Now()
	_, end := as.window.periods()
	var doubted []uint64
	as.open = slices.DeleteFunc(as.open, func(period uint64) bool {
		a := as.periods[period]
		if agreeing, doubting := a.witnesses(); now >= a.due {
			as.decide(period, a)
		} else if !a.unknown && period < end && (doubting > 0 || agreeing == 0 && a.due-now < 2*Window) {
			doubted = append(doubted, period)
		}
		return a.due == 0
	})
	// Holders poll one another, so a voter that has always been one has no counts to tell.
	unpolled := len(as.interest.voters) > 0 && as.interest.serial > 0
	switch {
	case len(doubted) > 0 && now-as.askedAt >= hearingPause:
		last := doubted[as.env.Rand.IntN(len(doubted))] // the page takes in some of its successors, which are likely in doubt too
		for as.periods[last+1] != nil && last+1 < end && as.periods[last+1].groups == as.periods[last].groups && last%(pagePeriods/2) > 0 {
			last++
		}
		as.askAbout(last + 1)
	case now-as.askedAt >= accountPause && (len(as.periods) > 0 || unpolled):
		as.askAbout(as.drawEnd())
	}
}

// run returns the periods of the node's run that have ended.
func (as *accounts) run() (first, end uint64) {
	_, end = as.window.periods()
	return min(max(periodOf(as.window.start()>>slotBits), end-min(end, keptPeriods)), end), end
}

// drawEnd returns where the next page ends: every other time with the latest period, and else anywhere.
func (as *accounts) drawEnd() uint64 {
	first, end := as.run()
	if as.turns++; as.turns%2 == 0 {
		return min(end, first+1+as.env.Rand.Uint64N(end-first+pagePeriods))
	}
	return end
}

func (as *accounts) groupsIn(period uint64) wire.Groups {
	if a := as.periods[period]; a != nil {
		return a.groups
	}
	return wire.NoGroups
}

// askAbout asks one holder about the page of periods before end, in runs that had the same groups.
func (as *accounts) askAbout(end uint64) {
	first, _ := as.run()
	first, as.askedAt = max(first, end-min(end, pagePeriods)), as.env.Now()
	holder := as.nextHolder()
	for runs := 0; runs < mostRuns && first < end; runs++ {
		want := &wire.VoteAccountWant{Groups: as.groupsIn(end - 1), First: end - 1}
		for want.First > first && as.groupsIn(want.First-1) == want.Groups {
			want.First--
		}
		if runs == mostRuns-1 && want.First > first {
			want.First, want.Groups = first, as.lasting(first, end)
		}
		want.Periods, want.Own = uint8(end-want.First), as.ownCounts(want.First, end)
		end = want.First
		switch {
		case holder == nil:
			as.take(nil, want, nil)
		case want.Groups != wire.NoGroups:
			as.ask(holder, want)
		case len(want.Own) > 0: // a voter needs the digests, which come with an account of any group
			want.Groups = wire.GroupsOf(0)
			as.ask(holder, want)
		}
	}
}

// lasting returns the groups that were read throughout the periods that have an account. If there are none it returns those of
// the latest such period, since a holder's standing says something of any group.
func (as *accounts) lasting(first, end uint64) wire.Groups {
	common, latest := wire.AllGroups, wire.NoGroups
	for period := first; period < end; period++ {
		if a := as.periods[period]; a != nil {
			common, latest = common.Common(a.groups), a.groups
		}
	}
	if common == wire.NoGroups || latest == wire.NoGroups {
		return latest
	}
	return common
}

// nextHolder draws a holder, if it can another than the last few. It returns nil if there is none.
func (as *accounts) nextHolder() *peer.Peer {
	holders := as.interest.holders()
	holder := pick(as.env, holders, as.asked, pollWeight)
	if holder == nil || !holder.Usable(as.env.Now()) {
		holder, as.asked = pick(as.env, holders, nil, pollWeight), nil
	}
	as.asked = env.AppendLatest(as.asked, holdersEach, holder)
	return holder
}

// ownCounts returns what the node's keys have cast in some periods.
func (as *accounts) ownCounts(first, end uint64) (all []wire.OwnCounts) {
	for _, voter := range as.interest.voters[:min(len(as.interest.voters), wire.MaxInterestVoters)] {
		own := wire.OwnCounts{Voter: voter, Counts: make([]uint16, end-first)}
		for i := range own.Counts {
			s := cmp.Or(as.window.census.sheets[first+uint64(i)], &sheet{})
			if place, found := s.search(voter); found {
				own.Counts[i] = min(s.rows[place].cast, mostOwnCount)
			}
		}
		if slices.Max(own.Counts) > 0 {
			all = append(all, own)
		}
	}
	return all
}

// mostOwnCount takes two bytes, so that a page of all the node's keys fits in a datagram.
const mostOwnCount = math.MaxUint16 >> 2

func (as *accounts) ask(holder *peer.Peer, want *wire.VoteAccountWant) {
	if !as.losses.asker.HasRoom(holder) {
		return
	}
	ask.Ask(as.losses.asker, holder, ask.Question[*wire.VoteAccount]{
		Tries: 1, Delay: answerSlack,
		Send: func() { as.losses.out.send(holder, rankControl, want) },
		Answer: func(m *wire.VoteAccount) ask.Outcome {
			fits := m.Groups == want.Groups && m.First == want.First
			if fits {
				as.witness(m)
				as.take(holder, want, m.Periods)
			}
			return ask.CompleteIf(fits)
		},
		Unanswered: func() { as.take(nil, want, nil) },
	})
}

// witness keeps the digests of a holder that counted the periods itself. One that is newer has only those which voters have forwarded.
// If such a digest differs, that voter's holders were parted from this node's and have never met them, so the account is made a doubt.
func (as *accounts) witness(m *wire.VoteAccount) {
	first, end := as.run()
	for i, digest := range m.Digests[:min(len(m.Digests), len(m.Periods), pagePeriods)] {
		period, account := m.First+uint64(i), &m.Periods[i]
		if period < first || period >= end || as.losses.ended(period) { // its own census is then the better witness
			continue
		}
		switch s := as.window.census.sheet(period); {
		case account.Standing.Summed():
			s.witnessed, s.accounted = digest, true
		case account.Standing == wire.Uncounted && s.otherSide(digest):
			account.Standing = wire.ShortUnsummed
		}
	}
}

// take weighs a holder's accounts. The node's own stand in for those that it could not give.
func (as *accounts) take(holder *peer.Peer, want *wire.VoteAccountWant, given []wire.PeriodAccount) {
	groups := slices.Collect(want.Groups.All())
	for i := range int(want.Periods) {
		period := want.First + uint64(i)
		a, witness, theirs := as.periods[period], holder, wire.PeriodAccount{}
		if i < len(given) {
			theirs = given[i]
		}
		if a != nil && theirs.Standing == wire.Uncounted {
			witness, theirs = nil, as.own(period, groups)
		}
		if a == nil || theirs.Standing == wire.Uncounted {
			continue
		}
		agrees := theirs.Standing == wire.Whole || theirs.Standing == wire.WholeUnsummed
		if theirs.Standing.Summed() && as.summed(period) && a.groups.Covers(want.Groups) {
			agrees = as.compare(period, a, theirs.Votes, as.sum(period, groups)) && agrees
		}
		if !agrees && !a.unknown {
			as.await(period, a)
		}
		if a.due > 0 && (!agrees || a.groups == want.Groups) { // an account of other groups can only raise a doubt
			if a.agrees == nil {
				a.agrees = map[*peer.Peer]bool{}
			}
			a.agrees[witness] = agrees
		}
	}
}

// compare notes the votes that a holder has had beyond the node's own, in some of an account's groups. It reports whether
// those explain the difference. A holder that has other votes than this node, and no more, was on another side than it.
func (as *accounts) compare(period uint64, a *account, theirs, ours wire.SlotSum) (explained bool) {
	beyond := as.window.credible(theirs.Count) - int(ours.Count)
	if beyond > a.refused()+a.reported {
		a.most = max(a.most, int(as.sum(period, slices.Collect(a.groups.All())).Count)+beyond)
		as.await(period, a)
		as.losses.lacks(period<<periodBits, lastSlotOf(period))
	}
	// Which of the deferred votes a holder's judge has accepted in time is chance.
	return theirs == ours || theirs == plus(ours, a.rejected) || beyond > a.refused() || a.deferred.Count > 0
}

// decide reports what the node lacks of a period, and whether that may not be all.
func (as *accounts) decide(period uint64, a *account) {
	agreeing, doubting := a.witnesses()
	first := !a.heard
	a.due, a.agrees, a.heard = 0, nil, true
	groups := slices.Collect(a.groups.All())
	own := as.own(period, groups).Standing
	if lost := a.most - int(as.sum(period, groups).Count) - a.refused() - a.reported; lost > 0 {
		a.reported += lost
		as.report(Lost, lost, a.groups, period, period)
		if own == wire.Uncounted { // a holder counts by its census
			as.env.Add("drop_vote_never_came", lost)
		}
	}
	if !a.unknown && (a.repassed || doubting >= agreeing && (first || doubting > 0) && own != wire.Whole && period >= as.losses.reporter.aloneUntil) {
		a.unknown = true
		as.report(Unknown, 0, a.groups, period, period)
	}
}

func (as *accounts) report(kind LossKind, votes int, groups wire.Groups, first, last uint64) {
	as.losses.reporter.report(Loss{Kind: kind, Votes: votes, From: timeOfPeriod(first), To: timeOfPeriod(last+1) - 1, Source: ByAccounts, Groups: groups})
}

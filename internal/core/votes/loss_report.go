package votes

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// lastTime is the end of the year 9999, in vote time. A vote that is dropped unverified can claim any time.
const lastTime = 253402300799_999_999

// Loss is some votes that the node has not delivered, and will not.
type Loss struct {
	Kind  LossKind
	Votes int
	// From and To bound the times of the votes, both included.
	From, To uint64
	// Early says that the votes were signed before the node started, or began to take them.
	Early bool
	// Source says who found the loss, which is of votes in Groups.
	Source Source
	Groups wire.Groups
}

// Source is what has found a Loss. The census and the accounts can each find the same votes.
type Source uint8

const (
	// ByCensus losses are of any group. The census counts them while the node takes every vote.
	ByCensus Source = iota
	// ByAccounts losses are of the groups that readers named in that time.
	ByAccounts
	// ByVote losses are of votes that the node has seen, all of one group. Neither of the others counts them.
	ByVote
)

// For returns what a reader of all votes, or of some named groups, is to be told. A count that takes in other groups too says nothing of those.
func (l Loss) For(all bool, named wire.Groups) (told Loss, concerns bool) {
	switch {
	case l.Source == ByCensus || l.Source == ByVote && all:
		return l, all
	case !named.Covers(l.Groups):
		return l.Uncounted(), named.Meets(l.Groups)
	}
	return l, true
}

// Uncounted returns the loss without its count.
func (l Loss) Uncounted() Loss {
	l.Kind, l.Votes = Unknown, 0
	return l
}

// LossKind says how a Loss is known, and so what its count is worth.
type LossKind uint8

const (
	// Deferred votes are genuine, and the application gave no verdict in time. The count is exact.
	Deferred LossKind = iota
	// Lost votes were shown by peers' counts, or dropped before their signatures were checked. The count is an estimate.
	Lost
	// Unknown has no count: no peer has shown what was cast in that time.
	Unknown
)

// reporter tells readers of losses. The counters take a vote as lost at the end of the grace, but it may still be queued, or be
// fetched while peers keep it. So the reporter holds each loss back until then, and takes off the votes that are delivered.
//
// Invariant: each period of the run is either vouched for by a peer's count, or reported as Unknown.
type reporter struct {
	env    *env.Env
	window *window
	missed func(Loss) // may be nil
	held   map[lossKey]heldLoss
	// named is the groups that readers name.
	named wire.Groups

	// The periods before swept have been looked at, and those before a sweep's end are once it is due.
	swept  uint64
	sweeps []sweep
	offset int64 // of the wall clock, at the last sweep
	// Until the period aloneUntil, the node and its private peers were the whole network.
	aloneUntil uint64
}

// lossKey names the losses that are reported as one. period is zero for those whose votes cannot come any more.
type lossKey struct {
	period uint64
	kind   LossKind
	early  bool
	groups wire.Groups
}

// heldLoss is a Loss whose votes are in the slots up to last.
type heldLoss struct {
	Loss
	last uint64
	// until ends the wait for that slot, if the clock is set back.
	until env.Time
}

type sweep struct {
	end uint64
	due env.Time
}

func newReporter(w *window, missed func(Loss)) *reporter {
	return &reporter{env: w.env, window: w, missed: missed, named: wire.NoGroups, held: map[lossKey]heldLoss{}, swept: periodOf(w.start() >> slotBits)}
}

func (r *reporter) early(index uint64) bool { return index < r.window.heldStart()>>slotBits }

// lost notes votes of the slots of one period, up to last. The report covers the whole period,
// since peers' totals do: too high a count in one slot can stand in for a loss in another.
func (r *reporter) lost(last uint64, votes int) {
	if votes <= 0 || r.window.narrow() {
		return
	}
	period := periodOf(last)
	s := r.window.census.sheet(period)
	if s.overReported -= votes; s.overReported < 0 {
		votes, s.overReported = -s.overReported, 0
		s.reported += votes
		loss := Loss{Kind: Lost, Votes: votes, From: timeOfPeriod(period), To: timeOfPeriod(period+1) - 1, Early: r.early(last)}
		r.hold(period, heldLoss{loss, last, r.env.Now() + retention})
	}
}

// gone notes a vote that cannot be delivered any more.
func (r *reporter) gone(kind LossKind, vote *wire.Vote, early bool, source Source) {
	at := min(vote.Time, lastTime)
	loss := Loss{Kind: kind, Votes: 1, From: at, To: at, Early: early}
	if source == ByVote && len(vote.Data) > 0 {
		loss.Source, loss.Groups = ByVote, wire.GroupsOf(vote.Data[0])
	}
	r.hold(0, heldLoss{Loss: loss})
}

func (r *reporter) hold(period uint64, h heldLoss) {
	key := lossKey{period, h.Kind, h.Early, h.Groups}
	if old, found := r.held[key]; found {
		h.Votes += old.Votes
		h.From, h.To = min(h.From, old.From), max(h.To, old.To)
		h.last = max(h.last, old.last)
	}
	r.held[key] = h
}

// regained takes a vote off the losses of its period. If those have been reported, it is taken off the next.
func (r *reporter) regained(vote *wire.Vote) {
	index := vote.Time >> slotBits
	s := r.window.census.sheet(periodOf(index))
	if s.reported == 0 {
		return
	}
	s.reported--
	// A period's total is not early if the node started in it, and stands for the slots that were not counted by themselves.
	for _, early := range [...]bool{index <= r.held[lossKey{periodOf(index), Lost, true, wire.AllGroups}].last, false} {
		key := lossKey{periodOf(index), Lost, early, wire.AllGroups}
		if h := r.held[key]; h.Votes > 0 {
			h.Votes--
			r.held[key] = h
			return
		}
	}
	s.overReported++
}

// flush reports the losses that are final. No vote of a slot before firstQueued waits for the processor.
func (r *reporter) flush(firstQueued uint64) {
	if len(r.held) == 0 {
		return
	}
	w := r.window
	// Any slot of the run may yet be owed. Of those before it, no more will be than are now.
	firstOwed, _ := w.owed()
	fetchable := max(min(firstOwed, w.start()>>slotBits), w.oldestKept())
	var final []Loss
	maps.DeleteFunc(r.held, func(_ lossKey, h heldLoss) bool {
		if h.last >= firstQueued || h.last >= fetchable && r.env.Now() < h.until {
			return false
		}
		if h.Votes > 0 {
			final = append(final, h.Loss)
		}
		return true
	})
	slices.SortFunc(final, func(a, b Loss) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.To, b.To), a.Votes-b.Votes, cmp.Compare(a.Groups, b.Groups))
	})
	for _, loss := range final {
		r.report(loss)
	}
}

func (r *reporter) report(loss Loss) {
	if r.missed == nil {
		return
	}
	r.missed(loss)
	// The accounts begin at the start. Nothing says of which groups the votes before it were.
	if loss.Source == ByCensus && loss.Early && loss.From < r.window.start() && r.named != wire.NoGroups {
		r.missed(Loss{Kind: Unknown, From: loss.From, To: loss.To, Early: true, Source: ByAccounts, Groups: r.named})
	}
}

// pass notes how the node is spending the present period. No peer has answered it since a time.
func (r *reporter) pass(answeredAt env.Time, alone bool) {
	w := r.window
	now, offset := periodOf(w.now()>>slotBits), w.offset()
	if alone {
		r.aloneUntil = now + 1
		return
	}
	s := w.census.sheet(now)
	s.repassed = s.repassed || s.offset != 0 && s.offset-offset >= clockStep.Microseconds()
	s.offset = offset
	if silence := r.env.Now() - answeredAt; silence > Window {
		for period := max(periodOf(before(w.now(), silence)>>slotBits), r.swept); period <= now && now-period < keptPeriods; period++ {
			w.census.sheet(period).unheard = true
		}
	}
}

// vouchedFor reports whether a peer's count has shown all that the node lacks of a period.
func (r *reporter) vouchedFor(period uint64) bool {
	s := r.window.census.sheets[period]
	// Peers that have restarted know nothing of a first pass, and can give back the node's own zero as hearsay.
	return period < r.aloneUntil || s != nil && s.compared && !s.repassed && !s.cutOff && (s.digest != 0 || !s.unheard)
}

// sweep reports the periods for which no peer has vouched within a Window. Those before end can now be compared.
func (r *reporter) sweep(end uint64) {
	w := r.window
	if back := r.offset - w.offset(); back >= clockStep.Microseconds() { // peers can no longer be asked about the latest periods
		r.reportUnknown(periodOf((w.now()+uint64(back))>>slotBits) + 1)
		first, _ := w.periods()
		r.swept, r.sweeps = max(end, first), nil
	}
	r.offset = w.offset()
	if end > r.lastEnd() {
		r.sweeps = append(r.sweeps, sweep{end, r.env.Now() + Window})
	}
	for len(r.sweeps) > 0 && r.sweeps[0].due <= r.env.Now() {
		r.reportUnknown(r.sweeps[0].end)
		r.sweeps = r.sweeps[1:]
	}
}

// doubtsSoon reports whether the latest period of a sweep will be reported within some time, unless a peer vouches for it.
func (r *reporter) doubtsSoon(within time.Duration) bool {
	return !r.window.narrow() && len(r.sweeps) > 0 && r.sweeps[0].due-r.env.Now() <= within && !r.vouchedFor(r.sweeps[0].end-1)
}

func (r *reporter) lastEnd() uint64 {
	if len(r.sweeps) == 0 {
		return r.swept
	}
	return r.sweeps[len(r.sweeps)-1].end
}

// reportUnknown sweeps the periods before end.
func (r *reporter) reportUnknown(end uint64) {
	for r.swept < end {
		first := r.swept
		r.swept = max(first, end-min(end, keptPeriods)) // nothing is known of older ones
		for r.swept < end && !r.vouchedFor(r.swept) {
			if s := r.window.census.sheets[r.swept]; s != nil && s.digest != 0 { // the peers that took its votes may have died with them
				r.window.recall(r.swept)
			}
			r.swept++
		}
		if r.swept > first {
			r.report(Loss{Kind: Unknown, From: timeOfPeriod(first), To: timeOfPeriod(r.swept) - 1})
		}
		r.swept = min(r.swept+1, end)
	}
}

// unknownBeforeStart reports that no peer has shown what was cast in some time before the start.
func (r *reporter) unknownBeforeStart(span time.Duration) {
	start := r.window.heldStart()
	r.report(Loss{Kind: Unknown, From: before(start, span), To: start, Early: true})
}

// vouched cuts a tally for a private peer off at the first recent period for which no peer has vouched to this node.
// That peer can ask nobody else, and would take a sentry's silence about votes for their absence.
func (r *reporter) vouched(t *wire.VoteTally) {
	first, end := r.window.periods()
	from := t.FirstPeriod - uint64(t.Quiet)
	for period := max(first, from, end-min(end, pollPeriods)); period < t.FirstPeriod+uint64(len(t.Periods)); period++ {
		if r.vouchedFor(period) {
			continue
		}
		if period < t.FirstPeriod {
			t.FirstPeriod, t.Quiet = period, uint8(period-from)
		}
		t.Periods, t.Digests = t.Periods[:period-t.FirstPeriod], t.Digests[:period-t.FirstPeriod]
		return
	}
}

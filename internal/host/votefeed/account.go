package votefeed

import (
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// maxApart is how many reports a stream that is not read keeps apart. Further ones widen the latest of their cause.
	maxApart = 16
	// keptFormer is how many of a stream's earlier sets of groups are kept apart. Older ones are joined.
	keptFormer = 64
	// keptCounts is for how many periods with losses a stream remembers what it was told: at least 70 minutes.
	keptCounts = 1 << 10
)

// Cause says why a stream goes without some votes.
type Cause uint8

// The causes. The counts of the first three are exact.
const (
	SlowReader Cause = iota
	TooOld
	Deferred
	Lost
	Unknown
)

var causes = [...]Cause{votes.Deferred: Deferred, votes.Lost: Lost, votes.Unknown: Unknown}

// Missed reports votes that a stream goes without.
type Missed struct {
	Cause Cause
	// Count is zero only for Unknown.
	Count uint64
	// From and To bound the times of the votes, both included.
	From, To uint64
}

// Exact reports whether just so many genuine votes are meant.
func (m Missed) Exact() bool { return m.Cause <= Deferred }

// add counts one more vote.
func (m *Missed) add(vote *wire.Vote) {
	if m.Count == 0 {
		m.From, m.To = vote.Time, vote.Time
	}
	m.merge(Missed{Count: 1, From: vote.Time, To: vote.Time})
}

func (m *Missed) merge(other Missed) {
	m.Count, m.From, m.To = m.Count+other.Count, min(m.From, other.From), max(m.To, other.To)
}

// account decides what one stream is told. The node finds losses by its census while it takes every vote, and by its accounts while
// groups are named. Around a change of groups a period can be in either, or in both.
//
// Invariant: a stream is told of a loss by whichever source finds it, if the stream has read those groups since, or may have taken
// over from one that did. Its count for a period is the greater of the two sources', never their sum.
type account struct {
	former []formerGroups // oldest first
	// opened is the vote time at which a stream of the window began, and zero for any other. Such a stream may be
	// the successor of those that were open then. besideAll says that one of them read all groups.
	opened    uint64
	besideAll bool
	// counts is the lost votes by the first time of their period.
	counts map[uint64]periodCounts
	// waiting is the reports that the reader has yet to take.
	waiting []Missed
}

// formerGroups is what a stream read until some vote time.
type formerGroups struct {
	groups wire.Groups
	until  uint64
}

// periodCounts is how many votes each source has reported for a period.
type periodCounts struct{ census, accounts int }

func (c periodCounts) told() int { return max(c.census, c.accounts) }

// regrouped notes what the stream has read until now.
func (a *account) regrouped(was wire.Groups, now uint64) {
	if a.former = append(a.former, formerGroups{was, now}); len(a.former) > keptFormer {
		a.former[1].groups = a.former[1].groups.With(a.former[0].groups)
		a.former = slices.Delete(a.former, 0, 1)
	}
}

// miss takes a loss of the node's, and reports whether the stream, which now reads some groups, is told anything.
func (a *account) miss(loss votes.Loss, groups wire.Groups) bool {
	told, concerns := a.share(loss, groups)
	if concerns && told.Kind == votes.Lost && told.Source != votes.ByVote {
		told.Votes = a.count(told)
		concerns = told.Votes > 0
	}
	if concerns {
		a.add(Missed{Cause: causes[told.Kind], Count: uint64(told.Votes), From: told.From, To: told.To})
	}
	return concerns
}

// share returns the stream's part of a loss.
func (a *account) share(loss votes.Loss, groups wire.Groups) (told votes.Loss, concerns bool) {
	all, named := false, wire.NoGroups
	read := func(groups wire.Groups) {
		if groups == wire.AllGroups {
			all = true
		} else {
			named = named.With(groups)
		}
	}
	read(groups)
	for _, former := range a.former {
		if former.until >= loss.From {
			read(former.groups)
		}
	}
	told, concerns = loss.For(all, named)
	inherited := loss.From < a.opened && !loss.Early
	switch {
	case loss.Source == votes.ByCensus && !all:
		return loss.Uncounted(), inherited && a.besideAll
	case loss.Source != votes.ByAccounts || !all:
		return told, concerns
	case loss.Groups == wire.AllGroups: // the accounts have taken over from the census, and go on from its count
		return loss.Uncounted(), concerns || inherited
	}
	return loss, concerns || inherited
}

// count returns by how much a loss raises the count of its period.
func (a *account) count(loss votes.Loss) int {
	was := a.counts[loss.From]
	now := was
	if loss.Source == votes.ByCensus {
		now.census += loss.Votes
	} else {
		now.accounts += loss.Votes
	}
	if a.counts == nil {
		a.counts = map[uint64]periodCounts{}
	}
	if len(a.counts) == 2*keptCounts {
		for _, from := range slices.Sorted(maps.Keys(a.counts))[:keptCounts] {
			delete(a.counts, from)
		}
	}
	a.counts[loss.From] = now
	return now.told() - was.told()
}

// add joins a report to the latest of its cause, unless they are estimates with a time between them in which nothing was missed.
// It returns the report's count.
func (a *account) add(m Missed) uint64 {
	if m.Count == 0 && m.Cause != Unknown {
		return 0
	}
	for i, old := range slices.Backward(a.waiting) {
		if old.Cause != m.Cause {
			continue
		}
		apart := m.From > old.To+1 || old.From > m.To+1
		if m.Exact() || !apart || len(a.waiting) >= maxApart {
			a.waiting[i].merge(m)
			return m.Count
		}
		break
	}
	a.waiting = append(a.waiting, m)
	return m.Count
}

// take appends the waiting reports to a slice.
func (a *account) take(missed []Missed) []Missed {
	missed, a.waiting = append(missed, a.waiting...), a.waiting[:0]
	return missed
}

package larkcast

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// MissedVotes reports votes that a [VoteStream] goes without. The times of reports can overlap, and their counts add up.
type MissedVotes struct {
	// Count is zero only for [MissedUnknown].
	Count uint64 `json:"count"`
	// Exact says that just so many genuine votes are meant, and that the stream will never carry them. Otherwise Count is an
	// estimate, which a peer that lies can raise.
	Exact bool `json:"exact"`
	// From and To bound the Time of those votes, both included.
	From  time.Time   `json:"from"`
	To    time.Time   `json:"to"`
	Cause MissedCause `json:"cause"`
}

// MissedCause says why a stream goes without some votes. Later releases may add others.
type MissedCause string

const (
	// MissedSlowReader means that the reader fell more than [VoteBacklog] and [VoteWindow] behind. The count is exact.
	MissedSlowReader MissedCause = "slow_reader"
	// MissedMaxAge means that the votes were older than [VoteOptions.MaxAge]. The count is exact.
	MissedMaxAge MissedCause = "max_age"
	// MissedDeferred means that the node's judge gave no verdict in time. The count is exact.
	MissedDeferred MissedCause = "deferred"
	// MissedLost means that the votes never reached the node, or that it dropped them. The count is an estimate.
	MissedLost MissedCause = "lost"
	// MissedUnknown means that no peer has shown the node what was cast in that time, so any number of votes may be missing.
	// If one does later, a report of [MissedLost] follows.
	MissedUnknown MissedCause = "unknown"
)

var missedCauses = [...]MissedCause{votes.Deferred: MissedDeferred, votes.Lost: MissedLost, votes.Unknown: MissedUnknown}

func missedOf(loss votes.Loss) MissedVotes {
	return MissedVotes{
		Count: uint64(loss.Votes), Exact: loss.Kind == votes.Deferred, Cause: missedCauses[loss.Kind], From: voteTime(loss.From), To: voteTime(loss.To),
	}
}

// add counts one more vote.
func (m *MissedVotes) add(vote *wire.Vote) {
	at := voteTime(vote.Time)
	if m.Count == 0 {
		m.From, m.To = at, at
	}
	m.merge(MissedVotes{Count: 1, From: at, To: at})
}

func (m *MissedVotes) merge(other MissedVotes) {
	m.Count += other.Count
	if other.From.Before(m.From) {
		m.From = other.From
	}
	if other.To.After(m.To) {
		m.To = other.To
	}
}

// maxMissedApart is how many reports a stream that is not read keeps apart. Further ones widen the latest of their cause.
const maxMissedApart = 16

// missedList is the reports that wait for a reader.
type missedList []MissedVotes

// add joins a report to the latest of its cause, unless they are estimates with a time between them in which nothing was missed.
func (l *missedList) add(m MissedVotes) {
	for i, old := range slices.Backward(*l) {
		if old.Cause != m.Cause {
			continue
		}
		apart := m.From.Sub(old.To) > time.Microsecond || old.From.Sub(m.To) > time.Microsecond
		if m.Exact || !apart || len(*l) >= maxMissedApart {
			(*l)[i].merge(m)
			return
		}
		break
	}
	*l = append(*l, m)
}

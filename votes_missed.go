package larkcast

import (
	"time"

	"github.com/larkcast/larkcast/internal/host/votefeed"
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
	// MissedMaxAge means that the votes were older than [VoteOptions.MaxAge], or over 20 s old when the stream asked for
	// their window. The count is exact.
	MissedMaxAge MissedCause = "max_age"
	// MissedDeferred means that the node's judge gave no verdict in time. The count is exact.
	MissedDeferred MissedCause = "deferred"
	// MissedLost means that the votes never reached the node, or that it dropped them. The count is an estimate.
	MissedLost MissedCause = "lost"
	// MissedUnknown means that no peer has shown the node what was cast in that time, so any number of votes may be missing.
	// If one does later, a report of [MissedLost] follows.
	MissedUnknown MissedCause = "unknown"
)

var missedCauses = [...]MissedCause{
	votefeed.SlowReader: MissedSlowReader, votefeed.TooOld: MissedMaxAge, votefeed.Deferred: MissedDeferred,
	votefeed.Lost: MissedLost, votefeed.Unknown: MissedUnknown,
}

func missedOf(m votefeed.Missed) MissedVotes {
	return MissedVotes{Count: m.Count, Exact: m.Exact(), Cause: missedCauses[m.Cause], From: voteTime(m.From), To: voteTime(m.To)}
}

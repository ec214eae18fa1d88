package catchup

import "github.com/larkcast/larkcast/internal/core/chain/log"

// Awaited is what an initial sync waits for.
type Awaited string

// Only answers end the wait for a quorum, and the next four end by themselves once they make no progress.
const (
	AwaitsQuorum  Awaited = "answers from a quorum of its peers"
	AwaitsAnswers Awaited = "the answers of its other peers"
	AwaitsTrusted Awaited = "the trusted nodes' lists of removed keys"
	AwaitsEnds    Awaited = "the last blocks of a removed key"
	AwaitsBlocks  Awaited = "blocks that its peers have named"
)

// These are in the way on the node's own side, so the time for its peers stands still.
const (
	AwaitsDisk   Awaited = "its disk"
	AwaitsLimits Awaited = "a producer's rate limit or share of the disk"
	AwaitsJudge  Awaited = "its judge of blocks"
	AwaitsBase   Awaited = "its peers to show where a history begins"
	AwaitsSentry Awaited = "its sentries to ask their own peers"
)

// Awaited returns what the initial sync waited for at its last review, or nothing if the node is running.
func (tr *Tracker) Awaited() Awaited {
	if tr.start == nil {
		return ""
	}
	return tr.start.awaited
}

// awaitedOfPeers returns what the initial sync lacks of its peers, if nothing is in the way on its own side.
func (tr *Tracker) awaitedOfPeers(heardEnough bool) Awaited {
	switch {
	case tr.phase() == log.Polling:
		return AwaitsQuorum
	case tr.endings.agreement.Awaited():
		return AwaitsTrusted
	case !heardEnough && tr.phase() != log.Fetching:
		return AwaitsAnswers
	case tr.endings.AwaitsEnds():
		return AwaitsEnds
	}
	return AwaitsBlocks
}

// when returns an Awaited if a condition holds, and else nothing.
func when(holds bool, a Awaited) Awaited {
	if holds {
		return a
	}
	return ""
}

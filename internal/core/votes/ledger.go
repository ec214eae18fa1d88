package votes

import (
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// ledger is a set of votes that knows their bytes on the wire, and can forget the oldest. The zero value is empty.
type ledger struct {
	bytes int
	holds map[*wire.Vote]bool
	// postings is oldest first, and also has some votes that were removed.
	postings []posting
}

type posting struct {
	at   env.Time
	vote *wire.Vote
}

// add takes a vote that the ledger has never held.
func (l *ledger) add(now env.Time, vote *wire.Vote) {
	if l.holds == nil {
		l.holds = map[*wire.Vote]bool{}
	}
	l.holds[vote] = true
	l.bytes += packedSize(vote)
	l.postings = append(l.postings, posting{now, vote})
}

// remove reports whether the ledger held a vote.
func (l *ledger) remove(vote *wire.Vote) bool {
	if !l.holds[vote] {
		return false
	}
	delete(l.holds, vote)
	l.bytes -= packedSize(vote)
	return true
}

// holdsFromBefore reports whether a vote was added before a time. It is exact after forget.
func (l *ledger) holdsFromBefore(t env.Time) bool { return len(l.postings) > 0 && l.postings[0].at < t }

// forget removes the votes that were added before a time.
func (l *ledger) forget(before env.Time) {
	for len(l.postings) > 0 && (l.postings[0].at < before || !l.holds[l.postings[0].vote]) {
		l.remove(l.postings[0].vote)
		l.postings[0] = posting{}
		l.postings = l.postings[1:]
	}
}

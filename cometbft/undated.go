package cometbft

import (
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/types"
)

// A node that starts cannot tell when its blocks were decided until it has had a commit as that was made. So it cannot yet tell
// a repeat from a transaction that was sent again after its block, and keeps those that look like repeats until then.

// undated has those offers, up to the limits of a mempool.
type undated struct {
	dated            chan struct{} // closed at the first commit that is not from the past
	maxTxs, maxBytes int

	mu     sync.Mutex
	known  int64 // the highest height that existed at the last look, or 0 before the first
	offers []keptOffer
	places map[txID]int // in offers
	bytes  int
}

func newUndated(c *config.MempoolConfig) *undated {
	return &undated{dated: make(chan struct{}), maxTxs: c.Size, maxBytes: int(c.MaxTxsBytes), places: map[txID]int{}}
}

// keptOffer is a transaction, its peer, and the beginning of that one's message.
type keptOffer struct {
	from   *streamPeer
	tx     types.Tx
	prefix []byte
}

// left returns the reading of the clock at which it first left a node, if its peer has told that.
func (o keptOffer) left() (reading time.Duration, timed bool) {
	_, rest, _ := decodeStamp(o.prefix)
	reading, _, timed = decodeClock(rest)
	return reading, timed
}

// awaitsDate reports whether blocks may still be dated too late.
func (u *undated) awaitsDate() bool {
	select {
	case <-u.dated:
		return false
	default:
		return true
	}
}

// keep takes an offer that looks like a repeat. Of two with the same bytes, the one that left later counts.
// It returns false if the wait is over.
func (u *undated) keep(id txID, o keptOffer, chainHeight int64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.awaitsDate() {
		return false
	}
	left, timed := o.left()
	if !timed { // so no date would change its verdict
		return true
	}
	u.known, o.prefix = max(u.known, chainHeight), slices.Clone(o.prefix)
	if i, ok := u.places[id]; ok {
		if earlier, _ := u.offers[i].left(); earlier < left {
			u.offers[i].from, u.offers[i].prefix = o.from, o.prefix
		}
	} else if len(u.offers) < u.maxTxs && u.bytes+len(o.tx) <= u.maxBytes {
		o.tx = slices.Clone(o.tx)
		u.places[id], u.offers, u.bytes = len(u.offers), append(u.offers, o), u.bytes+len(o.tx)
	}
	return true
}

// noteCommit ends the wait at a block that did not exist at the last look, and is still the chain's highest.
func (u *undated) noteCommit(height int64, chainHeight func() int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.awaitsDate() {
		return
	}
	before := u.known
	if u.known = chainHeight(); 0 < before && before < height && u.known <= height {
		close(u.dated)
	}
}

// judgeUndated judges the kept offers again, once their blocks have dates.
func (ps *peers) judgeUndated() error {
	u := ps.undated
	select {
	case <-u.dated:
	case <-ps.ctx.Done():
		return nil
	}
	u.mu.Lock()
	offers := u.offers
	u.offers, u.places = nil, nil
	u.mu.Unlock()
	for _, o := range offers {
		stamp, _, _ := decodeStamp(o.prefix)
		// After a long sync its block can be beyond the index, where a repeat would pass for new.
		if ps.ctx.Err() == nil && ps.committed.above(ps.comet.BlockStore(), idOf(o.tx), stamp).height > 0 {
			ps.takeOffered(o.from, o.tx, o.prefix)
		}
	}
	return nil
}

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

	// patience is closed a while after its first call. All peers together are held up no longer.
	patience func() <-chan struct{}

	mu     sync.Mutex
	known  int64 // the highest height that existed at the last look, or 0 before the first
	offers []keptOffer
	places map[txID]int // in offers
	bytes  int
}

func newUndated(c *config.MempoolConfig) *undated {
	u := &undated{dated: make(chan struct{}), maxTxs: c.Size, maxBytes: int(c.MaxTxsBytes), places: map[txID]int{}}
	u.patience = sync.OnceValue(func() <-chan struct{} {
		over := make(chan struct{})
		time.AfterFunc(statusPause, func() { close(over) })
		return over
	})
	return u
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

// putOff takes an offer that looks like a repeat. It returns false if that can be judged again now, since the blocks have dates.
// A node that is about to have a new commit waits for it, so that the peer's later transactions do not overtake this one.
func (ps *peers) putOff(id txID, o keptOffer) bool {
	if _, timed := o.left(); !timed { // so no date would change its verdict
		return true
	}
	u := ps.undated
	u.look(ps.chainHeight())
	if !ps.lags() && !ps.comet.ConsensusReactor().WaitSync() {
		select {
		case <-u.dated:
		case <-u.patience():
		case <-ps.ctx.Done():
		}
	}
	return u.keep(id, o)
}

// look notes that a height exists.
func (u *undated) look(chainHeight int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.known = max(u.known, chainHeight)
}

// keep returns false if the wait is over. Of two offers with the same bytes, the one that left later counts.
func (u *undated) keep(id txID, o keptOffer) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.awaitsDate() {
		return false
	}
	left, _ := o.left()
	o.prefix = slices.Clone(o.prefix)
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

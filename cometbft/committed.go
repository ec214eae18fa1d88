package cometbft

import (
	"maps"
	"sync"
	"time"

	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// topicMemory is how long a topic takes equal bytes only once.
const topicMemory = 2 * time.Minute

// committed is the transactions that the chain has committed within topicMemory. The mempool's cache cannot tell:
// it drops those that fail, it overflows, and a restart empties it.
type committed struct {
	mu     sync.Mutex
	height int64 // of the last block that was read
	txs    map[txID]outcome
	swept  time.Time
}

// txID is half of a transaction's key.
type txID [16]byte

func idOf(tx types.Tx) txID {
	key := tx.Key()
	return txID(key[:])
}

type outcome struct {
	height int64
	until  int64 // in Unix seconds
	// uncached says that it has succeeded, and so would be in the mempool's cache but for a restart.
	uncached bool
}

type blockStore interface {
	Height() int64
	LoadBlock(height int64) *types.Block
}

// read takes in the blocks that were stored since the last call. A starting node passes their results too, and others nil.
func (c *committed) read(blocks blockStore, results state.Store) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, top := time.Now(), blocks.Height()
	if c.txs == nil {
		c.txs = map[txID]outcome{}
	}
	if now.Sub(c.swept) > topicMemory/8 {
		c.swept = now
		maps.DeleteFunc(c.txs, func(_ txID, o outcome) bool { return o.until < now.Unix() })
	}
	for height, at := top, now; height > c.height && now.Sub(at) < topicMemory; height-- {
		block := blocks.LoadBlock(height)
		if block == nil {
			break
		}
		succeeded := func(int) bool { return false }
		if results != nil {
			executed, _ := results.LoadFinalizeBlockResponse(height) // a node may be set to discard them
			succeeded = func(i int) bool { return i >= len(executed.GetTxResults()) || executed.TxResults[i].IsOK() }
		}
		for i, tx := range block.Txs {
			if id, until := idOf(tx), at.Add(topicMemory).Unix(); c.txs[id].until < until {
				c.txs[id] = outcome{height, until, succeeded(i)}
			}
		}
		if block.Time.Before(at) { // a block's time is that of its parent's commit
			at = block.Time
		}
	}
	c.height = top
}

func (c *committed) find(tx []byte) (o outcome, found bool) {
	id := idOf(tx)
	c.mu.Lock()
	defer c.mu.Unlock()
	o = c.txs[id]
	return o, o.until >= time.Now().Unix()
}

// isStale is for a transaction from a peer, which may have been sent again on purpose. So it is refused only where CometBFT
// would but for a restart, or if the peer has yet to get to its block, at which the peer's own mempool will drop it.
func (c *committed) isStale(tx []byte, peerHeight int64) bool {
	o, found := c.find(tx)
	age := topicMemory - time.Until(time.Unix(o.until+1, 0))
	return found && (o.uncached || peerHeight < o.height && age > heightsKnownAfter)
}

package cometbft

import (
	"maps"
	"sync"
	"time"

	"github.com/cometbft/cometbft/types"
)

// topicMemory is how long a topic takes equal bytes only once.
const topicMemory = 2 * time.Minute

// committed is the transactions that the chain has committed within topicMemory. The mempool's cache cannot tell:
// it drops those that fail, it overflows, and a restart empties it.
type committed struct {
	mu     sync.Mutex
	height int64          // of the last block that was read
	txs    map[txID]int64 // until when, in Unix seconds
	swept  time.Time
}

// txID is half of a transaction's key.
type txID [16]byte

func idOf(tx types.Tx) txID {
	key := tx.Key()
	return txID(key[:])
}

type blockStore interface {
	Height() int64
	LoadBlock(height int64) *types.Block
}

// read takes in the blocks that were stored since the last call, and those that are stored meanwhile: a first call can take seconds.
func (c *committed) read(blocks blockStore) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.txs == nil {
		c.txs = map[txID]int64{}
	}
	if now := time.Now(); now.Sub(c.swept) > topicMemory/8 {
		c.swept = now
		maps.DeleteFunc(c.txs, func(_ txID, until int64) bool { return until < now.Unix() })
	}
	for top := blocks.Height(); top != c.height; top = blocks.Height() {
		c.readUpTo(top, blocks)
	}
}

// readUpTo is called with mu held.
func (c *committed) readUpTo(top int64, blocks blockStore) {
	now := time.Now()
	for height, at := top, now; height > c.height && now.Sub(at) < topicMemory; height-- {
		block := blocks.LoadBlock(height)
		if block == nil {
			break
		}
		for _, tx := range block.Txs {
			if id, until := idOf(tx), at.Add(topicMemory).Unix(); c.txs[id] < until {
				c.txs[id] = until
			}
		}
		if block.Time.Before(at) { // a block's time is that of its parent's commit
			at = block.Time
		}
	}
	c.height = top
}

func (c *committed) has(tx []byte) bool {
	id := idOf(tx)
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.txs[id] >= time.Now().Unix()
}

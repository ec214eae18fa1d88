package cometbft

import (
	"sync"
	"time"

	"github.com/cometbft/cometbft/types"
)

// topicMemory is how long a topic takes equal bytes only once.
const topicMemory = 2 * time.Minute

// The index has the blocks of topicMemory, and earlier ones until it reaches one of these bounds.
const (
	maxIndexedTxs    = 1 << 19
	maxIndexedBytes  = 256 << 20
	maxIndexedBlocks = 1 << 16
)

// maxUnreadBlocks is how many new blocks the index reads in order to keep what it has. After more it begins anew at the top.
const maxUnreadBlocks = 256

// committed is an index of the transactions in the last blocks, which goes back as far as it is asked to.
// The mempool's cache cannot stand in for it: that drops those that fail, it overflows, and it has no heights.
type committed struct {
	clock   func() time.Time // the validators' time, in which blocks are dated
	mu      sync.Mutex
	top     int64
	blocks  map[int64]indexedBlock // up to top, with no gap
	heights map[txID]int64         // of each transaction's last block
	txs     int
	bytes   int
}

type indexedBlock struct {
	txs   []txID
	bytes int
	// A block's own time is that of its parent's commit. So the top one counts as committed when it was read.
	committed, parentCommitted time.Time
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

// sighting is the last block that has a transaction, if one was found, and the blocks that were searched: those above floor, up to top.
type sighting struct {
	height, floor, top int64
	age                time.Duration
}

// above looks for a transaction in the blocks above a height. It may find it in an earlier one too.
func (c *committed) above(store blockStore, id txID, height int64) sighting {
	return c.find(store, id, func() bool { return c.floor() > height && !fillsIndex(len(c.blocks), c.txs, c.bytes) })
}

// lately looks for a transaction in the blocks of topicMemory. It may find it in an earlier one too.
func (c *committed) lately(store blockStore, id txID) sighting {
	return c.find(store, id, func() bool { return len(c.blocks) == 0 || c.now().Sub(c.first().parentCommitted) < topicMemory })
}

// find reads earlier blocks while they are wanted, and then those that were stored meanwhile: a first call can take seconds.
func (c *committed) find(store blockStore, id txID, wantsEarlier func() bool) sighting {
	c.mu.Lock()
	defer c.mu.Unlock()
	if top := store.Height(); c.heights == nil || top-c.top > maxUnreadBlocks {
		c.reset(top)
	}
	c.readLater(store)
	c.trim()
	c.readEarlier(store, wantsEarlier)
	c.readLater(store)
	found := sighting{height: c.heights[id], floor: c.floor(), top: c.top}
	if found.height > 0 {
		found.age = c.now().Sub(c.blocks[found.height].committed)
	}
	return found
}

func (c *committed) now() time.Time { return later(c.clock(), c.blocks[c.top].parentCommitted) }

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// floor returns the height just below the first indexed block.
func (c *committed) floor() int64 { return c.top - int64(len(c.blocks)) }

func (c *committed) first() indexedBlock { return c.blocks[c.floor()+1] }

func fillsIndex(blocks, txs, bytes int) bool {
	return blocks >= maxIndexedBlocks || txs >= maxIndexedTxs || bytes >= maxIndexedBytes
}

func (c *committed) reset(top int64) {
	c.top, c.blocks, c.heights, c.txs, c.bytes = top, map[int64]indexedBlock{}, map[txID]int64{}, 0, 0
}

func (c *committed) readLater(store blockStore) {
	for c.top < store.Height() {
		block := store.LoadBlock(c.top + 1)
		if block == nil { // it is pruned, or below a snapshot
			c.reset(store.Height())
			return
		}
		if parent, ok := c.blocks[c.top]; ok {
			parent.committed = block.Time
			c.blocks[c.top] = parent
		}
		c.top++
		c.add(block, c.top, c.now())
	}
}

func (c *committed) readEarlier(store blockStore, wanted func() bool) {
	for c.floor() > 0 && wanted() {
		block, at := store.LoadBlock(c.floor()), c.now()
		if block == nil {
			return
		}
		if len(c.blocks) > 0 {
			at = c.first().parentCommitted
		}
		c.add(block, c.floor(), at)
	}
}

func (c *committed) add(block *types.Block, height int64, at time.Time) {
	b := indexedBlock{txs: make([]txID, len(block.Txs)), committed: later(at, block.Time), parentCommitted: block.Time}
	for i, tx := range block.Txs {
		id := idOf(tx)
		b.txs[i], c.heights[id] = id, max(c.heights[id], height)
		b.bytes += len(tx)
	}
	c.blocks[height], c.txs, c.bytes = b, c.txs+len(b.txs), c.bytes+b.bytes
}

// trim leaves the index full, so that no search reads a block again that the last one has dropped.
func (c *committed) trim() {
	for {
		first := c.first()
		if !fillsIndex(len(c.blocks)-1, c.txs-len(first.txs), c.bytes-first.bytes) || c.now().Sub(first.committed) < topicMemory {
			return
		}
		for _, id := range first.txs {
			if c.heights[id] == c.floor()+1 {
				delete(c.heights, id)
			}
		}
		delete(c.blocks, c.floor()+1)
		c.txs, c.bytes = c.txs-len(first.txs), c.bytes-first.bytes
	}
}

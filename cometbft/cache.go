package cometbft

import (
	"slices"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/state"
)

// maxRefillBytes bounds the blocks that a start reads for the mempool's cache.
const maxRefillBytes = 64 << 20

// refillCache shows the empty mempool the last blocks again, so that its cache refuses what it refused before a restart:
// the transactions that succeeded. A block whose results were discarded is left out, since a failed one may be sent again.
func (n *Node) refillCache(states state.Store) error {
	pool, ok := n.comet.Mempool().(*mempool.CListMempool)
	if !ok {
		return nil
	}
	blocks, top, size := n.comet.BlockStore(), n.consensus.GetState().LastBlockHeight, n.comet.Config().Mempool.CacheSize
	var heights []int64
	for height, txs, bytes := top, 0, 0; top-height < int64(size) && txs < size && bytes < maxRefillBytes; height-- {
		meta := blocks.LoadBlockMeta(height)
		if meta == nil {
			break
		}
		if meta.NumTxs > 0 {
			heights, txs, bytes = append(heights, height), txs+meta.NumTxs, bytes+meta.BlockSize
		}
	}
	pool.Lock()
	defer pool.Unlock()
	for _, height := range slices.Backward(heights) {
		results, err := states.LoadFinalizeBlockResponse(height)
		if err != nil {
			continue
		}
		if block := blocks.LoadBlock(height); block != nil && len(block.Txs) == len(results.TxResults) {
			if err := pool.Update(top, block.Txs, results.TxResults, nil, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

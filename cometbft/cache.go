package cometbft

import (
	"bytes"
	"encoding/binary"
	"slices"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/state"
)

// maxRefillBytes bounds the blocks that a start reads for the mempool's cache.
const maxRefillBytes = 64 << 20

// refillCache shows the empty mempool the last blocks again, so that its cache refuses what it refused before a restart:
// the transactions that succeeded. A block whose results are unknown is left out, since a failed one may be sent again.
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
		results := n.resultsOf(height, states)
		if block := blocks.LoadBlock(height); block != nil && len(block.Txs) == len(results) {
			if err := pool.Update(top, block.Txs, results, nil, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// resultsOf returns the results of a block's transactions, or none if they are unknown.
func (n *Node) resultsOf(height int64, states state.Store) []*abci.ExecTxResult {
	if n.results != nil {
		return n.results.load(height)
	}
	response, _ := states.LoadFinalizeBlockResponse(height) // which is nil after an error
	return response.GetTxResults()
}

// results keeps a byte for each transaction of the last blocks, 1 if it failed, on a node with discard_abci_responses.
type results struct {
	db   dbm.DB
	kept int64 // heights
}

func (n *Node) openResults(c *config.Config) (*results, error) {
	db, err := n.openDatabase(&config.DBContext{ID: "larkcast_results", Config: c})
	return &results{db, int64(c.Mempool.CacheSize) + 1}, err
}

// key makes the heights take turns at a fixed number of records. Each begins with its height.
func (r *results) key(height int64) []byte { return encodeHeight(height % r.kept) }

func encodeHeight(height int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(height)) }

func (r *results) save(height int64, all []*abci.ExecTxResult) error {
	if len(all) == 0 {
		return nil
	}
	record := encodeHeight(height)
	for _, result := range all {
		record = append(record, byte(min(result.GetCode(), 1)))
	}
	return r.db.Set(r.key(height), record)
}

func (r *results) load(height int64) (all []*abci.ExecTxResult) {
	record, err := r.db.Get(r.key(height))
	codes, ok := bytes.CutPrefix(record, encodeHeight(height))
	if err != nil || !ok {
		return nil
	}
	for _, code := range codes {
		all = append(all, &abci.ExecTxResult{Code: uint32(code)})
	}
	return all
}

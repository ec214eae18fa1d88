package cometbft

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/types"
)

type countedBlocks struct {
	all   []*types.Block
	loads int
}

func (b *countedBlocks) Height() int64 { return int64(len(b.all)) }

func (b *countedBlocks) LoadBlock(height int64) *types.Block {
	b.loads++
	return b.all[height-1]
}

func TestCommittedTransactionsAreKeptForTheTopicsMemoryAndReadOnce(t *testing.T) {
	const kept = int(topicMemory / time.Second)
	for _, readEvery := range []int{1, 3 * kept} {
		synctest.Test(t, func(t *testing.T) {
			var c committed
			var blocks countedBlocks
			for i := 1; i <= 6*kept; i++ {
				block := &types.Block{Header: types.Header{Time: time.Now()}, Data: types.Data{Txs: types.Txs{fmt.Append(nil, i)}}}
				time.Sleep(time.Second)
				if blocks.all = append(blocks.all, block); i%readEvery == 0 {
					c.read(&blocks)
				}
			}
			for age := range 6 * kept {
				if found := c.has(fmt.Append(nil, 6*kept-age)); found != (age < kept) && age != kept {
					t.Errorf("after %d s it is %v that a transaction is found", age, found)
				}
			}
			if blocks.loads > len(blocks.all) || len(c.txs) > 2*kept {
				t.Errorf("%d blocks were loaded, and %d transactions are kept", blocks.loads, len(c.txs))
			}
		})
	}
}

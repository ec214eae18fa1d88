package cometbft

import (
	"fmt"
	"slices"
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

// growingBlocks stores one of some further blocks whenever one is loaded.
type growingBlocks struct {
	countedBlocks
	coming []*types.Block
}

func (b *growingBlocks) LoadBlock(height int64) *types.Block {
	if len(b.coming) > 0 {
		b.all, b.coming = append(b.all, b.coming[0]), b.coming[1:]
	}
	return b.countedBlocks.LoadBlock(height)
}

func TestTransactionsThatAreCommittedDuringAReadAreFound(t *testing.T) {
	var chain []*types.Block
	for i := range 10 {
		chain = append(chain, &types.Block{Header: types.Header{Time: time.Now()}, Data: types.Data{Txs: types.Txs{fmt.Append(nil, i)}}})
	}
	var c committed
	blocks := growingBlocks{countedBlocks{all: slices.Clone(chain[:3])}, chain[3:]}
	c.read(&blocks)
	for i, block := range blocks.all {
		if !c.has(block.Txs[0]) {
			t.Errorf("the transaction of block %d is not found", i+1)
		}
	}
	if blocks.loads > len(blocks.all) {
		t.Errorf("%d blocks were loaded %d times", len(blocks.all), blocks.loads)
	}
}

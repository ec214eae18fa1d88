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

// add commits a block with some transactions, which takes a second.
func (b *countedBlocks) add(txs ...types.Tx) {
	b.all = append(b.all, &types.Block{Header: types.Header{Time: time.Now()}, Data: types.Data{Txs: txs}})
	time.Sleep(time.Second)
}

func numbered(i int) types.Tx { return fmt.Append(nil, i) }

func TestPostsAreCheckedAgainstTheTopicsMemoryAndEachBlockIsReadOnce(t *testing.T) {
	const kept = int(topicMemory / time.Second)
	for _, readEvery := range []int{1, kept, 3 * kept} {
		synctest.Test(t, func(t *testing.T) {
			c := committed{clock: time.Now}
			var blocks countedBlocks
			for i := 1; i <= 6*kept; i++ {
				if blocks.add(numbered(i)); i%readEvery == 0 {
					c.lately(&blocks, txID{})
				}
			}
			for age := range 6 * kept {
				last := c.lately(&blocks, idOf(numbered(6*kept-age)))
				if found := last.height > 0 && last.age < topicMemory; found != (age < kept) {
					t.Errorf("after %d s it is %v that a transaction is found", age, found)
				}
			}
			if blocks.loads > len(blocks.all) {
				t.Errorf("%d blocks were loaded", blocks.loads)
			}
		})
	}
}

func TestASearchGoesBackAsFarAsTheStampAndFindsTheLastBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := committed{clock: time.Now}
		var blocks countedBlocks
		for i := 1; i <= 3600; i++ {
			blocks.add(numbered(i), numbered(-(i % 1000)))
		}
		if last := c.above(&blocks, idOf(numbered(10)), 3590); last.height != 0 || blocks.loads != 10 {
			t.Errorf("it has found %+v in %d blocks", last, blocks.loads)
		}
		for tx, height := range map[int]int64{10: 10, -10: 3010} {
			if last := c.above(&blocks, idOf(numbered(tx)), 9); last.height != height || last.top != 3600 || blocks.loads != 3591 {
				t.Errorf("it has found %d at %+v in %d blocks", tx, last, blocks.loads)
			}
		}
	})
}

func TestTheIndexIsBoundedButKeepsTheTopicsMemory(t *testing.T) {
	for _, test := range []struct{ txs, size, blocks, kept int }{
		{0, 0, maxIndexedBlocks + 100, maxIndexedBlocks},
		{maxIndexedTxs / 128, 1, 150, 128},
		{maxIndexedTxs / 64, 1, 150, 120},
		{1, maxIndexedBytes / 128, 150, 128},
	} {
		synctest.Test(t, func(t *testing.T) {
			running, late := committed{clock: time.Now}, committed{clock: time.Now}
			var blocks countedBlocks
			for range test.blocks {
				blocks.add(slices.Repeat(types.Txs{make([]byte, test.size)}, test.txs)...)
				running.above(&blocks, txID{}, 0)
			}
			late.above(&blocks, txID{}, 0)
			loads := blocks.loads
			late.above(&blocks, txID{}, 0)
			if len(running.blocks) != test.kept || len(late.blocks) > test.kept || blocks.loads != loads {
				t.Errorf("%+v: %d and %d blocks are kept, and %d were read again", test, len(running.blocks), len(late.blocks), blocks.loads-loads)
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
	c := committed{clock: time.Now}
	blocks := growingBlocks{countedBlocks{all: slices.Clone(chain[:3])}, chain[3:]}
	if last := c.lately(&blocks, idOf(chain[9].Txs[0])); last.height != 10 {
		t.Errorf("the first search gave %+v", last)
	}
	for i, block := range blocks.all {
		if c.lately(&blocks, idOf(block.Txs[0])).height == 0 {
			t.Errorf("the transaction of block %d is not found", i+1)
		}
	}
	if blocks.loads > len(blocks.all) {
		t.Errorf("%d blocks were loaded %d times", len(blocks.all), blocks.loads)
	}
}

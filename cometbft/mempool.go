package cometbft

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
)

// Topic is the way into the mempools for Larkcast nodes that do not run CometBFT, with one transaction in each message.
// Between mempools, CometBFT's own reactor carries transactions, since it keeps their order and offers none that is committed.
const Topic = "cometbft.txs.1"

// topicMemory is how long a topic takes equal bytes only once.
const topicMemory = 2 * time.Minute

// takeTransactions subscribes once the node can tell what has been committed lately, which the topic may still offer.
// The mempool's cache knows only the blocks that this process has executed.
func (n *Node) takeTransactions() error {
	if _, ok := n.comet.MempoolReactor().(*mempool.Reactor); !ok { // the application has a mempool of its own
		return nil
	}
	for n.comet.ConsensusReactor().WaitSync() {
		if !pause(n.ctx, pollPause) {
			return nil
		}
	}
	keys, since := n.committedSince(time.Now().Add(-topicMemory))
	if !pause(n.ctx, time.Until(since.Add(topicMemory))) {
		return nil
	}
	var committed atomic.Pointer[map[types.TxKey]bool]
	committed.Store(&keys)
	topic, err := n.lark.Subscribe(Topic, larkcast.TopicConfig{Judge: func(ctx context.Context, batch []larkcast.Message) ([]larkcast.Verdict, error) {
		return n.judgeTransactions(ctx, batch, *committed.Load())
	}})
	if err != nil {
		return err
	}
	pause(n.ctx, topicMemory)
	committed.Store(new(map[types.TxKey]bool))
	<-n.ctx.Done()
	return topic.Close()
}

// committedSince returns all transactions that were committed since some time. That is later than wanted if
// state sync or pruning has left the node without the blocks. A block's time is that of its parent's commit.
func (n *Node) committedSince(wanted time.Time) (keys map[types.TxKey]bool, since time.Time) {
	keys, since = map[types.TxKey]bool{}, time.Now()
	state := n.consensus.GetState()
	for height := state.LastBlockHeight; height >= state.InitialHeight && since.After(wanted); height-- {
		block := n.comet.BlockStore().LoadBlock(height)
		if block == nil {
			return keys, since
		}
		for _, tx := range block.Txs {
			keys[tx.Key()] = true
		}
		since = block.Time
	}
	return keys, wanted
}

// judgeTransactions puts transactions in the mempool, and lets those travel on that the application takes.
func (n *Node) judgeTransactions(ctx context.Context, batch []larkcast.Message, committed map[types.TxKey]bool) ([]larkcast.Verdict, error) {
	type result struct {
		index   int
		verdict larkcast.Verdict
	}
	results := make(chan result, len(batch))
	for i, m := range batch {
		if committed[types.Tx(m.Data).Key()] {
			results <- result{i, larkcast.Reject}
			continue
		}
		err := n.comet.Mempool().CheckTx(m.Data, func(r *abci.ResponseCheckTx) {
			if r.IsOK() {
				results <- result{i, larkcast.Accept}
			} else {
				results <- result{i, larkcast.Reject}
			}
		}, mempool.TxInfo{SenderP2PID: peerID(m.From)})
		if _, full := errors.AsType[mempool.ErrMempoolIsFull](err); full || errors.Is(err, mempool.ErrRecheckFull) {
			results <- result{i, larkcast.NotYet}
		} else if err != nil { // too large, or seen before: then it is committed, invalid or on its way already
			results <- result{i, larkcast.Reject}
		}
	}
	verdicts := make([]larkcast.Verdict, len(batch))
	for range batch {
		select {
		case r := <-results:
			verdicts[r.index] = r.verdict
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return verdicts, nil
}

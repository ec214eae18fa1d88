package cometbft

import (
	"context"
	"errors"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"

	"github.com/larkcast/larkcast"
)

// Topic is the way into the mempools for Larkcast nodes that do not run CometBFT, with one transaction in each message.
// Between mempools, CometBFT's own reactor carries transactions, since it keeps their order.
const Topic = "cometbft.txs.1"

// takeTransactions subscribes once the node can tell what has been committed lately, which the topic may still offer.
func (n *Node) takeTransactions() error {
	if _, ok := n.comet.MempoolReactor().(*mempool.Reactor); !ok { // the application has a mempool of its own
		return nil
	}
	n.awaitSync()
	if !pause(n.ctx, topicMemory-n.history()) {
		return nil
	}
	topic, err := n.lark.Subscribe(Topic, larkcast.TopicConfig{Judge: n.judgeTransactions})
	if err != nil {
		return err
	}
	<-n.ctx.Done()
	return topic.Close()
}

// history returns how far back the node has all blocks, after state sync or pruning. A block's time is that of its parent's commit.
func (n *Node) history() time.Duration {
	s, base := n.consensus.GetState(), n.comet.BlockStore().LoadBaseMeta()
	switch {
	case s.LastBlockHeight == 0 || base != nil && base.Header.Height == s.InitialHeight:
		return topicMemory
	case base == nil:
		return 0
	}
	return max(0, n.clock.now().Sub(base.Header.Time))
}

// judgeTransactions puts transactions in the mempool, and lets those travel on that the application takes.
func (n *Node) judgeTransactions(ctx context.Context, batch []larkcast.Message) ([]larkcast.Verdict, error) {
	if n.lags() { // so it cannot tell what has been committed
		return slices.Repeat([]larkcast.Verdict{larkcast.NotYet}, len(batch)), nil
	}
	type result struct {
		index   int
		verdict larkcast.Verdict
	}
	results := make(chan result, len(batch))
	for i, m := range batch {
		tx := slices.Clone(m.Data)
		s, fresh := n.admitPost(idOf(tx))
		if !fresh {
			results <- result{i, larkcast.Reject}
			continue
		}
		var err error
		n.stamps.offer(tx, s, func() {
			err = n.comet.Mempool().CheckTx(tx, func(r *abci.ResponseCheckTx) {
				if r.IsOK() {
					results <- result{i, larkcast.Accept}
				} else {
					results <- result{i, larkcast.Reject}
				}
			}, mempool.TxInfo{SenderP2PID: peerID(m.From)})
		})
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

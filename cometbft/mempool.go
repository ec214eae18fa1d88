package cometbft

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolpb "github.com/cometbft/cometbft/proto/tendermint/mempool"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
)

// Topic carries the chain's transactions, one in each message. Any Larkcast node can post to it, without running CometBFT.
const Topic = "cometbft.txs.1"

const (
	// topicSender is the number that the mempool gives its first peer, which is the topic.
	// The reactor sends no transaction back to its sender.
	topicSender = 1
	// A topic is best effort, so the oldest transactions are posted again while they wait.
	repostPause, maxReposts = 10 * time.Second, 256
)

// topicPeer stands for the whole network before the mempool reactor.
type topicPeer struct {
	*basePeer
	node *Node
}

func (p topicPeer) TrySend(e p2p.Envelope) bool { return p.Send(e) }

func (p topicPeer) Send(e p2p.Envelope) bool {
	txs, ok := forTopic(e)
	return !ok || p.node.lark.Post(p.node.ctx, Topic, txs...) == nil
}

// forTopic returns a message's transactions if the topic can carry them. Others go from peer to peer.
func forTopic(e p2p.Envelope) ([][]byte, bool) {
	m, ok := e.Message.(*mempoolpb.Txs)
	return m.GetTxs(), ok && !slices.ContainsFunc(m.Txs, unfitForTopic)
}

func unfitForTopic(tx []byte) bool { return len(tx) == 0 || len(tx) > larkcast.MaxMessageSize }

func (n *Node) shareTransactions() error {
	reactor, ok := n.comet.MempoolReactor().(*mempool.Reactor)
	if !ok { // the application has a mempool of its own
		return nil
	}
	topic, err := n.lark.Subscribe(Topic, larkcast.TopicConfig{Judge: n.judgeTransactions})
	if err != nil {
		return err
	}
	peer := topicPeer{newBasePeer(n.lark.Key(), false), n}
	peer.height.Store(math.MaxInt64)
	reactor.AddPeer(reactor.InitPeer(peer))
	n.spawn(func() error {
		<-n.ctx.Done()
		return errors.Join(peer.Stop(), topic.Close())
	})
	if n.comet.Config().Mempool.Broadcast {
		n.spawn(n.repost)
	}
	return nil
}

func (n *Node) repost() error {
	var before map[types.TxKey]bool
	for pause(n.ctx, repostPause) {
		now := map[types.TxKey]bool{}
		for _, tx := range n.comet.Mempool().ReapMaxTxs(maxReposts) {
			key := tx.Key()
			if now[key] = true; before[key] && !unfitForTopic(tx) {
				if err := n.lark.Post(n.ctx, Topic, tx); err != nil {
					n.log.Debug("Cannot post a transaction again", "err", err)
				}
			}
		}
		before = now
	}
	return nil
}

// judgeTransactions puts transactions in the mempool, and lets those travel on that the application takes.
func (n *Node) judgeTransactions(ctx context.Context, batch []larkcast.Message) ([]larkcast.Verdict, error) {
	type result struct {
		index   int
		verdict larkcast.Verdict
	}
	results := make(chan result, len(batch))
	for i, m := range batch {
		err := n.comet.Mempool().CheckTx(m.Data, func(r *abci.ResponseCheckTx) {
			if r.IsOK() {
				results <- result{i, larkcast.Accept}
			} else {
				results <- result{i, larkcast.Reject}
			}
		}, mempool.TxInfo{SenderID: topicSender, SenderP2PID: peerID(m.From)})
		if _, full := errors.AsType[mempool.ErrMempoolIsFull](err); full || errors.Is(err, mempool.ErrRecheckFull) {
			results <- result{i, larkcast.NotYet}
		} else if err != nil { // too large, or seen before: then it is committed, invalid or posted already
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

package cometbft_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/cometbft"
	"github.com/larkcast/larkcast/cometbft/internal/testnet"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// committed returns the keys of a node's transactions, in their order.
func (c *chain) committed(node int) (keys []string) {
	client := c.rpc(node)
	for height := range c.await(node, 1, nil).Height {
		result, err := client.Block(c.ctx, new(height+1))
		must(c.t, err)
		for _, tx := range result.Block.Txs {
			key, _, _ := strings.Cut(string(tx), "=")
			keys = append(keys, key)
		}
	}
	return keys
}

func TestABacklogOfLargeAndSmallTransactionsIsCommittedInOrder(t *testing.T) {
	c := planChain(t, 2, testnet.Plan{Validators: 1})
	c.nodes[1].Comet.Mempool.ExperimentalMaxGossipConnectionsToNonPersistentPeers = 1
	c.start(0, 1)
	c.await(1, 2, nil)
	must(t, c.nodes[0].Stop())
	var sent []string
	for i := range 600 {
		value := "x"
		if i%100 == 0 {
			value = strings.Repeat(value, larkcast.MaxMessageSize)
		}
		sent = append(sent, fmt.Sprint(i))
		c.submit(1, sent[i]+"="+value)
	}
	c.start(0)
	c.awaitValue(1, sent[len(sent)-1], "x")
	if got := c.committed(1); !slices.Equal(got, sent) {
		t.Errorf("the chain has %v", got)
	}
}

func TestTheTopicBringsNoCommittedTransactionBackAfterARestart(t *testing.T) {
	postAroundARestart(t, "first", 0, 1)
}

func postAroundARestart(t *testing.T, first string, nodes ...int) {
	last := nodes[len(nodes)-1]
	c := planChain(t, 3, testnet.Plan{Validators: 1})
	c.start(nodes...)
	c.await(last, 2, nil)
	wallet := c.plain(2)
	_, err := wallet.Subscribe(cometbft.Topic, larkcast.TopicConfig{}) // so that it offers its posts to each new link
	must(t, err)
	must(t, wallet.Post(c.ctx, cometbft.Topic, []byte(first+"=1")))
	c.awaitValue(last, first, "1")
	must(t, c.nodes.Stop())
	c.start(nodes...)
	c.await(last, 2, nil)
	must(t, wallet.Post(c.ctx, cometbft.Topic, []byte("second=2")))
	c.awaitValue(last, "second", "2")
	if got := c.committed(last); !slices.Equal(got, []string{first, "second"}) {
		t.Errorf("the chain has %v", got)
	}
}

func TestAPeerBringsNoCommittedTransactionBackAfterARestart(t *testing.T) {
	sendAroundARestart(t, cometbft.PostField, false)
}

func TestAPeerBringsNoTransactionFromItsRPCBackAfterARestart(t *testing.T) {
	sendAroundARestart(t, "", false)
}

func TestAPeerBringsNoTransactionBackToARestartedNodeThatDiscardsResults(t *testing.T) {
	sendAroundARestart(t, "", true)
}

func sendAroundARestart(t *testing.T, mark string, discard bool) {
	c := planChain(t, 2, testnet.Plan{Validators: 1})
	c.nodes[0].Comet.Storage.DiscardABCIResponses = discard
	c.start(0)
	c.await(0, 1, nil)
	lagging := c.plain(1)
	c.submit(0, "first=1")
	c.awaitValue(0, "first", "1")
	must(t, c.nodes.Stop())
	c.start(0)
	c.await(0, 1, nil)
	c.sendAgain(lagging, mark, "first")
}

// A node that was paused takes from the topic what the others have long committed.
func TestAPeerThatLagsBringsNoFailedTransactionBack(t *testing.T) {
	c := planChain(t, 2, testnet.Plan{Validators: 1})
	c.start(0)
	c.await(0, 1, nil)
	lagging := c.plain(1)
	c.submit(0, "validator/nobody=1")
	nodetest.Until(t, "it is committed", func() bool { return len(c.committed(0)) > 0 })
	c.await(0, 2, nil)
	c.sendAgain(lagging, cometbft.PostField, "validator/nobody")
}

// sendAgain has a peer pass on to node 0 two transactions with a mark: a committed one, and then a new one.
func (c *chain) sendAgain(lagging *larkcast.Node, mark, first string) {
	t, peer := c.t, c.gossiper(lagging)
	peer.send(mark, first+"=1")
	peer.send(mark, "second=2")
	c.awaitValue(0, "second", "2")
	if got := c.committed(0); !slices.Equal(got, []string{first, "second"}) {
		t.Errorf("the chain has %v", got)
	}
}

// The validator has no peer, since CometBFT's own reactor may bring a failed transaction back, with no restart.
func TestTheTopicBringsNoFailedTransactionBackAfterARestart(t *testing.T) {
	postAroundARestart(t, "validator/nobody", 0)
}

func TestTheTopicBringsNoFailedTransactionBackToARunningNode(t *testing.T) {
	c := planChain(t, 2, testnet.Plan{Validators: 1})
	c.start(0)
	c.await(0, 2, nil)
	wallet := c.plain(1)
	must(t, wallet.Post(c.ctx, cometbft.Topic, []byte("first=1")))
	c.awaitValue(0, "first", "1")
	c.submit(0, "validator/nobody=1")
	c.submit(0, "second=2")
	c.awaitValue(0, "second", "2")
	must(t, wallet.Post(c.ctx, cometbft.Topic, []byte("validator/nobody=1"), []byte("third=3")))
	c.awaitValue(0, "third", "3")
	if got := c.committed(0); !slices.Equal(got, []string{"first", "validator/nobody", "second", "third"}) {
		t.Errorf("the chain has %v", got)
	}
}

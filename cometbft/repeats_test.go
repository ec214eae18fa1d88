package cometbft_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/cometbft"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// settle is long enough for the mempool's reactor to try an entry again.
const settle = 400 * time.Millisecond

// ledgerApp fails every transaction in its block, and proposes none that is "kept".
type ledgerApp struct {
	abci.BaseApplication
	retain int64
	failed atomic.Int64 // the height of the last transaction
}

func (a *ledgerApp) PrepareProposal(_ context.Context, r *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	if len(r.Txs) > 0 && string(r.Txs[0]) == "kept" {
		return &abci.ResponsePrepareProposal{}, nil
	}
	return &abci.ResponsePrepareProposal{Txs: r.Txs}, nil
}

func (a *ledgerApp) FinalizeBlock(_ context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	response := &abci.ResponseFinalizeBlock{}
	for range r.Txs {
		a.failed.Store(r.Height)
		response.TxResults = append(response.TxResults, &abci.ExecTxResult{Code: 1})
	}
	return response, nil
}

func (a *ledgerApp) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	return &abci.ResponseCommit{RetainHeight: a.retain}, nil
}

// fail returns the height at which a transaction has failed, once two more blocks have followed.
func (a *ledgerApp) fail(t *testing.T, node *cometbft.Node, tx string) int64 {
	submit(t, node, tx)
	nodetest.Until(t, "it has failed", func() bool {
		return a.failed.Load() > 0 && node.Comet().BlockStore().Height() > a.failed.Load()+1
	})
	return a.failed.Load()
}

// soleValidator returns a chain with room for two peers.
func soleValidator(t *testing.T, app *ledgerApp) *embedded {
	e := embed(t, 1, 3)
	e.config.App = proxy.NewLocalClientCreator(app)
	return e
}

func TestAnEntryWaitsForAPeerThatMayLackItsBlock(t *testing.T) {
	for name, status := range map[string]struct{ base, height int64 }{"after state sync": {200, 300}, "before it": {0, 0}} {
		t.Run(name, func(t *testing.T) {
			e, node, _ := oneOfFour(t)
			first, joiner := e.gossiper(e.startPlain(1)), e.gossiper(e.startPlain(2))
			first.tell(node, 100)
			submit(t, node, "sent")
			first.expect(cometbft.Stamp(100) + "sent")
			joiner.base.Store(status.base)
			joiner.tell(node, status.height)
			if time.Sleep(settle); len(joiner.got) > 0 {
				t.Fatalf("the peer got %q, which it cannot check", <-joiner.got)
			}
			joiner.base.Store(101)
			joiner.tell(node, 301)
			joiner.expect(cometbft.Stamp(100) + "sent")
		})
	}
}

func TestTheSenderDropsWhatIsCommittedBelowAPeersFirstBlock(t *testing.T) {
	e, node, state := oneOfFour(t)
	first, joiner := e.gossiper(e.startPlain(1)), e.gossiper(e.startPlain(2))
	first.tell(node, 0)
	submit(t, node, "decided")
	submit(t, node, "pending")
	first.expect(cometbft.Stamp(0)+"decided", cometbft.Stamp(0)+"pending")
	e.decideFirst(node, state, typespb.PrecommitType)
	joiner.base.Store(2)
	joiner.tell(node, 5)
	joiner.expect(cometbft.Stamp(0) + "pending")
}

func TestAStampIsNotRaisedOverBlocksThatTheNodeLacks(t *testing.T) {
	e := soleValidator(t, &ledgerApp{retain: 3})
	node := e.run()
	nodetest.Until(t, "blocks are pruned", func() bool { return node.Comet().BlockStore().Base() == 3 })
	from, to := e.gossiper(e.startPlain(1)), e.gossiper(e.startPlain(2))
	to.tell(node, 1_000_000)
	from.send(cometbft.Stamp(1), "kept")
	to.expect(cometbft.Stamp(1) + "kept")
}

func TestWhatLeavesInAProposalIsStampedBelowThatBlock(t *testing.T) {
	app := &ledgerApp{}
	e := soleValidator(t, app)
	node := e.run()
	sentry := e.gossiper(e.startPlain(1))
	nodetest.Until(t, "it is a peer", func() bool { return node.Comet().Switch().Peers().Size() == 1 })
	height := app.fail(t, node, "proposed")
	sentry.tell(node, height+100)
	submit(t, node, "kept")
	nodetest.Until(t, "the peer gets a transaction", func() bool { return len(sentry.got) > 0 })
	if got := <-sentry.got; strings.HasSuffix(got, "proposed") && got != cometbft.Stamp(height-1)+"proposed" {
		t.Errorf("the peer got %q, which is in block %d", got, height)
	}
}

// slowSigner dates its votes as if the node's wall clock were ten minutes ahead of the validators'.
type slowSigner struct{ types.MockPV }

func (s slowSigner) SignVote(chainID string, vote *typespb.Vote) error {
	vote.Timestamp = vote.Timestamp.Add(-10 * time.Minute)
	return s.MockPV.SignVote(chainID, vote)
}

func TestTheTopicRepeatsNothingAtANodeWhoseClockIsAhead(t *testing.T) {
	app := &ledgerApp{}
	e := soleValidator(t, app)
	key := e.nodes[0].Validator.PrivKey
	e.config.Validator, e.config.Larkcast.Signers = slowSigner{types.MockPV{PrivKey: key}}, []crypto.Signer{ed25519.PrivateKey(key.Bytes())}
	e.editGenesis(func(g *types.GenesisDoc) { g.GenesisTime = time.Now().Add(-time.Hour) })
	node := e.run()
	app.fail(t, node, "posted")
	verdicts, err := cometbft.JudgeTransactions(node, e.ctx, []larkcast.Message{{Data: []byte("posted")}, {Data: []byte("new")}})
	if must(t, err); verdicts[0] != larkcast.Reject || verdicts[1] != larkcast.Accept {
		t.Errorf("the verdicts are %v", verdicts)
	}
}

package cometbft

import (
	"context"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/proxy"
)

// watchedApp connects to the application, and tells the node what CometBFT has no other way to tell.
type watchedApp struct {
	proxy.ClientCreator
	node *Node
}

func (a watchedApp) NewABCIClient() (abcicli.Client, error) {
	client, err := a.ClientCreator.NewABCIClient()
	if err != nil {
		return nil, err
	}
	return &watchedClient{Client: client, node: a.node}, nil
}

type watchedClient struct {
	abcicli.Client
	node      *Node
	finalized int64
}

func (c *watchedClient) CheckTxAsync(ctx context.Context, r *abci.RequestCheckTx) (*abcicli.ReqRes, error) {
	if r.Type == abci.CheckTxType_New && !c.node.admitEntering(r.Tx) {
		refused := abcicli.NewReqRes(abci.ToRequestCheckTx(r))
		refused.Response = abci.ToResponseCheckTx(&abci.ResponseCheckTx{Code: 1, Log: "already committed"})
		refused.Done()
		refused.InvokeCallback()
		return refused, nil
	}
	return c.Client.CheckTxAsync(ctx, r)
}

func (c *watchedClient) PrepareProposal(ctx context.Context, r *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	response, err := c.Client.PrepareProposal(ctx, r)
	c.node.stampProposed(response.GetTxs())
	return response, err
}

func (c *watchedClient) FinalizeBlock(ctx context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	replayed := c.node.pool.mempool.Load() == nil // while CometBFT is being built
	late := !replayed && c.node.takeCommit(r.Height)
	response, err := c.Client.FinalizeBlock(ctx, r)
	if late {
		c.node.keepDisplaced(r, response.GetTxResults())
	}
	if c.finalized = r.Height; err == nil && c.node.results != nil {
		if err := c.node.results.save(r.Height, response.GetTxResults()); err != nil { // the next start's cache lacks that block
			c.node.log.Error("Cannot save a block's results", "height", r.Height, "err", err)
		}
	}
	return response, err
}

// Commit runs under the mempool's lock, which CometBFT keeps until the mempool has the block too.
func (c *watchedClient) Commit(ctx context.Context, r *abci.RequestCommit) (*abci.ResponseCommit, error) {
	c.node.stamps.committing()
	defer c.node.applied.Store(c.finalized)
	return c.Client.Commit(ctx, r)
}

package cometbft_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	rpc "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/cometbft"
	"github.com/larkcast/larkcast/cometbft/internal/testnet"
	"github.com/larkcast/larkcast/internal/host/machine"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// The shortest retention that can be set is an hour. With forgetfulFile next to its network file, a test's node has one of seconds.
const forgetfulFile = "forgetful"

// With unsplitFile there, it cannot broadcast a proposal that is larger than a block.
const unsplitFile = "unsplit"

// With skewedFile there, votes pass neither to nor from the validator whose key it has, as if its clock were over 5 s off.
const skewedFile = "skewed"

// favoured has what each Larkcast node of this process was last told by FavourStreams.
var favoured sync.Map

func skew(c *larkcast.Config, validator larkcast.Key) {
	judge, own := c.Judges.Votes, ed25519.PublicKey(validator[:]).Equal(c.Signers[0].Public())
	c.Judges.Votes = func(ctx context.Context, votes []larkcast.Vote) ([]larkcast.Verdict, error) {
		verdicts, err := judge(ctx, votes)
		for i, v := range votes {
			if (v.Voter == validator) != own {
				verdicts[i] = larkcast.NotYet
			}
		}
		return verdicts, err
	}
}

type forgetful struct{ machine.Real }

func (forgetful) OpenStore(disk store.FS, o store.Options) (*store.Store, error) {
	o.Window, o.Grace = 4*time.Second, 2*time.Second
	o.Limit = 64 << 20 // for small segments, since only whole ones are pruned
	return store.Open(disk, o)
}

func TestMain(m *testing.M) {
	favour := *cometbft.FavourStreams
	*cometbft.FavourStreams = func(node *larkcast.Node, on bool) { favour(node, on); favoured.Store(node, on) }
	*cometbft.StartLarkcast = func(ctx context.Context, c larkcast.Config) (*larkcast.Node, error) {
		if key, err := os.ReadFile(filepath.Join(filepath.Dir(c.NetworkFile), skewedFile)); err == nil {
			skew(&c, larkcast.Key(key))
		}
		if _, err := os.Stat(filepath.Join(filepath.Dir(c.NetworkFile), unsplitFile)); err == nil {
			cometbft.SplitNoProposal()
		}
		if _, err := os.Stat(filepath.Join(filepath.Dir(c.NetworkFile), forgetfulFile)); err == nil {
			return larkcast.StartOn(ctx, forgetful{}, c)
		}
		return larkcast.Start(ctx, c)
	}
	testnet.RunIfChild()
	os.Exit(m.Run())
}

var must = nodetest.Must

// chain is processes on loopback, of which the first four are validators. When the test ends, all must have the same blocks.
type chain struct {
	t     *testing.T
	ctx   context.Context
	dir   string
	nodes testnet.Net
}

func newChain(t *testing.T, nodes, extension int) *chain {
	return planChain(t, nodes, testnet.Plan{Validators: 4, Extension: extension})
}

func planChain(t *testing.T, nodes int, plan testnet.Plan) *chain {
	t.Parallel()
	dir, err := os.MkdirTemp("", "chain") // t.TempDir is too long for a socket
	must(t, err)
	plan.Dir = dir
	for range nodes {
		plan.Addresses = append(plan.Addresses, nodetest.Address(t))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 150*time.Second)
	c := &chain{t: t, ctx: ctx, dir: dir}
	c.nodes, err = testnet.Create(plan)
	must(t, err)
	for _, n := range c.nodes {
		n.Comet.RPC.ListenAddress = "unix://" + filepath.Join(n.Comet.RootDir, "rpc")
		n.Comet.Consensus.TimeoutCommit, n.Comet.Consensus.TimeoutPropose = 150*time.Millisecond, time.Second
		n.Comet.Consensus.TimeoutPrevote, n.Comet.Consensus.TimeoutPrecommit = 200*time.Millisecond, 200*time.Millisecond
	}
	t.Cleanup(func() {
		cancel()
		if err := c.nodes.Stop(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			t.Log("the nodes' logs are in", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	return c
}

func (c *chain) start(nodes ...int) {
	for _, i := range nodes {
		os.Remove(filepath.Join(c.nodes[i].Comet.RootDir, "rpc")) // which a kill leaves
		must(c.t, c.nodes[i].Start((*exec.Cmd).Start))
	}
}

func (c *chain) kill(node int) {
	must(c.t, c.nodes[node].Process.Kill())
	_ = c.nodes[node].Stop() // it reports the kill
}

// await returns a node's first wanted commit that is some heights beyond all nodes' present ones.
func (c *chain) await(node int, more int64, wanted func(testnet.Commit) bool) testnet.Commit {
	c.t.Helper()
	var height int64
	for _, n := range c.nodes {
		height = max(height, n.Last().Height)
	}
	commit, err := c.nodes[node].Await(c.ctx, height+more, wanted)
	must(c.t, err)
	return commit
}

// awaitWork waits until node 0 has committed a validator's precommit and its proposal, with no help from catch-up.
func (c *chain) awaitWork(validator int) {
	c.t.Helper()
	own := func(a types.Address) bool { return slices.Equal(a, c.nodes[validator].Validator.Address) }
	c.await(0, 2, func(commit testnet.Commit) bool {
		all := c.nodes[0].Commits()
		i := slices.IndexFunc(all, func(other testnet.Commit) bool { return other.Height == commit.Height })
		return own(commit.Proposer) && slices.ContainsFunc(commit.LastSigners, own) && i > 1 && all[i-2].Stats.CatchUps == commit.Stats.CatchUps
	})
}

func (c *chain) rpc(node int) *rpc.HTTP {
	client, err := rpc.New(c.nodes[node].Comet.RPC.ListenAddress, "/websocket")
	must(c.t, err)
	return client
}

func (c *chain) submit(node int, tx string) {
	c.t.Helper()
	result, err := c.rpc(node).BroadcastTxSync(c.ctx, types.Tx(tx))
	if must(c.t, err); result.Code != 0 {
		c.t.Fatalf("a transaction got the code %d", result.Code)
	}
}

func (c *chain) awaitValue(node int, key, value string) {
	c.t.Helper()
	for client := c.rpc(node); ; time.Sleep(20 * time.Millisecond) {
		result, err := client.ABCIQuery(c.ctx, "", []byte(key))
		if err != nil {
			c.t.Fatalf("node %d lacks %q: %v", node, key, err)
		}
		if string(result.Response.Value) == value {
			return
		}
	}
}

// plain runs Larkcast alone in a node's place, with that node's validator key.
func (c *chain) plain(node int) *larkcast.Node {
	lark := c.startPlain(node)
	must(c.t, lark.WaitReady(c.ctx))
	return lark
}

func (c *chain) startPlain(node int) *larkcast.Node {
	n := c.nodes[node]
	lark, err := larkcast.Start(c.ctx, larkcast.Config{
		DataDir: n.DataDir(), NetworkFile: n.NetworkFile, Listen: n.Listen, NoPortMapping: true,
		Signers: []crypto.Signer{ed25519.PrivateKey(n.Validator.PrivKey.Bytes())},
	})
	must(c.t, err)
	c.t.Cleanup(func() { lark.Close() })
	return lark
}

package cometbft_test

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/cometbft"
	"github.com/larkcast/larkcast/cometbft/internal/testnet"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestAnUnlistedNodesTransactionsAreCommittedAndMakeItAValidator(t *testing.T) {
	c := newChain(t, 5, 0)
	c.start(0, 1, 2, 3, 4)
	c.await(4, 1, nil)
	values := map[string]string{"large": strings.Repeat("x", 2*larkcast.MaxMessageSize)}
	for i := range 500 {
		values[fmt.Sprint("key", i)] = fmt.Sprint(i)
	}
	for key, value := range values {
		c.submit(4, key+"="+value)
	}
	for key, value := range values {
		c.awaitValue(0, key, value)
	}
	c.submit(4, fmt.Sprintf("validator/%x=10", c.nodes[4].Validator.PubKey.Bytes()))
	c.submit(4, fmt.Sprintf("validator/%x=0", c.nodes[3].Validator.PubKey.Bytes()))
	c.awaitWork(4)
	c.await(3, 5, nil)
	committed := 0
	for _, commit := range c.nodes[3].Commits() {
		committed += commit.Transactions
	}
	if committed != len(values)+2 {
		t.Errorf("%d transactions were committed, of %d", committed, len(values)+2)
	}
}

func TestANewNodeJoinsByStateSyncThoughItsFirstServerIsDown(t *testing.T) {
	c := newChain(t, 6, 100)
	c.start(0, 1, 2, 3)
	trusted := c.await(0, 1, nil)
	large := strings.Repeat("x", 300_000) // several chunks
	c.submit(0, "large="+large)
	c.awaitValue(0, "large", large)
	before := c.await(0, 13, nil)

	sync := c.nodes[4].Comet.StateSync
	sync.Enable, sync.TrustHeight, sync.TrustHash, sync.DiscoveryTime = true, trusted.Height, trusted.Hash, 5*time.Second
	sync.RPCServers = []string{c.nodes[5].Key.String(), c.nodes[0].Key.String(), c.nodes[1].Key.String()}
	c.start(4)
	c.await(4, 1, func(commit testnet.Commit) bool { return commit.Stats.Proposals > 5 })
	if first := c.nodes[4].Commits()[0].Height; first < before.Height-12 {
		t.Errorf("the node executed block %d, although the chain was at %d", first, before.Height)
	}
	c.awaitValue(4, "large", large)
	c.submit(4, "joined=yes")
	c.awaitValue(0, "joined", "yes")
}

func TestANewNodeJoinsByBlockSyncAfterTheRetention(t *testing.T) {
	c := newChain(t, 6, 100)
	must(t, os.WriteFile(filepath.Join(c.dir, forgetfulFile), nil, 0o600))
	for _, n := range c.nodes {
		n.Fill = 200_000
	}
	c.start(0, 1, 2, 3, 5)
	c.awaitWork(1)
	c.await(5, 8, nil)
	must(t, c.nodes[5].Stop()) // its positions will expire
	c.await(0, 4, nil)         // so these files hold proposals that it lacks
	segments, err := filepath.Glob(filepath.Join(c.dir, "node[0-3]", "larkcast", "*", "*.seg"))
	if must(t, err); len(segments) < 4 {
		t.Fatalf("the validators' proposals are in %q", segments)
	}
	// A file goes only with its last block, so also with those that a producer keeps longer because they are its own.
	nodetest.Until(t, "the validators have deleted those files", func() bool {
		return !slices.ContainsFunc(segments, func(path string) bool { _, err := os.Stat(path); return err == nil })
	})

	c.start(4, 5)
	c.await(4, 1, func(commit testnet.Commit) bool { return commit.Stats.Proposals > 5 })
	if first := c.nodes[4].Commits()[0]; first.Height != 1 || first.Stats.Proposals > 0 {
		t.Errorf("the new node began with %+v", first)
	}
	back := c.await(5, 1, func(commit testnet.Commit) bool { return commit.Stats.Gaps > 0 })
	c.await(5, 1, func(commit testnet.Commit) bool { return commit.Stats.Proposals > back.Stats.Proposals+8 })
}

func TestAValidatorWithVoteExtensionsComesBackFromAKill(t *testing.T) {
	c := newChain(t, 4, 3*larkcast.MaxVoteSize)
	c.start(0, 1, 2, 3)
	c.awaitWork(3)
	killed := c.await(3, 30, nil)
	c.kill(3)
	c.await(0, 6, nil)
	c.start(3)
	c.awaitWork(3)
	if last := c.nodes[3].Last(); int64(last.Stats.Stale) > last.Height-killed.Height+10 {
		t.Errorf("between heights %d and %d the node read %d old proposals", killed.Height, last.Height, last.Stats.Stale)
	}

	// Without two of four the chain stands still, until the others' votes are too old to come by broadcast.
	c.kill(2)
	c.kill(3)
	time.Sleep(larkcast.VoteWindow + 2*time.Second)
	c.start(3)
	c.awaitWork(3)
}

func TestAPausedValidatorCatchesUp(t *testing.T) {
	c := newChain(t, 4, 100)
	c.start(0, 1, 2, 3)
	c.awaitWork(3)
	must(t, c.nodes[3].Process.Signal(syscall.SIGSTOP))
	time.Sleep(larkcast.VoteWindow)
	c.await(0, 10, nil)
	must(t, c.nodes[3].Process.Signal(syscall.SIGCONT))
	c.awaitWork(3)
}

func TestWhatIsTooLargeToBroadcastComesByCatchUp(t *testing.T) {
	c := newChain(t, 4, 40_000)
	must(t, os.WriteFile(filepath.Join(c.dir, unsplitFile), nil, 0o600))
	for _, n := range c.nodes {
		n.Comet.Consensus.TimeoutPropose = time.Minute
	}
	c.nodes[1].Fill = larkcast.DefaultMaxBlockSize + 1
	c.start(0, 1, 2, 3)
	if commit := c.await(0, 1, func(commit testnet.Commit) bool { return commit.Bytes > larkcast.DefaultMaxBlockSize }); commit.Stats.CatchUpParts == 0 {
		t.Errorf("no part was asked for: %+v", commit)
	}
}

// The fourth validator is a plain Larkcast node, which sends what no honest one would.
func TestAFaultyValidatorIsConvictedAndStopsNobody(t *testing.T) {
	c := newChain(t, 4, 0)
	c.start(0, 1, 2)
	faulty, validator := c.plain(3), c.nodes[3].Validator
	key := larkcast.Key(validator.PubKey.Bytes())
	height := c.await(0, 2, nil).Height

	for _, service := range []string{cometbft.CatchUpService, cometbft.PeerService, cometbft.LightService} {
		conn, err := faulty.Dial(c.ctx, c.nodes[0].Key, service)
		must(t, err)
		must(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
		_, _ = conn.Write(slices.Repeat([]byte("\xff\n"), 5000)) // the node may hang up first
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s stays open after junk", service)
		}
		conn.Close()
	}
	light := http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return faulty.Dial(ctx, c.nodes[0].Key, cometbft.LightService)
	}}}
	for route, status := range map[string]int{"commit": http.StatusOK, "net_info": http.StatusNotFound} {
		answer, err := light.Get("http://peer/" + route)
		must(t, err)
		if answer.Body.Close(); answer.StatusCode != status {
			t.Errorf("a peer's call of %s got %s", route, answer.Status)
		}
	}

	set, err := c.rpc(0).Validators(c.ctx, &height, nil, nil)
	must(t, err)
	index := slices.IndexFunc(set.Validators, func(v *types.Validator) bool { return v.PubKey.Equals(validator.PubKey) })
	height = c.nodes[0].Last().Height + 4
	for _, id := range []types.BlockID{{}, {Hash: nodetest.Random(32), PartSetHeader: types.PartSetHeader{Total: 1, Hash: nodetest.Random(32)}}} {
		vote := &types.Vote{
			Type: typespb.PrevoteType, Height: height, BlockID: id, Timestamp: time.Now(), ValidatorAddress: validator.Address, ValidatorIndex: int32(index),
		}
		vote.Signature, err = validator.PrivKey.Sign(types.VoteSignBytes(testnet.ChainID, vote.ToProto()))
		must(t, err)
		pieces, err := cometbft.EncodeVote(vote, larkcast.MaxVoteSize)
		must(t, err)
		_, err = faulty.VoteAs(c.ctx, key, append(pieces, []byte("junk"))...)
		must(t, err)
	}
	for i := range int64(4) {
		_, err := faulty.SubmitDraft(c.ctx, larkcast.Draft{Producer: key, Label: fmt.Sprint(height-3+i, "/0"), Body: nodetest.Random(100)})
		must(t, err)
	}
	must(t, faulty.Post(c.ctx, cometbft.Topic, []byte("junk"), []byte("posted=directly")))

	_, err = c.nodes[0].Await(c.ctx, height, func(commit testnet.Commit) bool { return commit.Faults == 1 })
	must(t, err)
	c.awaitValue(0, "posted", "directly")
	c.awaitWork(1)
}

func TestBadSettingsAreRefusedAndLeaveTheFoldersFree(t *testing.T) {
	n := newChain(t, 4, 0).nodes[0]
	start := func(change func(*cometbft.Config)) error {
		comet := *n.Comet
		comet.StateSync = new(*comet.StateSync)
		config := cometbft.Config{
			Comet: &comet, App: proxy.NewLocalClientCreator(abci.NewBaseApplication()),
			Larkcast: larkcast.Config{DataDir: n.DataDir(), NetworkFile: n.NetworkFile, Listen: n.Listen, NoPortMapping: true},
		}
		change(&config)
		node, err := cometbft.Start(t.Context(), config)
		if err != nil {
			return err
		}
		return node.Close()
	}
	for name, change := range map[string]func(*cometbft.Config){
		"no application":         func(c *cometbft.Config) { c.App = nil },
		"no signer for Larkcast": func(c *cometbft.Config) { c.Validator, c.Larkcast.Signers = types.NewMockPV(), []crypto.Signer{} },
		"addresses for state sync": func(c *cometbft.Config) {
			s := c.Comet.StateSync
			s.Enable, s.TrustHeight, s.TrustHash, s.RPCServers = true, 1, "00", []string{"127.0.0.1:1", "127.0.0.1:2"}
		},
	} {
		if err := start(change); !errors.Is(err, larkcast.ErrInvalid) {
			t.Errorf("with %s: %v", name, err)
		}
	}
	positions := filepath.Join(n.DataDir(), cometbft.PositionsFile)
	must(t, os.WriteFile(positions, []byte("[{"), 0o600))
	if err := start(func(*cometbft.Config) {}); err == nil || !strings.Contains(err.Error(), positions) {
		t.Errorf("with damaged positions: %v", err)
	}
	must(t, os.Remove(positions))
	must(t, start(func(*cometbft.Config) {}))
}

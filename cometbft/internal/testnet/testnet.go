// Package testnet runs a small chain on one machine, with a process for each node. The demo, the tests and the benchmark share it.
package testnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/BurntSushi/toml"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
)

// ChainID names the chain and its network.
const ChainID = "cometlark"

// Plan describes a chain.
type Plan struct {
	Dir string
	// Addresses has each node's UDP address. The first Validators of them are the genesis validators.
	Addresses  []string
	Validators int
	// Extension is the size of each vote extension, or 0 for none.
	Extension int
	// MaxBlockBytes is CometBFT's default if 0.
	MaxBlockBytes int64
}

// Net is the nodes of a chain.
type Net []*Node

// Node is a node's folder, and its process while it has one. Change its Settings before Start.
type Node struct {
	Settings
	Key       larkcast.Key
	ID        p2p.ID // on CometBFT's own layer
	Validator privval.FilePVKey
	Process   *os.Process

	input io.Closer
	ended chan struct{}
	exit  error

	mu      sync.Mutex
	commits []Commit
}

// Create writes the keys, the genesis and the network file.
func Create(p Plan) (Net, error) {
	genesis := types.GenesisDoc{ChainID: ChainID, GenesisTime: time.Now(), ConsensusParams: types.DefaultConsensusParams()}
	if p.Extension > 0 {
		genesis.ConsensusParams.ABCI.VoteExtensionsEnableHeight = 1
	}
	if p.MaxBlockBytes > 0 {
		genesis.ConsensusParams.Block.MaxBytes = p.MaxBlockBytes
		genesis.ConsensusParams.Evidence.MaxBytes = p.MaxBlockBytes / 10
	}
	genesisFile, networkFile := filepath.Join(p.Dir, "genesis.json"), filepath.Join(p.Dir, "network.toml")
	var net Net
	var keys []larkcast.Key
	for i, address := range p.Addresses {
		c := config.DefaultConfig().SetRoot(filepath.Join(p.Dir, fmt.Sprint("node", i)))
		c.Genesis, c.RPC.ListenAddress = genesisFile, ""
		config.EnsureRoot(c.RootDir)
		n := &Node{Settings: Settings{Comet: c, NetworkFile: networkFile, Listen: address, Extension: p.Extension}}
		n.Validator = privval.LoadOrGenFilePV(c.PrivValidatorKeyFile(), c.PrivValidatorStateFile()).Key
		nodeKey, err := p2p.LoadOrGenNodeKey(c.NodeKeyFile())
		if err != nil {
			return nil, err
		}
		n.ID = nodeKey.ID()
		if n.Key, err = larkcast.Init(n.DataDir()); err != nil {
			return nil, err
		}
		if i < p.Validators {
			genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: n.Validator.PubKey, Power: 10})
			keys = append(keys, larkcast.Key(n.Validator.PubKey.Bytes()))
		}
		net = append(net, n)
	}
	text, err := toml.Marshal(map[string]any{
		"name": ChainID, "producers": keys, "voters": keys, "bootstrap": p.Addresses[:p.Validators], "confirmations": 1,
	})
	return net, errors.Join(err, os.WriteFile(networkFile, text, 0o600), genesis.SaveAs(genesisFile))
}

// LogFile returns where the node's processes log.
func (n *Node) LogFile() string { return filepath.Join(n.Comet.RootDir, "log") }

// Start runs this program again as the node: see [RunIfChild]. launch is (*exec.Cmd).Start, or stands in for it.
// The process ends with its parent at the latest.
func (n *Node) Start(launch func(*exec.Cmd) error) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	logs, err := os.OpenFile(n.LogFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logs.Close()
	settings, err := json.Marshal(n.Settings)
	if err != nil {
		return err
	}
	cmd := exec.Command(self)
	cmd.Env, cmd.Stderr = append(os.Environ(), settingsVariable+"="+string(settings)), logs
	input, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = launch(cmd)
	}
	if err != nil {
		return err
	}
	n.Process, n.input, n.ended = cmd.Process, input, make(chan struct{})
	go func() {
		for lines := json.NewDecoder(output); ; {
			var c Commit
			if lines.Decode(&c) != nil {
				break
			}
			n.mu.Lock()
			n.commits = append(n.commits, c)
			n.mu.Unlock()
		}
		n.exit = cmd.Wait()
		close(n.ended)
	}()
	return nil
}

// Stop closes the node if it has a process, and returns how that ended.
func (n *Node) Stop() error {
	if n.Process == nil {
		return nil
	}
	n.input.Close()
	select {
	case <-n.ended:
	case <-time.After(30 * time.Second):
		_ = n.Process.Kill() // which its exit then reports
		<-n.ended
	}
	n.Process = nil
	return n.exit
}

// Reset makes a stopped node forget the chain, as CometBFT's unsafe-reset-all does. Larkcast's folder stays.
func (n *Node) Reset() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.commits = nil
	return errors.Join(os.RemoveAll(filepath.Join(n.Comet.RootDir, appFile)), os.RemoveAll(n.Comet.DBDir()), os.Mkdir(n.Comet.DBDir(), 0o700),
		os.WriteFile(n.Comet.PrivValidatorStateFile(), []byte(`{"height": "0"}`), 0o600))
}

// Commits returns the blocks that the node's processes have reported.
func (n *Node) Commits() []Commit {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clip(n.commits)
}

// Last returns the latest of them, or the zero Commit.
func (n *Node) Last() Commit {
	if all := n.Commits(); len(all) > 0 {
		return all[len(all)-1]
	}
	return Commit{}
}

// Await returns the node's first Commit from a height on that is wanted. With nil, any is.
func (n *Node) Await(ctx context.Context, height int64, wanted func(Commit) bool) (Commit, error) {
	for {
		for _, c := range n.Commits() {
			if c.Height >= height && (wanted == nil || wanted(c)) {
				return c, nil
			}
		}
		select {
		case <-time.After(20 * time.Millisecond):
		case <-n.ended:
			return Commit{}, errors.Join(fmt.Errorf("the node has ended: see %s", n.LogFile()), n.exit)
		case <-ctx.Done():
			return Commit{}, fmt.Errorf("%s is at height %d: %w", n.Comet.RootDir, n.Last().Height, ctx.Err())
		}
	}
}

// Stop stops all nodes at once, and checks that they have committed the same blocks.
func (net Net) Stop() error {
	errs := make([]error, len(net))
	var stopping sync.WaitGroup
	for i, n := range net {
		stopping.Go(func() { errs[i] = n.Stop() })
	}
	stopping.Wait()
	hashes := map[int64]string{}
	for i, n := range net {
		for _, c := range n.Commits() {
			if other, ok := hashes[c.Height]; ok && other != c.Hash {
				errs = append(errs, fmt.Errorf("node %d has another block at height %d", i, c.Height))
			}
			hashes[c.Height] = c.Hash
		}
	}
	return errors.Join(errs...)
}

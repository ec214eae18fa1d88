package testnet

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"unicode/utf8"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
)

const (
	snapshotEvery, snapshotsKept = 10, 100
	chunkSize                    = 64 << 10
	// Ballast begins a transaction that changes nothing.
	Ballast = '#'
)

// app is a key-value store with snapshots and vote extensions. A transaction is KEY=VALUE in UTF-8, or ballast.
// "validator/HEX=POWER" also changes a validator, whoever sends it, or fails in its block. CometBFT makes one call at a time.
type app struct {
	abci.BaseApplication
	Settings
	path      string
	state     appState
	snapshots map[uint64][]byte
	restoring *abci.RequestOfferSnapshot
	chunks    []byte
}

type appState struct {
	Height int64
	Values map[string]string
}

func openApp(path string, s Settings) (*app, error) {
	a := &app{Settings: s, path: path, state: appState{Values: map[string]string{}}, snapshots: map[uint64][]byte{}}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return a, nil
	}
	return a, errors.Join(err, json.Unmarshal(text, &a.state))
}

func (s appState) encode() []byte {
	text, _ := json.Marshal(s) // numbers and strings always encode
	return text
}

func hash(data []byte) []byte {
	sum := sha256.Sum256(data)
	return sum[:]
}

func parse(tx []byte) (key, value string, code uint32) {
	if len(tx) > 0 && tx[0] == Ballast {
		return "", "", abci.CodeTypeOK
	}
	k, v, ok := bytes.Cut(tx, []byte("="))
	if !ok || len(k) == 0 || !utf8.Valid(tx) {
		return "", "", 1
	}
	return string(k), string(v), abci.CodeTypeOK
}

// ballast returns a transaction that no other equals, and that cannot be compressed.
func ballast(size int) []byte {
	tx := make([]byte, size)
	rand.Read(tx)
	tx[0] = Ballast
	return tx
}

func (a *app) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	return &abci.ResponseInfo{LastBlockHeight: a.state.Height, LastBlockAppHash: hash(a.state.encode())}, nil
}

func (a *app) InitChain(context.Context, *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	return &abci.ResponseInitChain{AppHash: hash(a.state.encode())}, nil
}

func (a *app) Query(_ context.Context, r *abci.RequestQuery) (*abci.ResponseQuery, error) {
	return &abci.ResponseQuery{Key: r.Data, Value: []byte(a.state.Values[string(r.Data)]), Height: a.state.Height}, nil
}

func (a *app) CheckTx(_ context.Context, r *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	_, _, code := parse(r.Tx)
	return &abci.ResponseCheckTx{Code: code}, nil
}

func (a *app) PrepareProposal(_ context.Context, r *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	if a.Fill > 0 {
		r.Txs = append(r.Txs, ballast(a.Fill))
	}
	return &abci.ResponsePrepareProposal{Txs: r.Txs}, nil
}

func (a *app) extension(height int64) []byte { return bytes.Repeat([]byte{byte(height)}, a.Extension) }

func (a *app) ExtendVote(_ context.Context, r *abci.RequestExtendVote) (*abci.ResponseExtendVote, error) {
	return &abci.ResponseExtendVote{VoteExtension: a.extension(r.Height)}, nil
}

func (a *app) VerifyVoteExtension(_ context.Context, r *abci.RequestVerifyVoteExtension) (*abci.ResponseVerifyVoteExtension, error) {
	if !bytes.Equal(r.VoteExtension, a.extension(r.Height)) {
		return &abci.ResponseVerifyVoteExtension{Status: abci.ResponseVerifyVoteExtension_REJECT}, nil
	}
	return &abci.ResponseVerifyVoteExtension{Status: abci.ResponseVerifyVoteExtension_ACCEPT}, nil
}

func (a *app) FinalizeBlock(_ context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	var result abci.ResponseFinalizeBlock
	for _, tx := range r.Txs {
		key, value, code := parse(tx)
		result.TxResults = append(result.TxResults, &abci.ExecTxResult{Code: code})
		if key == "" {
			continue
		}
		a.state.Values[key] = value
		var validator []byte
		var power uint16
		if _, err := fmt.Sscanf(string(tx), "validator/%x=%d", &validator, &power); err == nil && len(validator) == ed25519.PubKeySize {
			result.ValidatorUpdates = append(result.ValidatorUpdates, abci.Ed25519ValidatorUpdate(validator, int64(power)))
		} else if bytes.HasPrefix(tx, []byte("validator/")) {
			result.TxResults[len(result.TxResults)-1].Code = 1
		}
	}
	a.state.Height = r.Height
	result.AppHash = hash(a.state.encode())
	return &result, nil
}

// Commit outlives a kill, but not a power cut.
func (a *app) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	text, height := a.state.encode(), uint64(a.state.Height)
	if height%snapshotEvery == 0 {
		a.snapshots[height] = text
		delete(a.snapshots, height-snapshotEvery*snapshotsKept)
	}
	if err := os.WriteFile(a.path+".new", text, 0o600); err != nil {
		return nil, err
	}
	return &abci.ResponseCommit{}, os.Rename(a.path+".new", a.path)
}

func (a *app) chunksOf(height uint64) [][]byte {
	return slices.Collect(slices.Chunk(a.snapshots[height], chunkSize))
}

func (a *app) ListSnapshots(context.Context, *abci.RequestListSnapshots) (*abci.ResponseListSnapshots, error) {
	var list abci.ResponseListSnapshots
	for height, text := range a.snapshots {
		list.Snapshots = append(list.Snapshots, &abci.Snapshot{Height: height, Chunks: uint32(len(a.chunksOf(height))), Hash: hash(text)})
	}
	return &list, nil
}

func (a *app) LoadSnapshotChunk(_ context.Context, r *abci.RequestLoadSnapshotChunk) (*abci.ResponseLoadSnapshotChunk, error) {
	if chunks := a.chunksOf(r.Height); int(r.Chunk) < len(chunks) {
		return &abci.ResponseLoadSnapshotChunk{Chunk: chunks[r.Chunk]}, nil
	}
	return &abci.ResponseLoadSnapshotChunk{}, nil
}

func (a *app) OfferSnapshot(_ context.Context, r *abci.RequestOfferSnapshot) (*abci.ResponseOfferSnapshot, error) {
	a.restoring, a.chunks = r, nil
	return &abci.ResponseOfferSnapshot{Result: abci.ResponseOfferSnapshot_ACCEPT}, nil
}

func (a *app) ApplySnapshotChunk(_ context.Context, r *abci.RequestApplySnapshotChunk) (*abci.ResponseApplySnapshotChunk, error) {
	a.chunks = append(a.chunks, r.Chunk...)
	if r.Index+1 == a.restoring.Snapshot.Chunks && (!bytes.Equal(hash(a.chunks), a.restoring.AppHash) || json.Unmarshal(a.chunks, &a.state) != nil) {
		return &abci.ResponseApplySnapshotChunk{Result: abci.ResponseApplySnapshotChunk_REJECT_SNAPSHOT}, nil
	}
	return &abci.ResponseApplySnapshotChunk{Result: abci.ResponseApplySnapshotChunk_ACCEPT}, nil
}

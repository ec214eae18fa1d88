package cometbft

import (
	"bytes"
	"slices"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolpb "github.com/cometbft/cometbft/proto/tendermint/mempool"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
)

// A block takes its transactions out of the mempool, whoever submitted them. After a cut the blocks can come before the peers do,
// and one in which a transaction has failed would take out its user's second try. So the node keeps that entry for the peers to judge.

const maxDisplacedBytes = 64 << 20

// displaced has the entries that a late block has taken out of the mempool, for topicMemory.
type displaced struct {
	mu      sync.Mutex
	entries []displacedEntry
	dropped int // so that an entry keeps its number
	bytes   int
}

type displacedEntry struct {
	tx          types.Tx  // the mempool's own memory, which has the stamp
	height      int64     // of the block
	offered, at time.Time // since when the mempool offered it, if it did, and when the block came
}

func (d *displaced) add(e displacedEntry, limit int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.entries, d.bytes = append(d.entries, e), d.bytes+len(e.tx)
	d.dropWhile(func() bool { return len(d.entries) > limit || d.bytes > maxDisplacedBytes })
}

// from returns the first entry that has a number or a later one.
func (d *displaced) from(number int) (_ displacedEntry, itsNumber int, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.dropWhile(func() bool { return time.Since(d.entries[0].at) >= topicMemory })
	if number = max(number, d.dropped); number == d.dropped+len(d.entries) {
		return displacedEntry{}, number, false
	}
	return d.entries[number-d.dropped], number, true
}

// dropWhile is called with mu held.
func (d *displaced) dropWhile(wanted func() bool) {
	for len(d.entries) > 0 && wanted() {
		d.bytes, d.dropped = d.bytes-len(d.entries[0].tx), d.dropped+1
		d.entries[0], d.entries = displacedEntry{}, d.entries[1:]
	}
}

// keepDisplaced takes a late block that has been executed, before the mempool does.
func (n *Node) keepDisplaced(block *abci.RequestFinalizeBlock, results []*abci.ExecTxResult) {
	if len(results) != len(block.Txs) || !slices.ContainsFunc(results, (*abci.ExecTxResult).IsErr) ||
		bytes.Equal(block.ProposerAddress, ed25519.PubKey(n.key[:]).Address()) {
		return
	}
	entries := n.pool.view().txs
	for i, tx := range block.Txs {
		if entry := entries[larkcast.Hash(types.Tx(tx).Key())]; entry != nil && results[i].IsErr() {
			first := false
			s := n.stamps.of(entry, func() int64 { first = true; return n.chainHeight() })
			if first {
				s.at = time.Time{}
			}
			if !s.post {
				n.stamps.forgetHolders(entry)
				n.displaced.add(displacedEntry{entry, block.Height, s.at, time.Now()}, n.comet.Config().Mempool.Size)
			}
		}
	}
}

// offerDisplaced gives a peer the entries that it has missed, once it has the block to judge them by. It ends with the peer.
func (n *Node) offerDisplaced(p *streamPeer) {
	for next := 0; p.IsRunning(); {
		e, number, ok := n.displaced.from(next)
		done := ok && p.GetHeight() >= e.height
		if done && p.base.Load() <= e.height && p.back.Load().After(e.offered) {
			done = p.Send(p2p.Envelope{ChannelID: mempool.MempoolChannel, Message: &mempoolpb.Txs{Txs: [][]byte{e.tx}}})
		}
		if done {
			next = number + 1
		} else if !pause(n.ctx, statusPause/4) {
			return
		}
	}
}

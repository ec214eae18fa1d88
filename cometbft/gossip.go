package cometbft

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolpb "github.com/cometbft/cometbft/proto/tendermint/mempool"
	"github.com/cometbft/cometbft/types"
)

// Mempools gossip as on CometBFT's own layer, where a user may send a committed transaction again. Only the two things that
// this package adds are kept from repeating one: the topic, and the swaps of peers. journal/cometbft-repeats.md has the options.

// postField begins a mempool's message whose transaction came by the topic. It is protobuf's field 15, which earlier releases skip.
const postField = "\x78\x01"

// postMark follows such a transaction in memory. The mempool keeps the slice that it was given and nothing else of ours,
// so the mark lasts just as long as that entry, and equal bytes from the RPC have none.
var postMark = []byte(rand.Text())

func asPost(tx []byte) []byte { return slices.Clip(slices.Concat(tx, postMark))[:len(tx)] }
func isPost(tx []byte) bool   { return bytes.Equal(tx[len(tx):cap(tx)], postMark) }

// freshPosts marks transactions from the topic, and leaves out those that are committed. Each node on their way does so,
// since one that has been away takes them before it can know that it lags.
func (n *Node) freshPosts(txs ...[]byte) (fresh [][]byte) {
	n.committed.read(n.comet.BlockStore())
	for _, tx := range txs {
		if n.committed.has(tx) {
			continue
		}
		if len(tx)+len(postField) <= n.comet.Config().Mempool.MaxTxBytes { // peers hang up at a longer message
			tx = asPost(tx)
		}
		fresh = append(fresh, tx)
	}
	return fresh
}

// backlog is what the mempool had offered to other peers when one more came, to which CometBFT offers it all again.
// If the node lags, the chain may have committed it long ago. So it waits until the node has that peer's blocks.
type backlog struct {
	mu      sync.Mutex
	txs     *poolView // nil once nothing waits
	ahead   bool      // the peer or the chain is known to be
	skipped bool
}

// given is the mempool as it was when a peer that leads to the chain was last heard, and the time before. That peer has had the earlier one.
type given struct {
	mu            sync.Mutex
	earlier, last *poolView
	at            time.Time
}

// heard notes that a peer has told its height.
func (ps *peers) heard(p *streamPeer, lead int64) {
	g := &ps.given
	g.mu.Lock()
	defer g.mu.Unlock()
	if lead >= 0 && ps.leadsOut(p) && time.Since(g.at) >= statusPause {
		g.earlier, g.last, g.at = g.last, ps.pool.view(), time.Now()
	}
}

// leadsOut is false for a private peer, which may have no way to the chain but this node.
func (ps *peers) leadsOut(p p2p.Peer) bool { return !ps.comet.Switch().IsPeerUnconditional(p.ID()) }

// offered returns the mempool if a peer can have taken it to the chain, and else what peers had before they were lost.
func (ps *peers) offered() *poolView {
	height := ps.comet.BlockStore().Height()
	if slices.ContainsFunc(ps.comet.Switch().Peers().List(), func(p p2p.Peer) bool { return ps.leadsOut(p) && p.(*streamPeer).GetHeight() > height }) {
		return ps.pool.view()
	}
	ps.given.mu.Lock()
	defer ps.given.mu.Unlock()
	return ps.given.earlier
}

// holds reports whether a transaction must wait, and then whether later ones may pass it.
func (b *backlog) holds(tx types.Tx) (held, skip bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	held = b.txs != nil && b.txs.has(tx)
	b.skipped = b.skipped || held && b.ahead
	return held, b.ahead
}

// release takes whether the peer or the chain is ahead. It returns the backlog once, if some of it was skipped and may now go.
func (b *backlog) release(ahead bool) (due *poolView) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ahead = ahead; ahead {
		return nil
	}
	if b.skipped {
		due = b.txs
	}
	b.txs = nil
	return due
}

// offerAgain sends the whole mempool if it still has some of a backlog, since what passed that may have been refused for its order.
func (ps *peers) offerAgain(p *streamPeer, skipped *poolView) {
	txs := ps.comet.Mempool().ReapMaxTxs(-1)
	if !slices.ContainsFunc(txs, skipped.has) {
		return
	}
	var present *poolView
	for height := int64(-1); len(txs) > 0 && p.IsRunning(); {
		if now := ps.chain.current(); now != height {
			height, present = now, ps.pool.view()
		}
		if !present.has(txs[0]) || p.Send(p2p.Envelope{ChannelID: mempool.MempoolChannel, Message: &mempoolpb.Txs{Txs: [][]byte{txs[0]}}}) {
			txs = txs[1:]
		} else if !pause(ps.ctx, retryPause) {
			return
		}
	}
}

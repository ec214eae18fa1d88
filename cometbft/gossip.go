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

// postField begins a mempool's message whose transaction came by the topic, or is offered again and may be committed.
// It is protobuf's field 15, which earlier releases skip.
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
		if !n.committed.has(tx) {
			fresh = append(fresh, n.marked(tx))
		}
	}
	return fresh
}

// marked makes a transaction a post if it has room for that. Peers hang up at a longer message.
func (n *Node) marked(tx []byte) []byte {
	if len(tx)+len(postField) > n.comet.Config().Mempool.MaxTxBytes {
		return tx
	}
	return asPost(tx)
}

// standing is how far the mempool, which has the blocks that were applied, is behind a peer.
type standing int

const (
	untold standing = iota
	behind          // the peer or the chain
	near            // it has the blocks that the peer first told of, and the node is within one of it
	level           // it has all that the peer has stored
)

// backlog is what the mempool had offered to other peers when one more came, to which CometBFT offers it all again.
// If the node lags, the chain may have committed it long ago. So it waits until the node has that peer's blocks.
type backlog struct {
	mu       sync.Mutex
	txs      *poolView // nil once the node has been level
	waiting  *poolView // those of them that wait. The others go as posts, which the peer drops if they are committed.
	mark     func([]byte) []byte
	standing standing
	first    int64 // the height that the peer first told
	skipped  bool  // the peer may have been kept from one of them
}

// given is what the mempool has offered to its carriers: the peers that lead to the chain, and have had the node's blocks.
type given struct {
	mu       sync.Mutex
	carriers []*streamPeer
	// The mempool when a carrier was last heard, and the time before. That peer has had the earlier one.
	earlier, last *poolView
	at            time.Time
	lagged        bool // the node, at that time
}

// heard takes the height that a peer has told.
func (ps *peers) heard(p *streamPeer, height int64) {
	applied, lags := ps.chain.current()-1, ps.lags()
	lead := height - ps.comet.BlockStore().Height()
	// A private peer may have no way to the chain but this node.
	if lead >= 0 && !slices.Contains(ps.private, p.key) {
		ps.given.heard(p, ps.pool, lags)
	}
	due, now := p.backlog.release(height, applied, lead > 1 || lags)
	p.height.Store(height)
	if due != nil {
		go ps.offerAgain(p, due, now) // it ends with the peer, as the reactor's own routine does
	}
}

func (g *given) heard(p *streamPeer, from *pool, lags bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !p.IsRunning() {
		return
	}
	if !slices.Contains(g.carriers, p) {
		g.carriers = append(g.carriers, p)
	}
	if time.Since(g.at) >= statusPause {
		g.earlier, g.last, g.at, g.lagged = g.last, from.view(), time.Now(), lags
	}
}

// left takes a peer that has stopped. Nobody knows whether the last carrier got the last transactions.
// A node that kept up with the chain will soon see that in the blocks, so they wait too. One that lagged may never see it.
func (g *given) left(p *streamPeer, from *pool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := slices.Index(g.carriers, p)
	if i < 0 {
		return
	}
	if g.carriers = slices.Delete(g.carriers, i, i+1); len(g.carriers) > 0 {
		return
	}
	if g.last = from.view(); !g.lagged {
		g.earlier = g.last
	}
}

// offered returns what a carrier can have taken to the chain, and the part of it that must wait.
func (g *given) offered(from *pool) (txs, waiting *poolView) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.carriers) == 0 {
		return g.last, g.earlier
	}
	txs = from.view()
	return txs, txs
}

// admit returns a transaction as the peer may have it. If it must wait, skip says whether later ones may pass it.
func (b *backlog) admit(tx types.Tx) (_ []byte, held, skip bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.txs == nil || !b.txs.has(tx) {
		return tx, false, false
	}
	if b.standing == untold {
		return nil, true, false
	}
	if b.skipped = true; b.waiting != nil && b.waiting.has(tx) {
		return nil, true, true
	}
	return b.mark(tx), false, false
}

// release takes the peer's height. If some of the backlog was skipped, it returns that when the node is first near, and when it is first level.
func (b *backlog) release(height, applied int64, lags bool) (due *poolView, _ standing) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.standing == untold {
		b.first = height
	}
	switch {
	case lags || applied < min(height, b.first):
		b.standing = behind
	case applied < height:
		b.standing, due, b.waiting = near, b.waiting, nil
	default:
		b.standing, due, b.waiting, b.txs = level, b.txs, nil, nil
	}
	if !b.skipped {
		due = nil
	}
	return due, b.standing
}

// offerAgain sends the whole mempool if it still has some of a backlog, since what passed that may have been refused for its order.
func (ps *peers) offerAgain(p *streamPeer, skipped *poolView, at standing) {
	txs := ps.comet.Mempool().ReapMaxTxs(-1)
	if !slices.ContainsFunc(txs, skipped.has) {
		return
	}
	var present *poolView
	for height := int64(-1); len(txs) > 0 && p.IsRunning(); {
		if now := ps.chain.current(); now != height {
			height, present = now, ps.pool.view()
		}
		tx := txs[0]
		if at != level {
			tx = ps.marked(tx)
		}
		if !present.has(txs[0]) || p.Send(p2p.Envelope{ChannelID: mempool.MempoolChannel, Message: &mempoolpb.Txs{Txs: [][]byte{tx}}}) {
			txs = txs[1:]
		} else if !pause(ps.ctx, retryPause) {
			return
		}
	}
}

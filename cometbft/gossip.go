package cometbft

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolpb "github.com/cometbft/cometbft/proto/tendermint/mempool"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
)

// A mempool offers all that it has to each peer, in order, and the receiver decides what is a repeat: a transaction that is in one of
// its blocks above the entry's stamp. A node that lags cannot know that, so it never has to. journal/cometbft-stamps.md has the options.

// postField marks a transaction that came by the topic. It is protobuf's field 15.
const postField = "\x78\x01"

// chainHeight returns the highest height whose block is known to exist. What has yet to leave the node is in none of those.
// A peer that lies about its height can only let repeats through, which it could as well send itself.
func (n *Node) chainHeight() int64 {
	height := max(n.comet.BlockStore().Height(), n.chain.proposed())
	for _, peer := range n.comet.Switch().Peers().List() {
		height = max(height, peer.(*streamPeer).GetHeight())
	}
	return height
}

// offering is what becomes of a mempool's entry on its way to a peer.
type offering int

const (
	sendNow offering = iota
	sendLater
	sendNever
)

// stampProposed stamps the entries that leave the node in its own proposal. The reactor may still send one after that block.
func (n *Node) stampProposed(txs [][]byte) {
	entries, height := n.pool.view().txs, sync.OnceValue(n.chainHeight)
	for _, tx := range txs {
		n.stamps.of(entries[larkcast.Hash(types.Tx(tx).Key())], height)
	}
}

// mayLeap reports whether the node or a peer has no block yet, and may skip by state sync the one that takes an entry.
func (n *Node) mayLeap(p *streamPeer) bool {
	return len(n.servers) > 0 && n.comet.BlockStore().Height() == 0 || p.GetHeight() == 0 && n.chainHeight() > 0
}

// checkBelow looks for an entry in the blocks between its stamp and a peer's first block, since the peer cannot.
func (n *Node) checkBelow(base int64, tx types.Tx, s stamp) offering {
	store := n.comet.BlockStore()
	if base <= s.height+1 {
		return sendNow
	} else if store.Height() < base-1 {
		return sendLater
	} else if last := n.committed.above(store, idOf(tx), s.height); s.height < last.height && last.height < base {
		return sendNever
	}
	return sendNow
}

// offerTx returns what precedes a mempool's entry on its way to a peer, and when the peer is to get it.
func (n *Node) offerTx(p *streamPeer, tx types.Tx) (prefix []byte, _ offering) {
	if p.silent() || n.mayLeap(p) {
		return nil, sendLater
	}
	s := n.stamps.of(tx, n.chainHeight)
	if slices.Contains(s.holders, p) {
		return nil, sendNever
	}
	if when := n.checkBelow(p.base.Load(), tx, s); when != sendNow {
		return nil, when
	}
	prefix = encodeStamp(s.height)
	if clock := *p.clock.Load(); len(clock) > 0 && !s.left.IsZero() {
		prefix = append(prefix, encodeClock(clock.at(s.left))...)
	}
	if s.post {
		prefix = append(prefix, postField...)
	}
	return prefix, sendNow
}

// takeOffered gives the mempool a transaction in a peer's message, unless it is a repeat.
func (ps *peers) takeOffered(p *streamPeer, tx types.Tx, message []byte) {
	id, early := idOf(tx), ps.undated.awaitsDate()
	s, fresh := ps.admitOffered(id, message)
	if !fresh && early && !ps.putOff(id, keptOffer{p, tx, message[:min(len(message), maxStampSize)]}) {
		s, fresh = ps.admitOffered(id, message)
	}
	if !fresh || ps.stamps.noteCopy(id, p) { // the reactor would hash a copy twice more, and print it
		return
	}
	s.id = id
	ps.checking[id[0]].Lock()
	defer ps.checking[id[0]].Unlock()
	ps.stamps.offer(tx, s, func() {
		ps.comet.MempoolReactor().Receive(p2p.Envelope{Src: p, ChannelID: mempool.MempoolChannel, Message: &mempoolpb.Txs{Txs: [][]byte{tx}}})
	})
}

// admitOffered returns the stamp of a transaction in a peer's message, and whether it is no repeat.
func (n *Node) admitOffered(id txID, message []byte) (_ stamp, fresh bool) {
	height, rest, stamped := decodeStamp(message)
	clock, rest, timed := decodeClock(rest)
	post := bytes.HasPrefix(rest, []byte(postField))
	if !stamped && post { // a peer of dfdd41a6 stamps nothing until it has had the node's height
		return n.admitPost(id)
	}
	if !stamped {
		height = n.chainHeight()
	}
	var left time.Time
	if timed {
		left, height = clockStart.Add(clock), max(height, n.chain.proposedAt(clock))
	}
	store := n.comet.BlockStore()
	last := n.committed.above(store, id, min(height, n.applied.Load()))
	n.awaitApplied(last.height)
	if last.height > height && (!timed || !n.clock.decidedBefore(last.height, left, n.clockedCommit)) {
		return stamp{}, false
	}
	if height = max(height, last.height); last.floor <= height { // else it is left to nodes that have the blocks between
		height = max(height, last.top)
	}
	return stamp{height: height, left: left, post: post}, true
}

// admitPost is admitOffered for a transaction from the topic, which may offer one for as long as topicMemory.
func (n *Node) admitPost(id txID) (_ stamp, fresh bool) {
	last := n.committed.lately(n.comet.BlockStore(), id)
	n.awaitApplied(last.height)
	return stamp{height: last.top, post: true}, last.height == 0 || last.age >= topicMemory
}

// admitEntering reports whether a transaction that the mempool is about to check is still no repeat. Its block may have been
// committed while it waited for the mempool's lock. That lock is now held, so any later block takes it out again.
func (n *Node) admitEntering(tx types.Tx) bool {
	s, offered := n.stamps.entering(tx)
	return !offered || n.applied.Load() <= s.height || n.committed.above(n.comet.BlockStore(), idOf(tx), s.height).height <= s.height
}

// awaitApplied waits for the application to commit a stored block. Until then it would refuse the nonce after
// a repeat that is dropped, and the block would take a new submission of one of its transactions out of the mempool.
func (n *Node) awaitApplied(height int64) {
	for live := true; live && n.applied.Load() < height; {
		live = pause(n.ctx, 5*time.Millisecond)
	}
}

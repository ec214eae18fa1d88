// Package publish is both sides of a confirmation. Keys numbers, signs and saves the blocks of the node's own keys, and has
// them confirmed. Receipts (receipts*.go) is a replica's side: it vouches for saved blocks and objects to refused ones.
//
// Invariants:
//   - A key's next number follows the highest header that the node has signed, saved or been shown.
//   - A header leaves the node only once its block is on disk, so a failed draft uses no number.
//   - A block is reported as confirmed only on the receipts of enough other nodes, some of them trusted ones if any are listed.
//   - Only answers, or the operator's word, make a block lost.
package publish

import (
	"crypto/ed25519"

	"github.com/larkcast/larkcast/internal/core/chain/catchup"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Keys is the keys that sign on this node, and what they share.
type Keys struct {
	node     *log.Node
	logs     *log.Set
	limiter  *log.Limiter
	wants    *catchup.Wants
	saver    *catchup.Saver
	heads    *peers.Table
	memory   *peers.Memory
	bases    *catchup.Bases
	endings  *catchup.Endings
	receipts *Receipts
	records  *catchup.Records
	tracker  *catchup.Tracker
	keeper   *catchup.Keeper

	keys       []*publisher
	waiting    []*publisher // those with drafts, by how long ago each last had a block saved
	held       env.Time     // when a draft was last found waiting for the links or the window, or zero
	overloaded bool         // a draft has been refused for the queue, and drafts are still being held
	drafts     int
	bytes      int     // of the drafts
	encoded    int     // of those beyond queued
	unsent     float64 // bytes that the unconfirmed blocks were taken to need at unsentAt
	// cannotSave says that the store has refused the last block. No hints leave then, since each retry would push its bytes again.
	cannotSave bool
	unsentAt   env.Time    // see drainUnsent
	up         float64     // see uplinkRate
	latest     sentConfirm // see remind
	question   uint32      // names the latest question to sentries about a key; never zero once one is asked
	seen       firstSeen   // of the replicas
	resume     *env.Timer
	retry      *env.Timer
	// settledSince is when the latest of the confirmed blocks became pending.
	settledSince env.Time
	// confirmedEarlier has, for some keys, the highest block that an earlier run reported as confirmed.
	confirmedEarlier map[ident.Key]store.Position
}

// Config is what Keys and Receipts are built on.
type Config struct {
	Node    *log.Node
	Key     ed25519.PrivateKey // the node's own
	Logs    *log.Set
	Limiter *log.Limiter
	Heads   *peers.Table
	Memory  *peers.Memory
	CatchUp catchup.Parts
	// Signers is the keys that sign here. Of two for one key the later counts.
	Signers []signer.Signer
	// Confirmed has, for some of them, the highest block that an earlier run reported as confirmed.
	Confirmed map[ident.Key]store.Position
}

// New returns the two sides of publishing.
func New(c Config) (*Keys, *Receipts) {
	node, parts := c.Node, c.CatchUp
	ks := &Keys{
		node: node, logs: c.Logs, limiter: c.Limiter, heads: c.Heads, memory: c.Memory,
		endings: parts.Endings, wants: parts.Wants, saver: parts.Saver, keeper: parts.Keeper, bases: parts.Bases, records: parts.Records, tracker: parts.Tracker,
		receipts: newReceipts(node, c.Key, c.Logs, c.Memory, parts.Wants), confirmedEarlier: c.Confirmed,
	}
	node.Bulk.Window.Opened = ks.opened
	ks.retry, ks.resume = ks.node.Env.NewTimer(ks.retryConfirms), ks.node.Env.NewTimer(ks.publishNext)
	if len(node.ListedKeys()) > 0 {
		for _, remembered := range node.Store.Peers() {
			ks.seen.note(remembered.Key, node.Now())
		}
	}
	for _, s := range c.Signers {
		if p := ks.publisher(s.Key); p != nil {
			p.Signer = s // such as a guard around the node's own key
			continue
		}
		p := &publisher{Signer: s, peerBases: peerBases{}, prunedBases: peerBases{}}
		ks.keys = append(ks.keys, p)
		ks.loadHolds(p)
		p.survey.owed = ks.signedElsewhere(s.Key)
		if latest := ks.node.Store.Latest(s.Key); latest != nil {
			p.topAtStart = latest.Seq
		}
	}
	return ks, ks.receipts
}

// publisher is one signing key.
type publisher struct {
	signer.Signer
	drafts      []*draft      // in order of their calls, which is the order of their numbers
	building    []*Building   // in order of their calls
	hinting     int           // hints that are being coded or signed
	hinted      int           // bytes of all hints, less what blocks have made up for
	sent        log.Allowance // by all hints, and the rest of each block
	abandoned   int           // calls of the signer that timed out and have not returned
	outlining   bool          // a call of the signer for an outline has not returned
	parityCalls []parityCall  // the first has been made
	parityAgain env.Time      // when the signer may be asked for parity again
	rate        log.Allowance
	overRate    bool            // the last draft did not fit, so hints must leave the rate to its retry
	last        *block.Header   // the last block that this run published
	damaged     []*block.Header // its blocks that the disk has lately lost, which their bytes can restore
	shown       []*block.Header // its genuine headers that peers have lately sent, and that were not held
	place       place
	survey      survey
	listed      bool // at the last change of the lists

	holds        []store.Hold // of old blocks that were confirmed within the last window, in order
	firstPending uint64       // the lowest number that has awaited its first confirmation since the last pruning, or zero

	pending      []*pending     // by sequence number
	confirmed    store.Position // the highest block that this run has had confirmed
	topAtStart   uint64         // the highest number in the store when this run began
	topAtPublish uint64         // the highest number when this run last saved a block of its own, which a replacement lies below
	savers       []*peer.Peer   // the latest few that have sent their own receipts
	covered      wire.Stretch   // the highest one below a confirmed block's own
	unfound      unfound
	forgone      uint64       // the operator does without the skipped blocks up to this number
	searched     []*peer.Peer // those that have had their turn at a repeated request
	objections   objections
	peerBases    peerBases
	prunedBases  peerBases // those that expiry has raised, and no checkpoint
}

// publisher returns the publisher of a key that signs here, or nil.
func (ks *Keys) publisher(key ident.Key) *publisher {
	for _, p := range ks.keys {
		if p.Key == key {
			return p
		}
	}
	return nil
}

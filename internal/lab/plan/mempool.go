package plan

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"sort"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/listing"
)

const (
	// surpriseShare is how much of a surprising block's public part is known to nobody.
	surpriseShare = 0.25
	// A pool holds a block's transactions from PoolLead before its slot until PoolStay after it.
	PoolLead, PoolStay = time.Second, 5 * time.Second
)

// HasMempool reports whether blocks are made of transactions, and nodes have pools.
func (p *Plan) HasMempool() bool { return p.Mempool != scenario.Mempool{} }

// SetMempool makes blocks of transactions, and draws how many of them each node lacks.
func (p *Plan) SetMempool(m scenario.Mempool) {
	p.Mempool = m
	r := newRand(p.Seed, "pools")
	for i := range p.Nodes {
		p.Nodes[i].Misses = m.Miss.Min + r.Float64()*(m.Miss.Max-m.Miss.Min)
	}
	for _, i := range r.Perm(len(p.Nodes))[:portion(m.Cold, len(p.Nodes))] {
		p.Nodes[i].Misses = 1
	}
}

// Transaction is one span of a block.
type Transaction struct {
	ID     ident.Hash // the SHA-256 of Bytes
	Offset int
	Bytes  []byte
	unseen bool // no node has it, although its producer takes it for public
}

// Public returns the transactions of a slot's body that its producer takes for public. The private ones lie among them at random.
func (p *Plan) Public(s Slot, body []byte) (public []Transaction) {
	if !p.HasMempool() {
		return nil
	}
	m, r := &p.Mempool, newRand(s.Seed, "transactions")
	surprising := r.Float64() < m.Surprise
	for offset := 0; offset < len(body); {
		size := min(m.TxSize.Min+r.IntN(m.TxSize.Max-m.TxSize.Min+1), len(body)-offset)
		private, unseen := r.Float64() < m.Private, r.Float64() < surpriseShare
		if bytes := body[offset:][:size:size]; !private {
			public = append(public, Transaction{sha256.Sum256(bytes), offset, bytes, surprising && unseen})
		}
		offset += size
	}
	return public
}

// Known is Public as a producer gives it to its node.
func (p *Plan) Known(s Slot, body []byte) (spans []listing.Span) {
	for _, tx := range p.Public(s, body) {
		spans = append(spans, listing.Span{Offset: tx.Offset, Length: len(tx.Bytes), ID: tx.ID})
	}
	return spans[:min(len(spans), listing.MaxSpans)]
}

// Holds reports whether a public transaction reaches a node's pool.
func (p *Plan) Holds(node int, tx *Transaction) bool {
	var source rand.PCG
	source.Seed(binary.BigEndian.Uint64(tx.ID[:]), binary.BigEndian.Uint64(p.Nodes[node].Key[:]))
	return !tx.unseen && float64(source.Uint64()>>11)/(1<<53) >= p.Nodes[node].Misses
}

// Pools is the transactions of a plan, made on demand and once for all nodes. It is safe for concurrent use.
type Pools struct {
	plan  *Plan
	slots []func() slotPool
}

type slotPool struct {
	public []Transaction
	byID   map[ident.Hash]*Transaction
}

// Pools returns the pools of all nodes.
func (p *Plan) Pools() *Pools {
	pools := &Pools{plan: p}
	for _, s := range p.Slots {
		pools.slots = append(pools.slots, sync.OnceValue(func() slotPool {
			made := slotPool{p.Public(s, s.Body()), map[ident.Hash]*Transaction{}}
			for i := range made.public {
				made.byID[made.public[i].ID] = &made.public[i]
			}
			return made
		}))
	}
	return pools
}

// Pool is the mempool of one node. It fills and empties by the clock, at no cost to any link.
type Pool struct {
	all  *Pools
	node int
	now  func() time.Duration
}

// Of returns a node's pool. now reads the plan's clock.
func (ps *Pools) Of(node int, now func() time.Duration) Pool { return Pool{ps, node, now} }

// current returns the slots whose transactions are in the pools.
func (p Pool) current() []func() slotPool {
	slots, now := p.all.plan.Slots, p.now()
	upTo := func(at time.Duration) int {
		return sort.Search(len(slots), func(i int) bool { return slots[i].At > at })
	}
	return p.all.slots[upTo(now-PoolStay):upTo(now+PoolLead)]
}

// IDs yields the transactions that the node holds now.
func (p Pool) IDs() iter.Seq[ident.Hash] {
	return func(yield func(ident.Hash) bool) {
		for _, slot := range p.current() {
			public := slot().public
			for i := range public {
				if p.all.plan.Holds(p.node, &public[i]) && !yield(public[i].ID) {
					return
				}
			}
		}
	}
}

// Get returns a transaction that the node holds now, or nil.
func (p Pool) Get(id ident.Hash) []byte {
	for _, slot := range p.current() {
		if tx := slot().byID[id]; tx != nil && p.all.plan.Holds(p.node, tx) {
			return tx.Bytes
		}
	}
	return nil
}

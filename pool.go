package larkcast

import (
	"crypto/sha256"
	"iter"

	"github.com/larkcast/larkcast/internal/host/txpool"
	"github.com/larkcast/larkcast/internal/proto/listing"
)

// MaxSpans bounds [Draft.Known].
const MaxSpans = listing.MaxSpans

// Span is one public transaction within a block's body.
type Span struct {
	Offset, Length int
	// ID is the name that pools have for exactly these bytes, such as their SHA-256.
	ID Hash
}

// Pool lends an application's mempool to its node, which is then sent only the rest of each block that has [Draft.Known].
//
// For each such block the node reads IDs to its end, and then calls Get for those in the block. It does so on up to four
// goroutines at once. A pool that is slow, hangs or gives wrong bytes costs time alone. [Node.Close] does not wait for it.
type Pool interface {
	// IDs yields the ID of every transaction in the pool.
	IDs() iter.Seq[Hash]
	// Get returns a transaction's bytes, or nil if it has gone. Neither side may change them afterwards.
	Get(id Hash) []byte
}

// spans returns a copy of the draft's known spans.
func (d *Draft) spans() []listing.Span {
	spans := make([]listing.Span, len(d.Known))
	for i, s := range d.Known {
		spans[i] = listing.Span{Offset: s.Offset, Length: s.Length, ID: s.ID}
	}
	return spans
}

// MinPoolSize is the least [Config.PoolSize] other than 0.
const MinPoolSize = 1 << 20

// Transaction is an entry for the node's own pool.
type Transaction struct {
	// ID is what producers give as [Span.ID]. If it is zero, it is the SHA-256 of Data.
	ID   Hash   `json:"id,omitzero"`
	Data []byte `json:"data"`
}

// PoolStatus describes the node's own pool. All is zero if it has none.
type PoolStatus struct {
	Transactions int `json:"transactions"`
	// Bytes counts 300 for each transaction beyond its length. Limit is [Config.PoolSize].
	Bytes int64 `json:"bytes"`
	Limit int64 `json:"limit"`
	// Added counts the transactions that were put in, and Dropped those that had to make room before a block had used them.
	Added   uint64 `json:"added"`
	Dropped uint64 `json:"dropped"`
}

// AddToPool puts copies of transactions in the node's own pool, which needs [Config.PoolSize]. It sends them to nobody, and never
// waits for room: older ones give way. If one is empty or over half the pool's size, it adds none.
func (n *Node) AddToPool(transactions ...Transaction) error {
	if n.life.Err() != nil {
		return ErrClosed
	} else if n.pool == nil {
		return errorOf(ErrInvalid, "the node keeps no pool: start it with --pool-mb, or in Go with Config.PoolSize")
	}
	for i, tx := range transactions {
		if len(tx.Data) == 0 {
			return errorOf(ErrInvalid, "transaction %d of %d is empty", i+1, len(transactions))
		} else if int64(len(tx.Data)) > n.config.PoolSize/2 {
			return errorOf(ErrTooLarge, "transaction %d of %d has %d bytes, which is over half the pool", i+1, len(transactions), len(tx.Data))
		}
	}
	for _, tx := range transactions {
		if tx.ID == (Hash{}) {
			tx.ID = sha256.Sum256(tx.Data)
		}
		n.pool.Put(tx.ID, tx.Data)
	}
	return nil
}

// openPools makes the node's own pool if it is to have one, and returns all that blocks are rebuilt from, or nil.
func (n *Node) openPools() Pool {
	if n.config.PoolSize == 0 {
		return n.config.Pool
	}
	if n.pool = txpool.New(n.config.PoolSize); n.config.Pool == nil {
		return n.pool
	}
	return bothPools{n.config.Pool, n.pool}
}

// poolMessage keeps a message that a topic has accepted.
func (n *Node) poolMessage(_ string, m Message) {
	if n.pool != nil {
		n.pool.PutIfAbsent(m.ID, m.Data)
	}
}

type bothPools struct{ lent, own Pool }

func (p bothPools) IDs() iter.Seq[Hash] {
	return func(yield func(Hash) bool) {
		for _, pool := range []Pool{p.lent, p.own} {
			for id := range pool.IDs() {
				if !yield(id) {
					return
				}
			}
		}
	}
}

func (p bothPools) Get(id Hash) []byte {
	own := p.own.Get(id) // in any case, so that it counts as used
	if lent := p.lent.Get(id); lent != nil {
		return lent
	}
	return own
}

package cometbft

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"sync/atomic"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
)

// txTag precedes each transaction's length in an encoded block: protobuf's field 1, of bytes.
const txTag = 0x0a

// pool lends the mempool to Larkcast, so that a node is sent only what it lacks of a proposal.
// A transaction's bytes include its framing, so those of a block adjoin.
type pool struct {
	mempool atomic.Pointer[mempool.Mempool] // nil until CometBFT is built
	last    atomic.Pointer[poolView]
}

// poolView is the mempool at one moment. It never changes.
type poolView struct {
	txs map[larkcast.Hash]types.Tx
	// ids goes by a transaction's memory, so that the next view need not hash it again. The mempool exports no index.
	ids map[txMemory]larkcast.Hash
}

type txMemory struct {
	first  *byte
	length int
}

func newPool() *pool {
	p := &pool{}
	p.last.Store(&poolView{})
	return p
}

func (p *pool) view() *poolView {
	before, source := p.last.Load(), p.mempool.Load()
	if source == nil {
		return before
	}
	all := (*source).ReapMaxTxs(-1)
	v := &poolView{make(map[larkcast.Hash]types.Tx, len(all)), make(map[txMemory]larkcast.Hash, len(all))}
	for _, tx := range all {
		if len(tx) == 0 {
			continue
		}
		memory := txMemory{&tx[0], len(tx)}
		id, ok := before.ids[memory]
		if !ok {
			id = larkcast.Hash(tx.Key())
		}
		v.txs[id], v.ids[memory] = tx, id
	}
	p.last.Store(v)
	return v
}

func (p *pool) IDs() iter.Seq[larkcast.Hash] { return maps.Keys(p.view().txs) }

func (p *pool) Get(id larkcast.Hash) []byte {
	tx := p.last.Load().txs[id]
	if tx == nil {
		return nil
	}
	return appendFramed(nil, tx)
}

func appendFramed(to []byte, tx types.Tx) []byte {
	return append(binary.AppendUvarint(append(to, txTag), uint64(len(tx))), tx...)
}

// spans finds the mempool's transactions in a body, from an offset on. It searches for their bytes, since a block
// that is proposed again keeps whatever encoding its first proposer chose.
func (p *pool) spans(body []byte, offset int, txs types.Txs) (known []larkcast.Span) {
	public := p.view().txs
	var framed []byte
	for _, tx := range txs {
		framed = appendFramed(framed[:0], tx)
		skipped := bytes.Index(body[offset:], framed)
		if skipped < 0 || len(known) == larkcast.MaxSpans {
			break
		}
		span := larkcast.Span{Offset: offset + skipped, Length: len(framed), ID: larkcast.Hash(tx.Key())}
		if offset = span.Offset + span.Length; public[span.ID] != nil {
			known = append(known, span)
		}
	}
	return known
}

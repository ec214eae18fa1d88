package cometbft

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

type fixedMempool struct {
	mempool.Mempool
	txs types.Txs
}

func (m fixedMempool) ReapMaxTxs(int) types.Txs { return m.txs }

func TestThePoolGivesTheBytesOfEachSpan(t *testing.T) {
	var txs types.Txs
	for _, size := range []int{1, 127, 0, 50, 128, 70_000} {
		txs = append(txs, nodetest.Random(size))
	}
	parts, err := types.MakeBlock(7, txs, &types.Commit{}, nil).MakePartSet(types.BlockPartSizeBytes)
	nodetest.Must(t, err)
	signed, _ := someProposal(turn{7, 0}, 1)
	body, err := encodeProposal(signed, parts)
	nodetest.Must(t, err)

	proposer, other := newPool(), newPool()
	for _, p := range []*pool{proposer, other} {
		p.mempool.Store(new(mempool.Mempool(fixedMempool{txs: slices.Concat(txs[:3], txs[4:])})))
	}
	spans, ids := proposer.spans(body, len(body)-int(parts.ByteSize()), txs), slices.Collect(other.IDs())
	if len(spans) != 4 {
		t.Errorf("%d spans, want all but the empty and the private transaction", len(spans))
	}
	for _, s := range spans {
		if !slices.Contains(ids, s.ID) || !bytes.Equal(other.Get(s.ID), body[s.Offset:][:s.Length]) {
			t.Errorf("the pool does not fill %+v", s)
		}
	}
}

// A block that is proposed again has the encoding of its first proposer.
func TestSpansMatchTheBytesOfAnyEncoding(t *testing.T) {
	txs := types.Txs{[]byte("a=1"), []byte("b=2")}
	encoded, err := types.MakeBlock(7, txs, &types.Commit{}, nil).ToProto()
	nodetest.Must(t, err)
	plain, err := encoded.Marshal()
	nodetest.Must(t, err)
	p := newPool()
	p.mempool.Store(new(mempool.Mempool(fixedMempool{txs: txs})))
	for name, c := range map[string]struct {
		body  []byte
		spans int
	}{
		"an unknown field": {slices.Concat([]byte("\x78\xff\xff\xff\xff\x07"), plain), 2},
		"a padded length":  {bytes.Replace(plain, []byte("\x0a\x0a\x03a=1\x0a\x03b"), []byte("\x0b\x0a\x03a=1\x0a\x83\x00b"), 1), 1},
	} {
		spans := p.spans(c.body, 0, txs)
		if len(spans) != c.spans {
			t.Errorf("with %s there are %d spans, want %d", name, len(spans), c.spans)
		}
		for _, s := range spans {
			if !bytes.Equal(p.Get(s.ID), c.body[s.Offset:][:s.Length]) {
				t.Errorf("with %s the pool does not fill %+v", name, s)
			}
		}
	}
}

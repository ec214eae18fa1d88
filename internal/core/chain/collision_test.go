package chain_test

import (
	"encoding/base64"
	"encoding/binary"
	"testing"
	"time"

	"github.com/dchest/siphash"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// shareFingerprint tries labels until the refs of two headers end in the same 32 bits, and signs them again.
func (w *world) shareFingerprint(a, b *block.Header) {
	labels := map[uint32]string{}
	for i := range uint32(1 << 16) {
		a.Label = string(binary.BigEndian.AppendUint32(nil, i))
		labels[uint32(a.Ref())] = a.Label
	}
	for i := uint32(0); labels[uint32(b.Ref())] == ""; i++ {
		b.Label = string(binary.BigEndian.AppendUint32(nil, i))
	}
	a.Label = labels[uint32(b.Ref())]
	for _, h := range []*block.Header{a, b} {
		h.Sig = crypto.Sign(keyOf(0), h.Signed(w.network.Name))
	}
}

func TestVersionsThatTheirKeyGaveOneFingerprintSpreadAfterAPartition(t *testing.T) {
	t.Parallel()
	w := relayWorld(t)
	one, other := w.body(100), w.body(100)
	a, b := w.sign(0, 1, [32]byte{}, one), w.sign(0, 1, [32]byte{}, other)
	w.shareFingerprint(a, b)
	w.isolate(1, 2)
	w.nodes[1].push(a, one)
	w.nodes[3].push(b, other)
	w.run(15 * time.Second)
	w.isolate()
	w.spread(a, b)
}

func TestSiblingsWhoseFingerprintsCancelOutSpreadFromBelowTheTop(t *testing.T) {
	t.Parallel()
	w := relayWorld(t)
	w.spread(append(w.nodes[1].branch(nil, 3), w.nodes[1].branch(nil, 1)...)...)
	one, other := w.body(100), w.body(100)
	a, b := w.sign(0, 1, [32]byte{}, one), w.sign(0, 1, [32]byte{}, other)
	w.shareFingerprint(a, b)
	w.isolate(1, 2)
	w.nodes[1].push(a, one)
	w.nodes[1].push(b, other)
	w.run(15 * time.Second)
	w.isolate()
	w.spread(a, b)
}

// lookalikes returns two bodies for a block after a body, whose lineages begin with the same 32 bits.
func lookalikes(key ident.Key, prev ident.Hash) (one, other []byte) {
	return lookalikesBy(key, prev, func(lineage block.Ref) uint64 { return uint64(lineage) })
}

// lookalikesBy is like lookalikes, for another name of a lineage.
func lookalikesBy(key ident.Key, prev ident.Hash, name func(block.Ref) uint64) (one, other []byte) {
	seen := map[uint64][]byte{}
	for i := uint32(0); one == nil; i++ {
		other = binary.BigEndian.AppendUint32(nil, i)
		short := name((&block.Header{Producer: key, Prev: prev, Hash: crypto.Sum(other)}).Lineage()) >> 32
		one, seen[short] = seen[short], other
	}
	return one, other
}

func TestAReaderGetsASiblingThatLooksLikeOneThatItHasHad(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, count := range []int{1, 3, 4, 5, 9, 20} {
		w := relayWorld(t)
		n := w.nodes[1]
		trunk := n.branch(nil, count+2)
		var late []func() *block.Header
		for _, parent := range trunk[:count] {
			push := func(body []byte) *block.Header {
				h := w.sign(0, parent.Seq+1, parent.Hash, body)
				n.push(h, body)
				w.spread(h)
				return h
			}
			one, other := lookalikes(parent.Producer, parent.Hash)
			push(one)
			late = append(late, func() *block.Header { return push(other) })
		}
		open := stream.Follow(n.Store, nil)
		events(open)
		cursor := open.Cursor()
		var siblings []*block.Header
		for _, push := range late {
			siblings = append(siblings, push())
		}
		w.handsOver(open, siblings...)
		w.handsOver(stream.Follow(n.Store, cursor), siblings...)
		n.acceptedAfter(&cursor)
		if again := n.acceptedAfter(&cursor); len(again) > 0 {
			t.Errorf("of %d pairs a reader gets %v again and again", count, again)
		}
	}
}

func TestAReaderGetsALookalikeOnANodeThatLacksTheVersionThatItHasHad(t *testing.T) {
	t.Parallel()
	w := relayWorld(t)
	trunk := w.nodes[1].branch(nil, 3)
	w.spread(trunk...)
	w.isolate(1)
	one, other := lookalikes(trunk[0].Producer, trunk[0].Hash)
	missed := w.sign(0, 2, trunk[0].Hash, other)
	w.nodes[1].push(w.sign(0, 2, trunk[0].Hash, one), one)
	w.nodes[2].push(missed, other)
	w.run(time.Second)
	reader := stream.Follow(w.nodes[1].Store, nil)
	events(reader)
	w.handsOver(stream.Follow(w.nodes[2].Store, reader.Cursor()), missed)
}

func TestAReaderThatHasMetNoForkGetsALookalikeOnANodeThatLacksItsBranch(t *testing.T) {
	t.Parallel()
	wantLookalikeWithoutItsBranch(t, block.V3)
}

func TestWithoutHeaderVersion3AReaderGetsALookalikeOfAnAnchor(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the stream hands the blocks over")
	wantLookalikeWithoutItsBranch(t, block.V2)
}

// The key signs version 2 whatever the network file says, as a hostile one would.
func wantLookalikeWithoutItsBranch(t *testing.T, inFile block.Version) {
	w := relayWorld(t)
	w.setNetwork(w.nodes, func(to *network.Network) { to.HeaderVersion = inFile })
	first := w.nodes[1].branch(nil, 1)[0]
	w.spread(first)
	w.isolate(1)
	one, other := lookalikes(first.Producer, first.Hash)
	taken, missed := w.sign(0, 2, first.Hash, one), w.sign(0, 2, first.Hash, other)
	w.nodes[1].push(taken, one)
	w.nodes[1].branch(taken, 1)
	w.nodes[2].push(missed, other)
	w.run(time.Second)
	reader := stream.Follow(w.nodes[1].Store, nil)
	events(reader)
	w.handsOver(stream.Follow(w.nodes[2].Store, reader.Cursor()), missed)
}

func TestSalt_AKeyThatHasSeenAPositionHidesNoBlock(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the stream hands the blocks over")
	w := relayWorld(t)
	w.setNetwork(w.nodes, func(to *network.Network) { to.HeaderVersion = block.V3 })
	first := w.nodes[1].branch(nil, 1)[0]
	w.spread(first)
	w.isolate(1)
	reader := stream.Follow(w.nodes[1].Store, nil)
	seen, err := base64.RawURLEncoding.DecodeString(string(events(reader)[0].Lineage()[1:]))
	if err != nil {
		t.Fatal(err)
	}
	salt := uint64(binary.BigEndian.Uint32(seen))
	one, other := lookalikesBy(first.Producer, first.Hash, func(lineage block.Ref) uint64 {
		return siphash.Hash(salt, 0, binary.BigEndian.AppendUint64(nil, uint64(lineage)))
	})
	taken, missed := w.sign(0, 2, first.Hash, one), w.sign(0, 2, first.Hash, other)
	w.nodes[1].push(taken, one)
	w.nodes[1].branch(taken, 1)
	w.nodes[2].push(missed, other)
	w.run(time.Second)
	events(reader)
	w.handsOver(stream.Follow(w.nodes[2].Store, reader.Cursor()), missed)
}

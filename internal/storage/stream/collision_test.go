package stream_test

import (
	"encoding/binary"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// collision is two bodies that give Alice's first block one short lineage. The search took 2.4 billion tries.
var collision = [2]uint64{0xc58d03c2109ee52c, 0x960d06df8fc6d322}

func TestAReaderGetsABlockOfVersion3WithTheShortLineageOfOneThatItHasHad(t *testing.T) {
	wantCollidingBlock(t, block.V3)
}

func TestAReaderGetsABlockOfVersion2WithTheLineageOfOneThatItHasHad(t *testing.T) {
	knownbug.Expect(t, "the reader never gets the other block")
	wantCollidingBlock(t, block.V2)
}

func wantCollidingBlock(t *testing.T, version block.Version) {
	var first [2]store.Item
	for i, body := range collision {
		first[i] = st.Block(st.Alice, 1, ident.Hash{}, binary.BigEndian.AppendUint64(nil, body))
		first[i].Header.Version = version
	}
	if first[0].Header.Lineage() != first[1].Header.Lineage() {
		t.Fatal("the lineages differ")
	}
	child := st.Extend(st.After(first[0]), "main", 1)[0]
	child.Header.Version = version
	linkTo(child.Header, first[0].Header)
	own, other := storeWith(t, first[0], child), storeWith(t, first[1])
	own.SaltPositions(true)
	taken := expect(t, stream.Follow(own, stream.Cursor{}), "a1 a2")[1]

	f := stream.Follow(other, parsed(t, taken.Position(), taken.Lineage()))
	for e, ok := f.Next(); ok; e, ok = f.Next() {
		if e.Kind.HasBlock() && e.Header == first[1].Header {
			return
		}
	}
	t.Error("the reader never gets the other block")
}

package session_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestARunIsOpenedAheadWithoutItsReplaysAndForgeries(t *testing.T) {
	const count = 20
	_, a, b := connectedPair()
	var run wire.Run
	if _, ok := a.Reserve(a.sessions[0], count, &run); !ok {
		t.Fatal("no counters")
	}
	data := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, block.MaxShred) }
	var batch []wire.Datagram
	for i := range count {
		sealed := run.Sealer.AppendSealed(nil, run.Counter+uint32(i), run.Lag, &wire.Shred{Index: uint16(i), Data: data(i)})
		forged := slices.Clone(sealed)
		forged[100]++
		for _, one := range [][]byte{forged, sealed, sealed} {
			batch = append(batch, wire.Datagram{Addr: a.addr, Size: len(one), Bytes: one})
		}
	}
	b.OpenAhead(batch, make([]wire.Opened, len(batch)))
	for i, d := range batch {
		_, contents := b.Open(d)
		if (contents != nil) != (i%3 == 1) {
			t.Fatalf("datagram %d has the contents %v", i, contents)
		} else if contents == nil {
			continue
		}
		if s := contents.Messages[0].(*wire.Shred); !bytes.Equal(s.Data, data(i/3)) || s.Digest != shred.DigestOf(s.Data) {
			t.Fatalf("shred %d has other data or another digest", i/3)
		}
	}
	mustTalk(t, a, b)
}

package session_test

import (
	"bytes"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func shredData(i int) []byte { return bytes.Repeat([]byte{byte(i)}, block.MaxShred) }

// sealedRun returns the datagrams of full shreds from a node to its first session, as its host would seal them.
func sealedRun(t *testing.T, from *node, count int, blockOf func(index int) block.Ref) (batch []wire.Datagram) {
	t.Helper()
	var run wire.Run
	for i := range count {
		run.Messages = append(run.Messages, &wire.Shred{Block: blockOf(i), Index: uint16(i), Data: shredData(i)})
	}
	whole, ok := from.SealLater(from.sessions[0], &run)
	for h := run.First; ok && len(batch) < count; h.Counter++ {
		sealed := run.Sealer.AppendSealed(nil, h, run.Messages[len(batch)])
		batch, whole.Size = append(batch, wire.Datagram{Addr: from.addr, Size: len(sealed), Bytes: sealed}), whole.Size-len(sealed)
	}
	if !ok || whole.Size != 0 {
		t.Fatalf("the run is refused, or its size is off by %d", whole.Size)
	}
	return batch
}

func copyOf(d wire.Datagram) wire.Datagram {
	d.Bytes = slices.Clone(d.Bytes)
	return d
}

// take returns the indexes of the shreds that a node finds in a batch, as they are linked.
func take(t *testing.T, n *node, batch []wire.Datagram) (runs [][]int) {
	t.Helper()
	n.OpenAhead(batch, make([]wire.Opened, len(batch)))
	shred.HashAhead(batch)
	for ; len(batch) > 0; batch = batch[1:] {
		_, contents := n.Open(batch[0])
		if contents == nil {
			continue
		}
		batch = batch[n.Follow(batch):]
		var run []int
		for s := contents.Messages[0].(*wire.Shred); s != nil; s = s.Next {
			if run = append(run, int(s.Index)); !bytes.Equal(s.Data, shredData(int(s.Index))) || s.Digest != shred.DigestOf(s.Data) {
				t.Fatalf("shred %d has other data or another digest", s.Index)
			}
		}
		runs = append(runs, run)
	}
	return runs
}

func TestOnlyWhatContinuesARunIsTakenAlong(t *testing.T) {
	for name, c := range map[string]struct {
		change func(b []wire.Datagram) []wire.Datagram
		want   [][]int
	}{
		"nothing":  {func(b []wire.Datagram) []wire.Datagram { return b }, [][]int{{0, 1, 2, 3, 4}, {5, 6}}},
		"a loss":   {func(b []wire.Datagram) []wire.Datagram { return slices.Delete(b, 1, 2) }, [][]int{{0}, {2}, {3, 4}, {5, 6}}},
		"a replay": {func(b []wire.Datagram) []wire.Datagram { return slices.Insert(b, 2, copyOf(b[0]), copyOf(b[1])) }, [][]int{{0, 1}, {2, 3, 4}, {5, 6}}},
		"disorder": {func(b []wire.Datagram) []wire.Datagram { b[1], b[2] = b[2], b[1]; return b }, [][]int{{0}, {2}, {1}, {3, 4}, {5, 6}}},
		"a forgery": {func(b []wire.Datagram) []wire.Datagram {
			b = slices.Insert(b, 2, copyOf(b[2]))
			b[2].Bytes[100]++
			return b
		}, [][]int{{0, 1}, {2, 3, 4}, {5, 6}}},
		"a pause": {func(b []wire.Datagram) []wire.Datagram { b[0].Waited = time.Second; return b }, [][]int{{0}, {1, 2, 3, 4}, {5, 6}}},
		"another address": {func(b []wire.Datagram) []wire.Datagram {
			b[1].Addr = netip.AddrPortFrom(b[1].Addr.Addr(), 9)
			b[2].Addr = b[1].Addr
			return b
		}, [][]int{{0}, {1}, {2}, {3, 4}, {5, 6}}},
	} {
		_, a, b := connectedPair()
		mustTalk(t, a, b)
		sealed := sealedRun(t, a, 7, func(i int) block.Ref { return block.Ref(i / 5) })
		again := []wire.Datagram{copyOf(sealed[3]), copyOf(sealed[4]), copyOf(sealed[6])}
		if got := take(t, b, c.change(sealed)); !reflect.DeepEqual(got, c.want) {
			t.Errorf("with %s the runs are %v, not %v", name, got, c.want)
		}
		if got := take(t, b, again); got != nil {
			t.Errorf("with %s the shreds %v can be replayed", name, got)
		}
	}
}

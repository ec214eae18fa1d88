package nodetest

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// ListProducers adds producers that have no node to the network file, and returns their keys.
func (n *Net) ListProducers(count int) []ed25519.PrivateKey {
	n.t.Helper()
	keys := make([]ed25519.PrivateKey, count)
	for i := range keys {
		keys[i] = ed25519.NewKeyFromSeed(Random(ed25519.SeedSize))
		n.Network.Producers = append(n.Network.Producers, ident.KeyOf(keys[i]))
	}
	slices.SortFunc(n.Network.Producers, ident.Key.Compare)
	n.Write()
	return keys
}

// Seed saves on some stopped members one block for each turn, as if they had been published evenly from
// ten minutes inside the retention. Each block's label is its index. It returns the blocks in order.
func (n *Net) Seed(turns []ed25519.PrivateKey, members ...*Member) (ids []larkcast.BlockID) {
	n.t.Helper()
	var (
		items      []store.Item
		last       = map[ident.Key]larkcast.BlockID{}
		arithmetic = suite.Real()
		now        = time.Now()
		oldest     = n.Network.Retention - 10*time.Minute
	)
	for i, private := range turns {
		key, body := ident.KeyOf(private), Random(100)
		h := &block.Header{
			Producer: key, Seq: last[key].Seq + 1, Prev: last[key].Hash, Hash: arithmetic.Sum(body), Label: fmt.Sprint(i),
			Root: shred.Encode(body, n.Network.Beta).Root(), Size: uint32(len(body)), Beta: uint8(n.Network.Beta),
		}
		h.Sig = arithmetic.Sign(private, h.Signed(n.Network.Name))
		last[key] = larkcast.BlockID{Producer: key, Seq: h.Seq, Hash: h.Hash}
		ids = append(ids, last[key])
		items = append(items, store.Item{Header: h, Body: body, Age: oldest / time.Duration(len(turns)) * time.Duration(len(turns)-i)})
	}
	for _, m := range members {
		disk, err := vfs.Dir(filepath.Join(m.Config.DataDir, datadir.StoreDir))
		Must(n.t, err)
		s, err := store.Open(disk, store.Options{Suite: arithmetic, Wall: now})
		Must(n.t, err)
		Must(n.t, errors.Join(errors.Join(s.SaveAll(items, 0)...), s.BeginAfter(), s.Close()))
	}
	return ids
}

package store_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

func TestAStoreGetsFormat3WithTheFirstBlockThatFormat2CannotHold(t *testing.T) {
	revised := st.Chain(st.Bob, 1)[0]
	h := revised.Header
	h.Version, h.Label, h.ParentTail, h.Replaces, h.Revision = block.V3, strings.Repeat("x", block.MaxLabel), block.Digest{1, 15: 2}, true, 1<<31+5
	for name, item := range map[string]store.Item{
		"version 3": revised,
		"wide":      st.Block(st.Bob, 1, ident.Hash{}, make([]byte, network.DefaultMaxBlockBytes+1)),
	} {
		disk := memfs.New()
		wantFormat := func(want string) {
			files, err := disk.List()
			st.Must(t, err)
			if text, err := vfs.ReadFile(disk, files, "format"); err != nil || !bytes.Contains(text, []byte(`"larkcast_store":`+want)) {
				t.Errorf("%s: the format file has %q, want version %s: %v", name, text, want, err)
			}
		}
		s := st.Open(t, disk)
		st.Save(t, s, 0, st.Chain(st.Alice, 1)...)
		wantFormat("2")
		st.Save(t, s, 0, item)
		wantFormat("3")
		st.Must(t, s.Close())

		s = st.Open(t, disk)
		wantHeld(t, s, item)
		wantEqual(t, "the latest header", *s.Latest(st.Bob), *item.Header)
		st.Save(t, s, 0, st.Chain(st.Alice, 2)[1])
		wantFormat("3")
	}
}

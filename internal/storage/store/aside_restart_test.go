package store_test

import (
	"bytes"
	"testing"

	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestAGarbledBlockIsNotAwaitedAfterARestart(t *testing.T) {
	disk, items := memfs.New(), st.Chain(st.Alice, 3)
	s := st.Open(t, disk)
	st.Save(t, s, 0, items...)
	const segment = "0000000000000001.seg"
	files, err := disk.List()
	st.Must(t, err)
	content, err := disk.Read(segment, 0, int(files[segment]))
	st.Must(t, err)
	disk.Flip(segment, int64(bytes.Index(content, items[0].Body)))
	if _, err := s.Read(items[0].Header); err == nil {
		t.Fatal("the damage was not found")
	}
	if s = st.Open(t, disk); s.Has(items[0].Header) || s.MayReturn(st.Alice, 1, 1) {
		t.Error("the store counts on the block")
	}
}

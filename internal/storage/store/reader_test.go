package store_test

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestAReaderNeverYieldsDamagedBytes(t *testing.T) {
	for _, when := range []string{"never", "before", "during", "never, reopened", "before, reopened"} {
		disk, item := memfs.New(), st.Chain(st.Alice, 1)[0]
		item.Body = bytes.Repeat([]byte("0123456"), 50_000)
		item.Header.Size, item.Header.Hash = uint32(len(item.Body)), st.Options().Suite.Sum(item.Body)
		s := st.Open(t, disk)
		st.Save(t, s, 0, item)
		when, reopened := strings.CutSuffix(when, ", reopened")
		if reopened {
			st.Must(t, s.Close())
			s = st.Open(t, disk)
		}
		if when == "before" {
			disk.Flip(firstSegment, 150_000)
		}
		var got []byte
		r, err := s.NewReader(item.Header)
		if when == "during" {
			disk.Flip(firstSegment, 150_000)
		}
		if err == nil {
			got, err = io.ReadAll(r)
		}
		if when == "never" {
			st.Must(t, err)
			wantEqual(t, "the length", len(got), len(item.Body))
		} else {
			wantErr(t, err, store.ErrDamaged)
			wantEqual(t, "the damaged blocks", len(s.TakeDamaged()), 1)
		}
		if !bytes.HasPrefix(item.Body, got) {
			t.Errorf("damaged %s: wrong bytes were read", when)
		}
	}
}

// interrupted is a disk on which something else happens just before one ReadInto.
type interrupted struct {
	*memfs.FS
	before func()
}

func (d *interrupted) ReadInto(name string, offset int64, p []byte) error {
	if before := d.before; before != nil {
		d.before = nil
		before()
	}
	return d.FS.ReadInto(name, offset, p)
}

func TestAReaderFollowsABlockThatACompactionMovesUnderIt(t *testing.T) {
	disk := &interrupted{FS: memfs.New()}
	disk.SetCapacity(16 << 20)
	s := filledEvenly(t, disk, 3)
	r, err := s.NewReader(s.Headers(keyOf(1), 1)[0])
	st.Must(t, err)
	disk.before = func() {
		for i := range 20 {
			expireFirstKey(s, 3, i)
		}
	}
	_, err = io.ReadAll(r)
	st.Must(t, err)
}

package store_test

import (
	"bytes"
	"errors"
	"maps"
	"testing"

	"github.com/larkcast/larkcast/internal/storage/state"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

func word(name byte) store.WordID { return store.WordID{Signer: st.Bob, Kind: 1, Name: [32]byte{name}} }

func wantWords(t *testing.T, s *store.Store, want map[store.WordID]string) {
	t.Helper()
	got := map[store.WordID]string{}
	if s.EachWord(func(id store.WordID, value []byte) { got[id] = string(value) }); !maps.Equal(got, want) {
		t.Errorf("the words are %v, and not %v", got, want)
	}
}

func TestWords_OutliveACrashAndAClose(t *testing.T) {
	disk := memfs.New()
	s := st.Open(t, disk)
	s.NoteWord(word(1), []byte("one"))
	s.NoteWord(word(2), []byte("two"))
	write := s.UnsavedWords()
	s.NoteWord(word(1), nil) // while that write waits
	st.Must(t, write())
	wantWords(t, st.Open(t, disk), map[store.WordID]string{word(1): "one", word(2): "two"})
	st.Must(t, s.Close())
	wantWords(t, st.Open(t, disk), map[store.WordID]string{word(2): "two"})
}

// Later words build on earlier ones, so a change must not be skipped.
func TestWords_AreAllDroppedAfterDamage(t *testing.T) {
	disk := memfs.New()
	s := st.Open(t, disk)
	for name := range byte(3) {
		s.NoteWord(word(name), []byte{name})
		st.Must(t, s.UnsavedWords()())
	}
	files, err := disk.List()
	st.Must(t, err)
	journal, err := vfs.ReadFile(disk, files, "trusted.log")
	st.Must(t, err)
	st.Must(t, vfs.Replace(disk, "trusted.log", bytes.Replace(journal, []byte("\nC"), []byte("\nX"), 2)))
	wantWords(t, st.Open(t, disk), nil)
}

func TestWords_LeaveTheReserveOfAFullDisk(t *testing.T) {
	disk := memfs.New()
	s := st.Open(t, disk)
	st.Save(t, s, 0, st.Chain(st.Bob, 1)...)
	st.Must(t, s.BeginAfter())
	disk.SetCapacity(disk.Used())
	s.NoteWord(word(1), []byte("one"))
	err := s.UnsavedWords()()
	if files, _ := disk.List(); !errors.Is(err, store.ErrFull) || files[state.ReserveFile] == 0 {
		t.Errorf("the write gives %v, and leaves %v", err, files)
	}
	disk.SetCapacity(-1)
	st.Must(t, s.UnsavedWords()())
	wantWords(t, st.Open(t, disk), map[store.WordID]string{word(1): "one"})
}

package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// badReads fails the reads of the files whose names end in one of its suffixes.
type badReads struct {
	store.FS
	suffixes []string
	err      error
	noSize   bool // as with a damaged inode
}

func (d *badReads) fails(name string) bool {
	for _, suffix := range d.suffixes {
		if strings.HasSuffix(name, suffix) {
			return true
		}
	}
	return false
}

func (d *badReads) Read(name string, offset int64, n int) ([]byte, error) {
	if d.fails(name) {
		return nil, d.err
	}
	return d.FS.Read(name, offset, n)
}

func (d *badReads) List() (map[string]int64, error) {
	files, err := d.FS.List()
	for name := range files {
		if d.noSize && d.fails(name) {
			files[name] = vfs.UnknownSize
		}
	}
	return files, err
}

func TestBlocksReturnWithTheirDirectory(t *testing.T) {
	path, chain := filepath.Join(t.TempDir(), "store"), st.Chain(st.Alice, 4)
	s := openDir(t, path)
	st.Save(t, s, 0, chain[:3]...)
	st.Must(t, os.Rename(path, path+".away"))
	_, err := s.Read(chain[1].Header)
	wantErr(t, err, store.ErrDamaged)
	wantErr(t, s.Prune(0), vfs.ErrRemoved)
	wantErr(t, save(s, chain[3]), vfs.ErrRemoved)
	wantRanges(t, s, st.Alice, "[]")

	st.Must(t, errors.Join(os.Rename(path+".away", path), s.Prune(time.Minute), save(s, chain[3])))
	wantHeld(t, s, chain...)
	wantHeld(t, openDir(t, path), chain...)
}

func TestABlockThatCannotBeReadKeepsItsSegmentUntilItIsReleased(t *testing.T) {
	for _, fault := range []error{syscall.EIO, syscall.EBADMSG, os.ErrNotExist} {
		files, item := memfs.New(), st.Chain(st.Alice, 1)[0]
		disk := &badReads{FS: files, err: fault}
		s := st.Open(t, disk)
		st.Save(t, s, 0, item)
		st.Must(t, s.Consumers.Create("app", nil))
		disk.suffixes = []string{".seg"}
		_, err := s.Read(item.Header)
		wantErr(t, err, store.ErrDamaged)
		st.Must(t, s.Prune(2*st.Retention))
		wantHeld(t, st.Open(t, files.Clone()), item)

		disk.suffixes = nil
		st.Must(t, s.Prune(2*st.Retention))
		wantHeld(t, s, item)

		disk.suffixes = []string{".seg"}
		_, _ = s.Read(item.Header)
		st.Must(t, errors.Join(s.Consumers.Delete("app"), s.Prune(2*st.Retention)))
		wantEqual(t, "the bytes in segments", s.Stats().Bytes, 0)
	}
}

func TestFilesThatCannotBeReadAtAStartAreLeftAloneAndReadAgain(t *testing.T) {
	for _, c := range []struct {
		suffixes      []string
		closed, blind bool
	}{
		{suffixes: []string{".seg", ".idx"}, blind: true},
		{suffixes: []string{".seg", ".idx"}, closed: true, blind: true},
		{suffixes: []string{".seg"}},
		{suffixes: []string{".seg"}, closed: true},
		{suffixes: []string{".idx"}},
	} {
		for _, noSize := range []bool{false, true} {
			files, chain := memfs.New(), st.Chain(st.Alice, 3)
			s := st.Open(t, files)
			for _, item := range chain {
				st.Must(t, saveOwn(s, item))
			}
			if c.closed {
				st.Must(t, s.Close())
			}
			disk := &badReads{files, c.suffixes, syscall.EIO, noSize}
			s = st.Open(t, disk)
			st.Must(t, s.Prune(time.Minute))
			wantEqual(t, "Blind", s.Stats().Blind, c.blind)
			wantEqual(t, "the knowledge of the last number", s.Latest(st.Alice) != nil && s.Latest(st.Alice).Seq == 3, !c.blind)
			wantHeld(t, st.Open(t, files.Clone()), chain...)

			disk.suffixes = nil
			st.Must(t, s.Prune(time.Minute))
			wantHeld(t, s, chain...)
			wantEqual(t, "the count of unread segments", len(s.Stats().Unread), 0)
			wantEqual(t, "the count of blocks", s.Stats().Blocks, 3)
		}
	}
}

func TestAJournalThatCannotBeReadIsNotWrittenOver(t *testing.T) {
	files, idle := memfs.New(), st.Chain(st.Bob, 5)[4]
	st.Must(t, st.Open(t, files).SaveHeaders(idle.Header))
	opts := st.Options()
	opts.Wall = time.Unix(1e9, 0)
	_, err := store.Open(&badReads{FS: files, suffixes: []string{"heads.log"}, err: syscall.EIO}, opts)
	wantErr(t, err, syscall.EIO)
	wantEqual(t, "the idle producer's header", *st.Open(t, files).Latest(st.Bob), *idle.Header)
}

func TestTheHeadersOfARemovedSegmentAreReportedAtEachStart(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 3)
	s := st.Open(t, disk)
	st.Save(t, s, 0, chain...)
	st.Must(t, errors.Join(s.Close(), disk.Remove(firstSegment)))
	for range 2 {
		s = st.Open(t, disk)
		wantEqual(t, "the count of lost blocks", len(s.TakeDamaged()), 3)
		st.Must(t, s.Prune(time.Minute))
	}
	st.Save(t, s, time.Minute, chain...)
	st.Must(t, s.Prune(time.Minute))
	_, err := disk.Read(firstTable, 0, 1)
	wantErr(t, err, os.ErrNotExist)
}

func TestAConsumersBlocksBelowTheBaseOutlastAStartWithoutTheirSegment(t *testing.T) {
	for _, movedAway := range []bool{false, true} {
		files, chain := memfs.New(), st.Chain(st.Alice, 3)
		s := st.Open(t, files)
		st.Must(t, errors.Join(s.BeginAfter(st.After(chain[2])), s.Consumers.Create("app", nil)))
		st.Save(t, s, 0, chain...)
		st.Must(t, s.Close())

		disk := &badReads{FS: files, suffixes: []string{".seg"}, err: syscall.EIO, noSize: true}
		if movedAway {
			st.Must(t, files.Rename(firstSegment, "away"))
		}
		s = st.Open(t, disk)
		st.Must(t, s.Prune(2*st.Retention))
		wantEqual(t, "the report of an unread segment", len(s.Stats().Unread) > 0, !movedAway)
		if movedAway {
			st.Must(t, files.Rename("away", firstSegment))
		}
		disk.suffixes = nil
		st.Must(t, s.Prune(2*st.Retention))
		wantHeld(t, s, chain...)
		wantHeld(t, st.Open(t, files), chain...)
	}
}

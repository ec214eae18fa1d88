package store_test

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/state"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

var writeGolden = flag.String("write-golden", "", "write the sample store of the current format to this new directory")

func openDir(t st.T, path string) *store.Store {
	t.Helper()
	disk, err := vfs.Dir(path)
	st.Must(t, err)
	return st.Open(t, disk)
}

// sample is the content of every golden store.
type sample struct {
	chain      []store.Item
	fork, idle store.Item
}

func newSample(version block.Version) sample {
	chain := st.Chain(st.Alice, 6)
	for i := range chain {
		chain[i].Header.Root.Data[15], chain[i].Header.Sig[63] = byte(i+1), byte(i+101)
	}
	chain[1].Age = time.Minute
	g := sample{chain, st.Extend(st.After(chain[2]), "fork", 1)[0], st.Chain(st.Bob, 7)[6]}
	for _, item := range []store.Item{chain[1], chain[2], chain[3], chain[4], g.fork, g.idle} {
		item.Header.Version = version
	}
	if version == block.V2 {
		chain[1].Header.Label, g.idle.Header.Label = "height 2", strings.Repeat("\xff", block.MaxLabel)
	}
	return g
}

// write leaves a sealed segment, and one that a crash has torn in its third block.
func (g sample) write(t *testing.T, path string) {
	s := openDir(t, path)
	st.Save(t, s, time.Minute, g.chain[1], g.chain[2], g.fork)
	st.Must(t, errors.Join(s.SaveHeaders(g.idle.Header), s.BeginAfter(st.After(g.chain[0]), st.After(g.idle)), s.SetPeers([]store.Peer{{}}),
		s.Consumers.Create("app", st.Marks(g.chain[1]))))
	st.Save(t, s, 20*time.Minute, g.chain[3:]...)
	st.Must(t, os.Truncate(filepath.Join(path, "0000000000000002.seg"), int64(3*(recordSize+len(g.chain[5].Body))-1)))
	st.Must(t, os.Truncate(filepath.Join(path, "0000000000000002.idx"), 2*copySize))
	st.Must(t, os.Remove(filepath.Join(path, "reserve")))
}

func (g sample) check(t *testing.T, path string) {
	s := openDir(t, path)
	wantRanges(t, s, st.Alice, "[{2 5}]")
	wantHeld(t, s, g.chain[1], g.chain[2], g.chain[3], g.chain[4], g.fork)
	age, _ := s.Age(g.chain[1].Header, 0)
	wantEqual(t, "the oldest block's age", age, 20*time.Minute)
	wantEqual(t, "the latest header", *s.Latest(st.Alice), *g.chain[4].Header)
	wantEqual(t, "the idle producer's header", *s.Latest(st.Bob), *g.idle.Header)
	wantEqual(t, "the base", s.BeginsAfter(st.Alice), st.After(g.chain[0]))
	c, _ := s.Consumers.Marks("app")
	wantEqual(t, "the consumer's position", c[0].Position, st.After(g.chain[1]))

	st.Save(t, s, 0, g.chain[5])
	st.Must(t, s.Close())
	wantHeld(t, openDir(t, path), g.chain[1:]...)
}

func TestARealDirectoryKeepsEverythingAcrossACrash(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "store")
	newSample(block.V2).write(t, path)
	newSample(block.V2).check(t, path)
	if *writeGolden != "" {
		newSample(block.V2).write(t, *writeGolden)
	}
}

// The files under testdata/format1 are never regenerated: every release has to open them.
func TestAStoreOfFormat1Opens(t *testing.T) {
	newSample(block.V1).check(t, copyOf(t, "testdata/format1"))
}

func TestAStoreOfANewerFormatIsRefusedUntouched(t *testing.T) {
	path := t.TempDir()
	st.Must(t, os.WriteFile(filepath.Join(path, "format"), slices.Repeat(vfs.AppendSum([]byte("{\"larkcast_store\":4}\n"), 0), 2), 0o600))
	st.Must(t, os.WriteFile(filepath.Join(path, firstSegment), []byte("unknown"), 0o600))
	disk, err := vfs.Dir(path)
	st.Must(t, err)
	_, err = store.Open(disk, st.Options())
	wantErr(t, err, state.ErrFormat)
	files, err := disk.List()
	st.Must(t, err)
	wantEqual(t, "the count of files", len(files), 2)
}

func TestASegmentDeletedUnderARunningStoreIsDamage(t *testing.T) {
	path, item := t.TempDir(), st.Chain(st.Alice, 1)[0]
	s := openDir(t, path)
	st.Save(t, s, 0, item)
	st.Must(t, os.Remove(filepath.Join(path, firstSegment)))
	_, err := s.Read(item.Header)
	wantErr(t, err, store.ErrDamaged)
	st.Save(t, s, 0, item)
	wantHeld(t, s, item)
}

func TestNoSaveSucceedsInASegmentThatWasTakenAway(t *testing.T) {
	for name, takeAway := range map[string]func(segment string) error{
		"removed":   os.Remove,
		"renamed":   func(segment string) error { return os.Rename(segment, segment+".old") },
		"cut short": func(segment string) error { return os.Truncate(segment, 10) },
		"replaced":  func(segment string) error { return errors.Join(os.Remove(segment), os.WriteFile(segment, nil, 0o600)) },
	} {
		t.Run(name, func(t *testing.T) {
			path, chain := t.TempDir(), st.Chain(st.Alice, 2)
			s := openDir(t, path)
			st.Save(t, s, 0, chain[0])
			st.Must(t, takeAway(filepath.Join(path, firstSegment)))
			wantErr(t, save(s, chain[1]), vfs.ErrRemoved)
			wantRanges(t, s, st.Alice, "[]")
			wantEqual(t, "the count of damaged blocks", len(s.TakeDamaged()), 1)
			wantEqual(t, "the latest number after a crash", openDir(t, copyOf(t, path)).Latest(st.Alice).Seq, 1)
			st.Save(t, s, 0, chain...)
			wantHeld(t, openDir(t, path), chain...)
		})
	}
}

func TestNothingSucceedsInADirectoryThatWasTakenAway(t *testing.T) {
	path, chain := filepath.Join(t.TempDir(), "store"), st.Chain(st.Alice, 2)
	s := openDir(t, path)
	st.Save(t, s, 0, chain[0])
	st.Must(t, errors.Join(s.Consumers.Create("app", nil), os.RemoveAll(path), os.Mkdir(path, 0o700)))
	for range 2 {
		wantErr(t, save(s, chain[1]), vfs.ErrRemoved)
		wantErr(t, s.Consumers.Ack("app", st.Marks(chain[0])), vfs.ErrRemoved)
	}
	wantRanges(t, s, st.Alice, "[]")
}

func TestTheLatestHeaderNeverFalls(t *testing.T) {
	chain := st.Chain(st.Alice, 3)
	for name, harm := range map[string]func(s *store.Store, path string) error{
		"a damaged body": func(s *store.Store, path string) error {
			if err := os.Truncate(filepath.Join(path, firstSegment), recordSize+100); err != nil {
				return err
			}
			_, err := s.Read(chain[2].Header)
			wantErr(t, err, store.ErrDamaged)
			return nil
		},
		"a removed segment": func(_ *store.Store, path string) error { return os.Remove(filepath.Join(path, firstSegment)) },
		"a removed table":   func(_ *store.Store, path string) error { return os.Remove(filepath.Join(path, firstTable)) },
		"every file removed": func(s *store.Store, path string) error {
			files, err := filepath.Glob(filepath.Join(path, "*"))
			for _, file := range files {
				err = errors.Join(err, os.Remove(file))
			}
			return errors.Join(err, s.Prune(0))
		},
		"years without a block": func(s *store.Store, _ string) error { return s.Prune(1e5 * time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			s := openDir(t, path)
			st.Save(t, s, 0, chain...)
			st.Must(t, harm(s, path))
			for range 3 { // no run is closed
				wantEqual(t, "the latest header", *s.Latest(st.Alice), *chain[2].Header)
				s = openDir(t, path)
				st.Must(t, s.Prune(time.Minute))
			}
		})
	}
}

func copyOf(t *testing.T, path string) string {
	t.Helper()
	dir := t.TempDir()
	st.Must(t, os.CopyFS(dir, os.DirFS(path)))
	return dir
}

func TestPruningDeletesItsOwnFilesAndNoOthers(t *testing.T) {
	path := t.TempDir()
	st.Must(t, os.WriteFile(filepath.Join(path, "1.seg"), []byte("not ours"), 0o600))
	s := openDir(t, path)
	st.Save(t, s, 0, st.Chain(st.Alice, 2)...)
	st.Must(t, s.Prune(st.Retention))
	entries, err := os.ReadDir(path)
	st.Must(t, err)
	var names string
	for _, entry := range entries {
		names += entry.Name() + " "
	}
	wantEqual(t, "the list of files", names, "1.seg format heads.log reserve ")
}

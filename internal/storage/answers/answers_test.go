package answers

import (
	"crypto/sha256"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// shelf is a book and its store, with one key.
type shelf struct {
	*testing.T
	*Book
}

var key = ident.Key{1}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newShelf(t *testing.T) *shelf {
	dir := t.TempDir()
	disk, err := vfs.Dir(filepath.Join(dir, "store"))
	must(t, err)
	blocks, err := store.Open(disk, store.Options{Suite: suite.Real()})
	must(t, err)
	t.Cleanup(func() { must(t, blocks.Close()) })
	book, err := Open(filepath.Join(dir, "answers"), blocks, slog.New(slog.DiscardHandler))
	must(t, err)
	return &shelf{t, book}
}

func (s *shelf) reopen() {
	book, err := Open(s.file.path, s.store, s.log)
	must(s.T, err)
	s.Book = book
}

// ask numbers a request, and saves nothing.
func (s *shelf) ask(body, id string) (uint64, error) {
	request := Request{Content: Content{Producer: key, Hash: sha256.Sum256([]byte(body))}, ID: id}
	next := s.store.Head(key) + 1
	seq, err := s.Number(request, next, s.store.Latest(key))
	if seq == next {
		err = s.Sync()
	}
	return seq, err
}

// publish makes a block that must get a number, and has it confirmed.
func (s *shelf) publish(body, id string, want uint64) *block.Header {
	s.Helper()
	seq, err := s.ask(body, id)
	if err != nil || seq != want {
		s.Fatalf("%q got block %d, want %d: %v", body, seq, want, err)
	}
	h := &block.Header{Producer: key, Seq: seq, Hash: sha256.Sum256([]byte(body)), Size: uint32(len(body)), Beta: 1}
	must(s.T, s.store.Save(h, []byte(body), 0, 0))
	s.Confirm(h)
	s.Flush()
	return h
}

func TestARequestThatFailedClaimsNoOtherBlock(t *testing.T) {
	for _, taker := range []string{"pay", "other bytes"} {
		s := newShelf(t)
		_, err := s.ask("pay", "failed")
		must(t, err)
		s.publish(taker, "", 1)
		s.reopen()
		s.publish("pay", "failed", 2)
	}
}

func TestTheFileStaysBoundedAndOutlivesAFailedWrite(t *testing.T) {
	s := newShelf(t)
	s.publish("one", "first", 1)
	for range spareLines + 10 {
		_, err := s.ask("never saved", "")
		must(t, err)
	}
	info, err := os.Stat(s.file.path)
	must(t, err)
	if info.Size() > 10_000 {
		t.Errorf("the file holds %d bytes", info.Size())
	}
	must(t, errors.Join(os.Remove(s.file.path), os.Mkdir(s.file.path, 0o700)))
	s.publish("two", "second", 2)
	s.reopen()
	s.publish("one", "first", 1)
	s.publish("two", "second", 2)
}

// Another node has taken numbers 1 and 2 while the request was being signed, and only the header of 2 has come.
func TestARequestThatLosesItsNumberIsNotItsOwnTwin(t *testing.T) {
	for _, id := range []string{"", "mine"} {
		s := newShelf(t)
		first, err := s.ask("pay", id)
		must(t, err)
		again := Request{Content: Content{Producer: key, Hash: sha256.Sum256([]byte("pay"))}, ID: id, Unused: first}
		seq, err := s.Number(again, 3, &block.Header{Producer: key, Seq: 2, Hash: ident.Hash{2}})
		if err != nil || seq != 3 {
			t.Errorf("with the ID %q it got block %d: %v", id, seq, err)
		}
	}
}

func TestAFileThatIsOutOfReachGivesNoBlockToARefusedRequest(t *testing.T) {
	s := newShelf(t)
	_, err := s.ask("pay", "failed")
	must(t, err)
	path := s.file.path
	must(t, errors.Join(os.Rename(path, path+".away"), os.MkdirAll(filepath.Join(path, "filler"), 0o700)))
	for range 2 {
		if _, err := s.ask("pay", ""); err == nil {
			t.Fatal("the number was given out, and the disk says that it is the failed request's")
		}
	}
	if _, err := Open(path, s.store, s.log); err == nil {
		t.Error("a file that cannot be read was taken for an empty one")
	}
	must(t, errors.Join(os.RemoveAll(path), os.Rename(path+".away", path)))
	s.publish("pay", "", 1)
}

func TestARetryIsRefusedIfItsBytesHaveComeAsARivalOfAnOldNumber(t *testing.T) {
	s := newShelf(t)
	s.publish("one", "", 1)
	s.publish("two", "", 2)
	s.publish("three", "", 3)
	rival := &block.Header{Producer: key, Seq: 1, Hash: sha256.Sum256([]byte("pay")), Size: 3, Beta: 1}
	must(t, s.store.Save(rival, []byte("pay"), 0, 0))
	seq, err := s.Number(Request{Content: ContentOf(rival), ID: "r", Retry: true}, 4, s.store.Latest(key))
	if doubt, ok := errors.AsType[*AmbiguousError](err); !ok || doubt.Earlier != 1 {
		t.Errorf("the retry gets block %d: %v", seq, err)
	}
}

func TestARequestWithAnUnknownOutcomeDoesNotTakeAStandbysBlock(t *testing.T) {
	s := newShelf(t)
	h := &block.Header{Producer: key, Seq: 1, Hash: sha256.Sum256([]byte("pay")), Size: 3, Beta: 1}
	_, err := s.Number(Request{Content: ContentOf(h), ID: "r", Attempt: new(Attempt)}, 1, nil)
	must(t, err)
	must(t, s.store.Save(h, []byte("pay"), 0, 0))
	seq, err := s.Number(Request{Content: ContentOf(h), ID: "r", Retry: true}, 2, h)
	if _, ambiguous := errors.AsType[*AmbiguousError](err); !ambiguous {
		t.Errorf("the retry gets block %d: %v", seq, err)
	}
}

func TestARequestThatACrashCutOffDoesNotTakeAStandbysBlockThatHadCome(t *testing.T) {
	s := newShelf(t)
	h := &block.Header{Producer: key, Seq: 1, Hash: sha256.Sum256([]byte("pay")), Size: 3, Beta: 1}
	_, err := s.Number(Request{Content: ContentOf(h), ID: "r", Attempt: new(Attempt)}, 1, nil)
	must(t, err)
	must(t, s.store.Save(h, []byte("pay"), 1, 0)) // from a peer, so it has an age
	s.reopen()
	if seq, err := s.Number(Request{Content: ContentOf(h), ID: "r", Retry: true}, 2, h); err == nil {
		t.Errorf("the retry gets block %d", seq)
	}
}

func TestFile_OutlivesAFullDisk(t *testing.T) {
	s := newShelf(t)
	s.publish("one", "first", 1)
	s.checkWrite(&os.PathError{Err: syscall.ENOSPC})
	s.reopen()
	if seq, err := s.Number(Request{Content: contentOf("one"), ID: "first", Retry: true}, 2, s.store.Latest(key)); seq != 1 {
		t.Errorf("the retry got block %d: %v", seq, err)
	}
}

func TestRetry_ArchivedBlockShowsNoOtherSigner(t *testing.T) {
	s := newShelf(t)
	one := s.publish("one", "", 1)
	s.publish("two", "", 2)
	must(t, s.store.Prune(2*time.Hour))
	s.publish("three", "", 3)
	must(t, s.store.SaveAll([]store.Item{{Header: one, Body: []byte("one"), Age: 2 * time.Hour, Old: true, Named: true}}, 2*time.Hour)[0])
	if seq, err := s.Number(Request{Content: contentOf("new"), ID: "new", Retry: true, Now: 2 * time.Hour}, 4, s.store.Latest(key)); seq != 4 {
		t.Errorf("the retry got block %d: %v", seq, err)
	}
}

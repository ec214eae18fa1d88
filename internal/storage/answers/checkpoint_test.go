package answers

import (
	"crypto/sha256"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestARetryIsRefusedWhileItsBlockMayLieBelowACheckpoint(t *testing.T) {
	for _, bookLost := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newShelf(t)
			s.publish("pay", "r1", 1)
			latest := s.publish("another", "", 2)
			if bookLost {
				must(t, os.Remove(s.file.path))
			}
			empty, err := store.Open(memfs.New(), store.Options{Suite: suite.Real()})
			must(t, err)
			must(t, empty.SaveHeaders(latest))
			must(t, empty.BeginAfter(store.Position{Producer: key, Seq: 2, Hash: latest.Hash}))
			s.store = empty
			number := func(retry bool) (uint64, error) {
				s.reopen()
				body := map[bool]string{true: "pay", false: "fresh"}[retry]
				return s.Number(Request{Content: Content{Producer: key, Hash: sha256.Sum256([]byte(body))}, ID: "r1", Retry: retry}, 3, latest)
			}

			for range 2 {
				seq, err := number(true)
				if _, refused := errors.AsType[*AmbiguousError](err); !refused {
					t.Fatalf("with the book lost %v, the retry got block %d: %v", bookLost, seq, err)
				}
				if seq, err := number(false); err != nil || seq != 3 {
					t.Fatalf("a first try got block %d: %v", seq, err)
				}
			}
			time.Sleep(2 * time.Hour)
			must(t, s.store.Prune(2*time.Hour))
			if seq, err := number(true); err != nil || seq != 3 {
				t.Fatalf("after the retention the retry got block %d: %v", seq, err)
			}
		})
	}
}

func TestARetryIsRefusedWhenTheBookIsOlderThanTheCheckpoint(t *testing.T) {
	s := newShelf(t)
	s.publish("before the backup", "", 1)
	backup, err := os.ReadFile(s.file.path)
	must(t, err)
	s.publish("pay", "r1", 2)
	latest := s.publish("another", "", 3)
	must(t, os.WriteFile(s.file.path, backup, 0o600))
	s.store, err = store.Open(memfs.New(), store.Options{Suite: suite.Real()})
	must(t, err)
	must(t, s.store.SaveHeaders(latest))
	must(t, s.store.BeginAfter(store.Position{Producer: key, Seq: 3, Hash: latest.Hash}))
	s.reopen()
	seq, err := s.Number(Request{Content: Content{Producer: key, Hash: sha256.Sum256([]byte("pay"))}, ID: "r1", Retry: true}, 4, latest)
	if doubt, refused := errors.AsType[*AmbiguousError](err); !refused || doubt.Earlier != 0 {
		t.Errorf("the retry got block %d: %v", seq, err)
	}
}

func TestWhatMayBeARetryWaitsForTheBlocksThatTheNodeHasYetToFetch(t *testing.T) {
	s := newShelf(t)
	first := s.publish("pay", "r1", 1)
	latest := s.publish("another", "", 2)
	must(t, os.Remove(s.file.path))
	var err error
	s.store, err = store.Open(memfs.New(), store.Options{Suite: suite.Real()})
	must(t, err)
	must(t, s.store.SaveHeaders(latest))
	s.reopen()
	retries := []Request{{Content: ContentOf(first), ID: "r1", Retry: true}, {Content: ContentOf(first)}}
	for range 2 {
		for _, r := range retries {
			if seq, err := s.Number(r, 3, latest); !errors.Is(err, ErrUnseen) {
				t.Errorf("%+v got block %d: %v", r, seq, err)
			}
		}
		// A new request goes ahead, and must not make a restart forget the hole.
		_, err := s.Number(Request{Content: Content{Producer: key, Label: "new"}, ID: "r3"}, 3, latest)
		must(t, err)
		s.reopen()
	}

	must(t, s.store.Save(first, []byte("pay"), 0, 0))
	for _, r := range retries {
		seq, err := s.Number(r, 3, latest)
		if doubt, refused := errors.AsType[*AmbiguousError](err); !refused || doubt.Earlier != 1 {
			t.Errorf("once block 1 is here, %+v got block %d: %v", r, seq, err)
		}
	}
}

func TestARepeatByNumberBelowACheckpointIsNotCalledWrong(t *testing.T) {
	s := newShelf(t)
	first, latest := s.publish("pay", "", 1), s.publish("another", "", 2)
	must(t, os.Remove(s.file.path))
	var err error
	s.store, err = store.Open(memfs.New(), store.Options{Suite: suite.Real()})
	must(t, err)
	must(t, s.store.SaveHeaders(latest))
	must(t, s.store.BeginAfter(store.Position{Producer: key, Seq: 2, Hash: latest.Hash}))
	s.reopen()
	for _, h := range []*block.Header{first, latest} {
		seq, err := s.Number(Request{Content: ContentOf(h), Seq: h.Seq}, 3, latest)
		if _, refused := errors.AsType[*AmbiguousError](err); !refused {
			t.Errorf("the repeat of block %d got number %d: %v", h.Seq, seq, err)
		}
	}
	if seq, err := s.Number(Request{Content: ContentOf(first), Seq: 2}, 3, latest); err != nil || seq != 2 {
		t.Errorf("other bytes, which the chain refuses, got number %d: %v", seq, err)
	}
}

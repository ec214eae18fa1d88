package answers

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
)

func member(i int) (Request, []byte) {
	body := fmt.Append(nil, "body ", i)
	return Request{Content: Content{Producer: key, Hash: sha256.Sum256(body)}, ID: fmt.Sprint("r", i), Attempt: new(Attempt)}, body
}

// numberGroup gives some requests the first numbers, and saves the blocks of some of them.
func (s *shelf) numberGroup(size, saved int) (attempts []*Attempt) {
	s.Helper()
	for i := range size {
		r, _ := member(i)
		r.Behind, attempts = i > 0, append(attempts, r.Attempt)
		if seq, err := s.Number(r, uint64(i+1), nil); err != nil || seq != uint64(i+1) {
			s.Fatalf("request %d got %d, %v", i, seq, err)
		}
	}
	must(s.T, s.Sync())
	for i := range saved {
		r, body := member(i)
		must(s.T, s.store.Save(&block.Header{Producer: key, Seq: uint64(i + 1), Hash: r.Hash, Size: uint32(len(body)), Beta: 1}, body, 0, 0))
	}
	return attempts
}

func TestRetriesFindTheBlocksOfAGroupThatWereSavedAndNoOthers(t *testing.T) {
	for _, crash := range []bool{false, true} {
		s := newShelf(t)
		attempts := s.numberGroup(5, 3)
		if crash {
			s.reopen()
		} else {
			for _, a := range attempts[:3] {
				a.Saved()
			}
		}
		for i, want := range []uint64{1, 2, 3, 4, 4} {
			r, _ := member(i)
			r.Retry = true
			if seq, err := s.Number(r, 4, s.store.Latest(key)); err != nil || seq != want {
				t.Errorf("crash %v: the retry of request %d got %d, %v", crash, i, seq, err)
			}
		}
	}
}

func TestAGroupThatFailedDoesNotAccountForAnotherNodesBlocks(t *testing.T) {
	s := newShelf(t)
	s.numberGroup(5, 1)
	s.reopen()
	r, _ := member(9)
	r.Retry = true
	if seq, err := s.Number(r, 6, &block.Header{Producer: key, Seq: 5}); !errors.Is(err, ErrUnseen) {
		t.Errorf("a retry of what may be blocks 2 to 4 got %d, %v", seq, err)
	}
}

func TestAGroupThatIsCutShortDoesNotRewriteTheFile(t *testing.T) {
	s := newShelf(t)
	s.numberGroup(5, 1)[0].Saved()
	before, err := os.Stat(s.file.path)
	must(t, err)
	_, err = s.ask("other", "")
	must(t, err)
	after, err := os.Stat(s.file.path)
	if must(t, err); !os.SameFile(before, after) {
		t.Error("it was rewritten")
	}
}

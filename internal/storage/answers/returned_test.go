package answers

import (
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
)

func (s *shelf) wantAmbiguous(r Request, earlier uint64) {
	s.Helper()
	seq, err := s.Number(r, s.store.Head(key)+1, s.store.Latest(key))
	if doubt, refused := errors.AsType[*AmbiguousError](err); !refused || doubt.Earlier != earlier {
		s.Errorf("what may be a retry of block %d got block %d: %v", earlier, seq, err)
	}
}

func TestASuccessCountsOnlyForCallsThatBeganAfterIt(t *testing.T) {
	s := newShelf(t)
	h := s.publish("pay", "", 1)
	before := s.Now()
	s.SetReturned(h, true)
	s.SetReturned(s.publish("other", "", 2), true)
	s.wantAmbiguous(Request{Content: ContentOf(h), Began: before}, 1)
	s.wantAmbiguous(Request{Content: ContentOf(h)}, 1)
	if seq, err := s.Number(Request{Content: ContentOf(h), Began: s.Now()}, 3, s.store.Latest(key)); err != nil || seq != 3 {
		t.Errorf("a call after the success got block %d: %v", seq, err)
	}
}

func TestASuccessDoesNotCountForASiblingWithTheSameBytes(t *testing.T) {
	s := newShelf(t)
	s.publish("one", "", 1)
	s.SetReturned(s.publish("pay", "", 2), true)
	sibling := &block.Header{Producer: key, Seq: 1, Hash: sha256.Sum256([]byte("pay")), Size: 3, Beta: 1}
	must(t, s.store.Save(sibling, []byte("pay"), 1, 0))
	s.wantAmbiguous(Request{Content: ContentOf(sibling), Began: s.Now()}, 1)
}

package answers

import (
	"crypto/sha256"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
)

func contentOf(body string) Content { return Content{Producer: key, Hash: sha256.Sum256([]byte(body))} }

// foreignHeader returns the header of a block that the book has not seen made.
func foreignHeader(body string, seq uint64) *block.Header {
	return &block.Header{Producer: key, Seq: seq, Hash: contentOf(body).Hash, Size: uint32(len(body)), Beta: 1}
}

func (s *shelf) wantDoubt(r Request, want AmbiguousError) {
	s.Helper()
	seq, err := s.Number(r, want.Next, s.store.Latest(key))
	if doubt, refused := errors.AsType[*AmbiguousError](err); !refused || *doubt != want {
		s.Errorf("got number %d: %v", seq, err)
	}
}

func TestARetriedIDWithOtherBytesMakesNoSecondBlock(t *testing.T) {
	s := newShelf(t)
	s.publish("built at noon", "r1", 1)
	s.reopen()
	s.wantDoubt(Request{Content: contentOf("built again"), ID: "r1", Retry: true}, AmbiguousError{1, 2})
	if seq, err := s.Number(Request{Content: contentOf("new"), ID: "r2", Retry: true}, 2, s.store.Latest(key)); seq != 2 {
		t.Errorf("a retry whose first try never came got number %d: %v", seq, err)
	}
}

func TestAnUnknownRetryIsRefusedOnceAnotherNodeHasSigned(t *testing.T) {
	s := newShelf(t)
	must(t, s.store.Save(foreignHeader("one", 1), []byte("one"), time.Second, 0))
	s.publish("a first try", "r2", 2)
	s.reopen()
	s.wantDoubt(Request{Content: contentOf("pay"), ID: "r1", Retry: true}, AmbiguousError{0, 3})
}

// begunAfterBlock5 returns a shelf that has seen only the header of that block.
func begunAfterBlock5(t *testing.T) *shelf {
	s, latest := newShelf(t), foreignHeader("five", 5)
	must(t, s.store.SaveHeaders(latest))
	must(t, s.store.BeginAfter(store.Position{Producer: key, Seq: 5, Hash: latest.Hash}))
	return s
}

func TestABarePublishIsRefusedAboveSkippedBlocksButNotAboveExpiredOnes(t *testing.T) {
	begunAfterBlock5(t).publish("pay", "", 6)

	s := begunAfterBlock5(t)
	must(t, s.store.SetSkips(store.Skip{Producer: key, First: 6, Last: 5, Deadline: time.Hour}))
	s.wantDoubt(Request{Content: contentOf("pay")}, AmbiguousError{0, 6})
	s.publish("pay", "a first try", 6)

	restored := begunAfterBlock5(t)
	must(t, restored.store.SetSkips(store.Skip{Producer: key, First: 1, Last: 5, Deadline: time.Hour, Expired: true}))
	restored.publish("pay", "", 6)
}

func TestAnExpiredNumberIsNotCalledWrong(t *testing.T) {
	s := begunAfterBlock5(t)
	s.publish("six", "", 6)
	s.ledgerOf(key).unseen.made = 0 // long ago
	s.wantDoubt(Request{Content: contentOf("three"), Seq: 3}, AmbiguousError{0, 7})
}

func TestOnlyTheStoresClockEndsTheDoubtAboutUnseenBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, retry := begunAfterBlock5(t), Request{Content: contentOf("one"), ID: "r1", Retry: true}
		s.publish("six", "r6", 6)
		time.Sleep(2 * time.Hour) // by the wall clock alone
		s.wantDoubt(retry, AmbiguousError{0, 7})
		s.reopen()
		s.wantDoubt(retry, AmbiguousError{0, 7})
		must(t, s.store.Prune(2*time.Hour))
		if seq, err := s.Number(retry, 7, s.store.Latest(key)); seq != 7 {
			t.Errorf("after the retention it got number %d: %v", seq, err)
		}
	})
}

package answers

import (
	"crypto/sha256"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// unanswered saves the next block, and tells its caller nothing.
func (s *shelf) unanswered(body string) *block.Header {
	seq, err := s.ask(body, "")
	must(s.T, err)
	h := &block.Header{Producer: key, Seq: seq, Hash: sha256.Sum256([]byte(body)), Size: uint32(len(body)), Beta: 1}
	must(s.T, s.store.Save(h, []byte(body), 0, 0))
	return h
}

func (s *shelf) wantAmbiguous(body string) {
	seq, err := s.ask(body, "")
	if _, refused := errors.AsType[*AmbiguousError](err); !refused {
		s.Errorf("the retry got block %d: %v", seq, err)
	}
}

func TestARetryThatComesWhileAnAnswerFailsIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShelf(t)
		_ = s.Tell(s.unanswered("pay"), Confirmed, func() error {
			go s.wantAmbiguous("pay")
			synctest.Wait()
			return io.ErrClosedPipe
		})
		synctest.Wait()
	})
}

func TestTwoAnswersThatFailTogetherLeaveABlockUntold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShelf(t)
		h := s.unanswered("pay")
		outcomes := []chan error{make(chan error), make(chan error)}
		for _, outcome := range outcomes {
			go func() { _ = s.Tell(h, Confirmed, func() error { return <-outcome }) }()
			synctest.Wait()
		}
		for _, outcome := range outcomes {
			outcome <- io.ErrClosedPipe
			synctest.Wait()
		}
		s.wantAmbiguous("pay")
	})
}

func TestOnlyAConfirmationThatWasHeardCoversAnEarlierBlock(t *testing.T) {
	s := newShelf(t)
	must(t, s.Tell(s.unanswered("pay"), Pending, func() error { return nil }))
	later := s.unanswered("later")
	_ = s.Tell(later, Confirmed, func() error { return io.ErrClosedPipe })
	s.wantAmbiguous("pay")
	must(t, s.Tell(later, Confirmed, func() error { return nil }))
	s.reopen()
	s.publish("pay", "", 3)
}

func TestAnAnswerThatIsNotReadHoldsUpRequestsOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShelf(t)
		began := time.Now()
		must(t, s.Tell(s.unanswered("pay"), Confirmed, func() error {
			s.publish("pay", "", 2)
			s.publish("pay", "", 3)
			return nil
		}))
		if took := time.Since(began); took > sendWait {
			t.Errorf("two publishes took %v", took)
		}
	})
}

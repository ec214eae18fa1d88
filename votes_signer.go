package larkcast

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// maxSigning is how many parts of batches may wait for one signer that is not in memory.
const maxSigning = 64

var errSilent = errorOf(ErrSigner, "%v: it gave no answer within %v", ErrSigner, votes.MaxSigning)

// signerLines bounds the calls for votes that wait for each signer. A crypto.Signer cannot be interrupted,
// so a call that never returns keeps its goroutine. A silent signer therefore gets one call at a time.
type signerLines struct {
	mu    sync.Mutex
	lines map[Key]signerLine
}

type signerLine struct {
	waiting int       // parts that are neither answered nor overdue
	heard   time.Time // when a part was last answered
	silent  bool      // a part that began after heard is overdue
}

// enter returns how many of a part's votes the signer may be asked for. Unless it fails, leave must follow.
func (s *signerLines) enter(key Key, wanted int) (allowed int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	line := s.lines[key]
	switch {
	case line.silent && line.waiting > 0:
		return 0, errSilent
	case line.waiting == maxSigning:
		return 0, errorOf(ErrBusy, "%d calls to cast votes already wait for this signer; try again shortly", maxSigning)
	case line.silent:
		wanted = 1
	}
	line.waiting++
	if s.lines == nil {
		s.lines = map[Key]signerLine{}
	}
	s.lines[key] = line
	return wanted, nil
}

func (s *signerLines) leave(key Key, began time.Time, answered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	line := s.lines[key]
	line.waiting--
	if answered {
		line.heard, line.silent = time.Now(), false
	} else if began.After(line.heard) {
		line.silent = true
	}
	s.lines[key] = line
}

// signature is a signer's answer for one vote.
type signature struct {
	sig block.Signature
	err error
}

// signRemotely returns how many leading drafts a signer that is not in memory has signed in time.
func (n *Node) signRemotely(ctx context.Context, s signer.Signer, drafts []*wire.Vote) (signed int, err error) {
	deadline := time.Now().Add(votes.MaxSigning)
	for signed < len(drafts) {
		allowed, err := n.ballots.lines.enter(s.Key, len(drafts)-signed)
		if err != nil {
			return signed, err
		}
		var answers []signature
		select {
		case answers = <-n.askSigner(s, drafts[signed:][:allowed], deadline):
		case <-ctx.Done():
			return 0, ctx.Err()
		}
		if answers == nil {
			return 0, cmp.Or(n.interrupted(ctx), errSilent)
		}
		for _, answer := range answers {
			if answer.err != nil {
				return signed, answer.err
			}
			drafts[signed].Sig = answer.sig
			signed++
		}
	}
	return signed, nil
}

// askSigner calls a signer for all drafts at once, and then leaves its line, whether the caller still waits or not.
// The result is nil if the deadline or the node's end came first.
func (n *Node) askSigner(s signer.Signer, drafts []*wire.Vote, deadline time.Time) <-chan []signature {
	b, began := &n.ballots, time.Now()
	answers, returned := make([]signature, len(drafts)), make(chan struct{}, len(drafts))
	for i, draft := range drafts {
		message := draft.AppendSigned(nil, b.domain)
		go func() {
			answers[i].sig, answers[i].err = s.Call(b.suite, message)
			returned <- struct{}{}
		}()
	}
	result := make(chan []signature, 1)
	go func() {
		defer close(result)
		patience, cancel := context.WithDeadline(n.life, deadline)
		defer cancel()
		for range answers {
			select {
			case <-returned:
			case <-patience.Done():
				b.lines.leave(s.Key, began, false)
				return
			}
		}
		b.lines.leave(s.Key, began, true)
		result <- answers
	}()
	return result
}

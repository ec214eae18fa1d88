package answers

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// sendWait is how long an answer that is being sent holds up the requests with its content. A send to a client that
// has gone fails at once. One that takes longer may itself be waiting for one of them.
const sendWait = time.Second

// sending is the answers about one block that are being sent.
type sending struct {
	content Content
	seq     uint64
	count   int
	began   time.Time
	// heard is what callers are known to have heard, without those answers.
	heard Told
	done  chan struct{} // closed when count falls to zero
}

// Tell notes what a block's caller hears when send succeeds, and returns the error of send.
//
// The caller may act before send returns, so the note holds from the start. It reaches the file only
// afterwards, so that a crash in between leaves the block unanswered.
func (b *Book) Tell(h *block.Header, told Told, send func() error) error {
	b.telling.RLock()
	defer b.telling.RUnlock()
	s := b.beginSend(h, told)

	err := send()

	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		s.heard = max(s.heard, told)
	}
	if at := b.progressOf(h.Producer); s.heard == Confirmed {
		at.reported = max(at.reported, h.Seq)
	}
	s.count--
	if s.count > 0 {
		return err
	}
	b.change(h, func(noted Told) Told { return min(noted, s.heard) })
	b.save(s.content, s.seq)
	b.sending = slices.DeleteFunc(b.sending, func(other *sending) bool { return other == s })
	close(s.done)
	return err
}

func (b *Book) beginSend(h *block.Header, told Told) *sending {
	b.mu.Lock()
	defer b.mu.Unlock()
	before := b.change(h, func(old Told) Told { return max(old, told) })
	i := slices.IndexFunc(b.sending, func(s *sending) bool { return s.content == ContentOf(h) && s.seq == h.Seq })
	if i < 0 {
		i = len(b.sending)
		b.sending = append(b.sending, &sending{content: ContentOf(h), seq: h.Seq, began: time.Now(), heard: before, done: make(chan struct{})})
	}
	b.sending[i].count++
	return b.sending[i]
}

// awaitSends waits until it is known whether the answers that are being sent about a content have left.
func (b *Book) awaitSends(c Content) {
	b.mu.Lock()
	sends := slices.DeleteFunc(slices.Clone(b.sending), func(s *sending) bool { return s.content != c })
	b.mu.Unlock()
	for _, s := range sends {
		select {
		case <-s.done:
		case <-time.After(sendWait - time.Since(s.began)):
		}
	}
}

// covered reports whether a caller has heard, or may be hearing, that a later block of a key is confirmed.
func (b *Book) covered(key ident.Key, seq uint64) bool {
	return seq < b.progressOf(key).reported || slices.ContainsFunc(b.sending, func(s *sending) bool {
		e, _ := b.find(s.content, s.seq)
		return s.content.Producer == key && s.seq > seq && e.Told == Confirmed
	})
}

package hints

import (
	"log/slog"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/suite"
)

func newStore() *Store {
	atOnce := func(job env.Job) {
		job.Run()
		job.Done()
	}
	return New(env.New([32]byte{}, 0, time.Time{}, slog.New(slog.DiscardHandler), atOnce), suite.Real(), func(*Hint) {})
}

func TestAKeyThatFloodsHintsLosesOnlyItsOwn(t *testing.T) {
	s := newStore()
	modest := s.Add(block.NewHint(ident.Key{1}, 1, "", 0, block.MaxHint, 3), nil)
	first := s.Add(block.NewHint(ident.Key{2}, 1, "", 0, block.MaxHint, 3), nil)
	for seq := range uint64(100) {
		s.Add(block.NewHint(ident.Key{2}, seq+2, "", 0, block.MaxHint, 3), nil)
	}
	if len(s.byRef)*block.MaxHint > maxBytes || s.Get(modest.Ref) == nil {
		t.Errorf("%d hints are held, and the modest key's is %v", len(s.byRef), s.Get(modest.Ref))
	}
	if !s.Closed(first.Header) {
		t.Error("a forgotten hint could be replayed")
	}
}

func TestOnlyHintsThatAreInTheBlockCountAsSealed(t *testing.T) {
	s, body, sealed := newStore(), make([]byte, 2*block.MinHint), 0
	body[0] = 1
	for i := range 3 { // other bytes, the same, and beyond the end
		h := block.NewHint(ident.Key{1}, 1, "", i*block.MinHint, block.MinHint, 3)
		h.Hash = s.suite.Sum(body[block.MinHint:])
		s.Add(h, nil)
	}
	h := &block.Header{Producer: ident.Key{1}, Seq: 1, Size: uint32(len(body)), Beta: 3}
	if s.Saved(assembly.Of(h, &shred.Body{Bytes: body}), func(bytes int) { sealed = bytes }); sealed != block.MinHint || s.bytes != 0 {
		t.Errorf("%d bytes count as sealed, and %d are still held", sealed, s.bytes)
	}
}

// addWhole adds a hint as if all of it had come from peers.
func (s *Store) addWhole(offset int, data []byte) *Hint {
	t := s.Add(block.NewHint(ident.Key{1}, 1, "", offset, len(data), 3), &shred.Body{Bytes: data})
	t.own = false
	return t
}

func TestAWholeHintWithOtherBytesDoesNotCountAsSealed(t *testing.T) {
	s, body, sealed := newStore(), make([]byte, 2*block.MinHint), 0
	body[0] = 1
	s.addWhole(0, body[block.MinHint:])
	s.addWhole(block.MinHint, body[block.MinHint:])
	h := &block.Header{Producer: ident.Key{1}, Seq: 1, Size: uint32(len(body)), Beta: 3}
	if s.Saved(assembly.Of(h, &shred.Body{Bytes: body}), func(bytes int) { sealed = bytes }); sealed != block.MinHint {
		t.Errorf("%d bytes count as sealed", sealed)
	}
}

func TestAnUnsealedHintExpiresAndIsRemembered(t *testing.T) {
	s := newStore()
	hint := s.addWhole(0, make([]byte, block.MinHint))
	s.env.SetClock(Life+time.Second, time.Time{})
	if s.Tick(); s.Parts(hint.Ref) != nil || s.bytes != headerBytes {
		t.Errorf("%d bytes are still held", s.bytes)
	}
	if s.Tick(); s.Get(hint.Ref) == nil {
		t.Error("an expired hint could be replayed")
	}
}

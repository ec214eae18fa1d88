package serve

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// stalled is an uplink that keeps the last run that it was given.
type stalled struct {
	uplink.Sender
	run uplink.Run
}

func (s *stalled) Queue(r uplink.Run) bool {
	s.run = r
	return true
}

func TestAQueuedAnswerKeepsItsBytesAfterTheCacheDropsTheBlock(t *testing.T) {
	body := []byte("a block")
	coded := shred.Encode(body, 3)
	h := &block.Header{Seq: 1, Hash: sha256.Sum256(body), Root: coded.Root(), Size: uint32(len(body)), Beta: 3}
	parts, link := assembly.Of(h, shred.Open(h, body)), new(stalled)
	s := &Server{Config: Config{Env: env.New([32]byte{}, 0, time.Time{}, nil, nil), Uplink: link}, cache: newCache()}
	s.cache.recent.put(0, parts)
	parts.Release()
	pull := &wire.Pull{RefTail: parts.RefTail, Parts: []wire.Part{{Shreds: 1}}}
	s.answer(&grant{to: new(peer.Peer), pull: pull, bytes: minQueue}, parts)
	s.cache.expire(2 * keepRecent)
	if parts.State() != assembly.Complete {
		t.Fatal("the memory was given back while an answer waited to leave")
	}
	link.run.Left(true)
	if parts.State() != assembly.Released {
		t.Error("the memory is still held after the answer has left")
	}
}

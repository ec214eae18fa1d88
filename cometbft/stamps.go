package cometbft

import (
	"encoding/binary"
	"math"
	"runtime"
	"sync"
	"time"
	"weak"

	"github.com/cometbft/cometbft/types"
)

// stamp says of a mempool's entry that no block up to a height has it. Equal bytes in such a block were another submission.
type stamp struct {
	height  int64
	at      time.Time // when it was made
	post    bool      // it came by the topic, or with a postField, which peers of 977975b4 need
	entered bool      // the mempool has checked this memory
}

// stamps goes by a transaction's memory, since the mempool keeps the slice that it was given and nothing else of ours.
// So a stamp lasts as long as anything can still send that entry.
type stamps struct {
	mu  sync.Mutex
	all map[weak.Pointer[byte]]*stamp // nil for memory that was submitted again
}

func (s *stamps) set(tx types.Tx, to stamp) {
	if len(tx) > 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.store(tx, to)
	}
}

// store is called with mu held.
func (s *stamps) store(tx types.Tx, to stamp) {
	key := weak.Make(&tx[0])
	if _, known := s.all[key]; !known {
		runtime.AddCleanup(&tx[0], s.forget, key)
	}
	if s.all == nil {
		s.all = map[weak.Pointer[byte]]*stamp{}
	}
	to.at = time.Now()
	s.all[key] = &to
}

func (s *stamps) forget(key weak.Pointer[byte]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.all, key)
}

// entering takes a transaction that the mempool is about to check. Memory that comes a second time is a new submission.
func (s *stamps) entering(tx types.Tx) {
	if len(tx) == 0 {
		return
	}
	key := weak.Make(&tx[0])
	s.mu.Lock()
	defer s.mu.Unlock()
	switch old := s.all[key]; {
	case old == nil:
	case old.entered:
		s.all[key] = nil
	default:
		old.entered = true
	}
}

// of returns an entry's stamp. One that has none is leaving the node for the first time, and is stamped with the chain's height.
func (s *stamps) of(tx types.Tx, chainHeight func() int64) stamp {
	if len(tx) == 0 {
		return stamp{}
	}
	key := weak.Make(&tx[0])
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.all[key] == nil {
		s.store(tx, stamp{height: chainHeight(), entered: true})
	}
	return *s.all[key]
}

// stampField begins a mempool's message, before the stamp's height. It also begins the StatusResponse of a node that takes stamps.
// It is protobuf's field 14, which 977975b4 skips.
const (
	stampField   = 0x70
	maxStampSize = 1 + binary.MaxVarintLen64 + len(postField)
)

func encodeStamp(height int64) []byte {
	return binary.AppendUvarint([]byte{stampField}, uint64(height))
}

func decodeStamp(message []byte) (height int64, rest []byte, ok bool) {
	if len(message) == 0 || message[0] != stampField {
		return 0, message, false
	}
	value, size := binary.Uvarint(message[1:])
	return int64(min(value, math.MaxInt64)), message[1+max(size, 0):], size > 0
}

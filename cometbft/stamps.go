package cometbft

import (
	"encoding/binary"
	"math"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/types"
)

// stamp says of a mempool's entry that no block up to a height has it. Equal bytes in such a block were another submission.
type stamp struct {
	height int64
	at     time.Time // when it was made
	left   time.Time // when the submission first left a node, or earlier. It is zero if that is unknown.
	post   bool      // it came by the topic, or with a postField

	id      txID          // of one that a peer has offered, until it is among the pooled
	commits int           // that the application had made when it entered
	holders []*streamPeer // whose copies the mempool has not been shown
}

// stamps goes by the address of a transaction's memory, since the mempool keeps the slice that it was given and nothing else of ours.
// So a stamp lasts as long as anything can still send that entry. An address may come again, so each new entry clears it.
type stamps struct {
	mu      sync.Mutex
	all     map[uintptr]*stamp
	offered map[uintptr]stamp // on their way to the mempool. Most are copies that its cache refuses, and need no more than this.
	// pooled has the entries that have come from peers since the last commit, and have been seen in the mempool.
	// Only a commit takes one out, so its cache would refuse their copies.
	pooled  map[txID]*stamp
	commits int
}

// noteCopy reports whether a peer's transaction is among the pooled, which is then not sent back to it.
func (s *stamps) noteCopy(id txID, from *streamPeer) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	entry := s.pooled[id]
	if entry != nil && !slices.Contains(entry.holders, from) {
		entry.holders = append(entry.holders, from)
	}
	return entry != nil
}

// committing runs while the mempool is locked for a commit.
func (s *stamps) committing() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.pooled)
	s.commits++
}

// forgetHolders has an entry offered to every peer.
func (s *stamps) forgetHolders(tx types.Tx) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if entry := s.all[addressOf(tx)]; entry != nil {
		entry.id, entry.holders = txID{}, nil
	}
}

func addressOf(tx types.Tx) uintptr { return reflect.ValueOf(tx).Pointer() }

// offer has a transaction get a stamp if it enters the mempool during check.
func (s *stamps) offer(tx types.Tx, with stamp, check func()) {
	s.mu.Lock()
	if s.offered == nil {
		s.offered = map[uintptr]stamp{}
	}
	s.offered[addressOf(tx)] = with
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.offered, addressOf(tx))
	}()
	check()
}

// entering takes a transaction that the mempool is about to check, and returns the stamp with which it was offered.
func (s *stamps) entering(tx types.Tx) (_ stamp, offered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.all, addressOf(tx))
	with, offered := s.offered[addressOf(tx)]
	if offered && len(tx) > 0 {
		s.store(tx, with)
	}
	return with, offered
}

// store is called with mu held.
func (s *stamps) store(tx types.Tx, to stamp) {
	if s.all == nil {
		s.all, s.pooled = map[uintptr]*stamp{}, map[txID]*stamp{}
	}
	address := addressOf(tx)
	to.at, to.commits, s.all[address] = time.Now(), s.commits, &to
	runtime.AddCleanup(&tx[0], func(old *stamp) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.all[address] == old {
			delete(s.all, address)
		}
	}, &to)
}

// of returns an entry's stamp. One that has none is leaving the node for the first time, and is stamped with the chain's height.
func (s *stamps) of(tx types.Tx, chainHeight func() int64) stamp {
	if len(tx) == 0 {
		return stamp{}
	}
	address := addressOf(tx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.all[address] == nil {
		s.store(tx, stamp{height: chainHeight(), left: time.Now()})
	}
	entry := s.all[address]
	if entry.id != (txID{}) && entry.commits == s.commits {
		s.pooled[entry.id], entry.id = entry, txID{}
	}
	return *entry
}

// stampField begins a mempool's message, before the stamp's height. It also begins a StatusResponse.
// It is protobuf's field 14.
const (
	stampField   = 0x70
	maxStampSize = 2*(1+binary.MaxVarintLen64) + len(postField)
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

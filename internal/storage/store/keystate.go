package store

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// KeyPhase is how far a key has left the producers.
type KeyPhase uint8

const (
	// KeyListed is the phase of a producer, and of a key that the node does not know.
	KeyListed KeyPhase = iota
	// KeyOpen is the phase of a key that has left. Peers' word is enough for its blocks until KeyState.SealAt.
	KeyOpen
	// KeySealed is the phase of a key that a list has sealed. Only its return as a producer ends that, here or on most trusted nodes.
	KeySealed
)

// KeyState is all that the node keeps of a key's departure.
type KeyState struct {
	Phase KeyPhase
	// SealAt is when time seals the key unless the node pauses. It is Never for a listed key.
	SealAt env.Time
	// Ends are the last blocks of its branches, the highest first. A sealed key keeps them until it has other entries. Do not change the slice.
	Ends []network.Retired
	// Revocable says that the seal ends with the entries that make it.
	Revocable bool
	// Agreed says that most trusted nodes have stated the seal.
	Agreed bool
	// Trusted names the trusted nodes that were listed when the seal came.
	Trusted NodeTags
	// Returns is how many Agreed seals the key has come back from, here or by the word of trusted nodes.
	Returns uint8
	// StatedReturns is the count that most trusted nodes gave with an Agreed seal. It is lower if they have missed a return.
	StatedReturns uint8
	// Inherited says that the key left under an earlier release, which counted none, and has not been sealed since.
	Inherited bool
}

// NodeTags is the first bytes of some nodes' keys, in hex.
type NodeTags string

func tagOf(key ident.Key) string { return hex.EncodeToString(key[:4]) + "," }

func tagsOf(nodes []network.Trusted) (tags NodeTags) {
	for _, n := range nodes {
		tags += NodeTags(tagOf(n.Key))
	}
	return tags
}

// Has reports whether a node is among them.
func (tags NodeTags) Has(key ident.Key) bool { return strings.Contains(string(tags), tagOf(key)) }

// departure is the stored state of a key that has left.
type departure struct {
	term
	ends []network.Retired
	// witness is the header on which the key's base last rose, if that is not kept as its latest.
	witness *block.Header
}

// term is the part of a departure that many keys share.
type term struct {
	// Left is when the node learned of the departure, on the store's clock.
	Left time.Duration `json:"left_ns"`
	// SealAt is on the store's clock less the pauses. It is zero only for a key that has not left.
	SealAt        time.Duration `json:"seal_at_ns"`
	Sealed        bool          `json:"sealed,omitempty"`
	Revocable     bool          `json:"revocable,omitempty"`
	Agreed        bool          `json:"agreed,omitempty"`
	Trusted       NodeTags      `json:"trusted,omitempty"`
	Inherited     bool          `json:"inherited,omitempty"`
	StatedReturns uint8         `json:"stated_returns,omitempty"`
}

func (t term) sealedForGood() bool { return t.Sealed && !t.Revocable }

// sealBy brings SealAt forward.
func (t *term) sealBy(at time.Duration) { t.SealAt = cmp.Or(min(t.SealAt, at), -1) }

// under returns a departure once the lists have some entries for its key, at a time on the clock of SealAt.
func (d departure) under(entries []network.Retired, revocable bool, trusted NodeTags, now time.Duration) departure {
	ends := slices.DeleteFunc(slices.Clone(entries), func(r network.Retired) bool { return r.Seq == 0 && r.Sealed })
	if len(ends) > 0 || len(entries) > 0 && !revocable || !d.sealedForGood() {
		d.ends = ends
	}
	if !d.sealedForGood() {
		d.Sealed = len(entries) > 0 && entries[0].Sealed
		if d.Revocable = d.Sealed && revocable; d.sealedForGood() {
			d.Trusted, d.Inherited = trusted, false
		}
	}
	if d.sealedForGood() {
		d.sealBy(now)
	}
	for i := range ends {
		ends[i].Sealed = d.Sealed
	}
	if len(d.ends) == 0 {
		d.ends = nil
	}
	return d
}

// setDeparture changes a key's state. The zero departure makes it a listed key.
func (x *index) setDeparture(key ident.Key, next departure) {
	x.departures.set(key, next)
	if h := x.histories[key]; h != nil {
		x.follow(h)
		x.touch(h)
	}
}

// KeyState returns a key's state.
func (s *Store) KeyState(key ident.Key) KeyState {
	s.rlockReviewed(key)
	defer s.mu.RUnlock()
	d, left := s.index.departures.find(key)
	if !left {
		return KeyState{Phase: KeyListed, SealAt: env.Never}
	}
	state := s.stateOf(&d)
	state.Returns = s.index.departures.returnsOf(key)
	return state
}

// EachKeyState calls each for the keys that have left, in order, and leaves out Returns. each must not call the store.
func (s *Store) EachKeyState(each func(ident.Key, KeyState)) {
	s.lockAllReviewed()
	defer s.mu.Unlock()
	for key, d := range s.index.departures.byKey.all() {
		each(key, s.stateOf(d))
	}
}

func (s *Store) stateOf(d *departure) KeyState {
	state := KeyState{Phase: KeyOpen, SealAt: d.SealAt + s.index.departures.paused - s.epoch, Ends: d.ends, Revocable: d.Revocable, Agreed: d.Agreed, Trusted: d.Trusted, Inherited: d.Inherited}
	state.StatedReturns = d.StatedReturns
	if d.Sealed {
		state.Phase = KeySealed
	}
	return state
}

// SealTime returns the SealAt of a key's state.
func (s *Store) SealTime(key ident.Key) env.Time { return s.KeyState(key).SealAt }

// SinceLeft returns for how long the node has run since it learned that a key had left, as of its last pruning or save.
// It is zero for a listed key.
func (s *Store) SinceLeft(key ident.Key) time.Duration {
	s.rlockReviewed(key)
	defer s.mu.RUnlock()
	if d, left := s.index.departures.find(key); left {
		return max(0, s.index.clock-d.Left)
	}
	return 0
}

// Departure returns a value that tells one departure of a key from another, and is greater for a later one. No pause changes it.
func (s *Store) Departure(key ident.Key) time.Duration {
	s.rlockReviewed(key)
	defer s.mu.RUnlock()
	return s.index.departures.of(key).SealAt
}

// SealBy brings a key's SealTime forward, if the key has left.
func (s *Store) SealBy(key ident.Key, by env.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := &s.index.departures
	if state := s.index.reviewed(key); state.SealAt != 0 && s.epoch+by-d.paused < state.SealAt {
		state.sealBy(s.epoch + by - d.paused)
		s.index.setDeparture(key, state)
	}
}

// NoteSealAgreed notes that most trusted nodes state a key's seal, and a count of its returns, if it has one that is not revocable.
func (s *Store) NoteSealAgreed(key ident.Key, returns uint8) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if state := s.index.reviewed(key); state.sealedForGood() && (!state.Agreed || returns > state.StatedReturns) {
		state.Agreed, state.StatedReturns = true, returns
		s.index.setDeparture(key, state)
	}
}

// RaiseReturns brings a key's Returns up to a count.
func (s *Store) RaiseReturns(key ident.Key, count uint8) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.index.reviewed(key)
	s.index.departures.raiseReturns(key, count)
}

// LiftSeal ends a list's seal and forgets its ends. The key gets no new time, so time has sealed it.
func (s *Store) LiftSeal(key ident.Key) {
	s.update(func() {
		s.index.reviewAll() // or a later review would seal it again
		if state, left := s.index.departures.find(key); left {
			state.Sealed, state.Agreed, state.StatedReturns, state.Trusted, state.ends = false, false, 0, "", nil
			s.index.setDeparture(key, state)
		}
	})
}

// PutOffSeals takes a time up to now in which the node could not catch up, and which so does not count.
func (s *Store) PutOffSeals(by time.Duration, now env.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d := &s.index.departures; d.byKey.len() > 0 || d.change != nil {
		d.paused, d.pausedTo = d.paused+by, s.epoch+now
	}
}

// KeepWitness keeps the header on which the base of a key that has left is rising. Unlike a latest header, it lets no block in.
func (s *Store) KeepWitness(h *block.Header) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if state := s.index.reviewed(h.Producer); state.SealAt != 0 {
		state.witness = new(*h)
		s.index.setDeparture(h.Producer, state)
	}
}

// Witness returns what KeepWitness was last given for a key, or nil.
func (s *Store) Witness(key ident.Key) *block.Header {
	s.rlockReviewed(key)
	defer s.mu.RUnlock()
	return s.index.departures.of(key).witness
}

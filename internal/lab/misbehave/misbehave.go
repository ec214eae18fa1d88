// Package misbehave turns an honest lab node into a mute or a corrupt one, by filtering what it sends.
package misbehave

import (
	"slices"
	"sync/atomic"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// ownBlocks is how many of its own latest blocks a filter recognises.
const ownBlocks = 256

// Filter withholds or alters the data that a node passes on for others. The node's own blocks and
// votes, and all its acknowledgements and control messages, go through untouched. A new Filter is honest.
type Filter struct {
	self          ident.Key
	mute, corrupt atomic.Bool
	own           []block.Ref // oldest first
	lastOwn       *wire.Proof
	manner        atomic.Pointer[scenario.Manner] // nil for the zero value
	boast         float64                         // Mbit/s
	layouts       []layoutOf                      // of the latest blocks, oldest first
	members       []uint32                        // the tags of those that it has pushed to while it had a manner
}

// New returns the filter for the node with the given key.
func New(self ident.Key) *Filter { return &Filter{self: self} }

// SetMute makes the node forward and serve nothing. It may be called from any goroutine.
func (f *Filter) SetMute(on bool) { f.mute.Store(on) }

// SetCorrupt makes the node change a byte in all that it forwards or serves. It may be called from
// any goroutine.
func (f *Filter) SetCorrupt(on bool) { f.corrupt.Store(on) }

// Intercept returns what the node sends in place of m, or nil. It never changes m, which other nodes may share.
func (f *Filter) Intercept(to *peer.Peer, m wire.Message) wire.Message {
	if manifest, ok := m.(*wire.Manifest); ok && manifest.Proof.Header.Producer == f.self {
		f.noteOwn(manifest.Proof)
		return m
	}
	m = claiming(f.boast, m)
	switch {
	case f.mute.Load():
		if manner := f.manner.Load(); manner != nil {
			if manifest, ok := m.(*wire.Manifest); ok && manner.Accuses && manifest.Depth == wire.Leaf {
				f.noteMember(to)
			}
			return f.inManner(manner, m)
		}
		return f.withhold(m)
	case f.corrupt.Load():
		return f.alter(m)
	}
	return m
}

func (f *Filter) noteOwn(p *wire.Proof) {
	if f.lastOwn != nil && f.lastOwn.Header == p.Header {
		return
	}
	f.lastOwn = p
	if ref := p.Header.Ref(); !f.owns(ref) {
		f.own = env.AppendLatest(f.own, ownBlocks, ref)
	}
}

func (f *Filter) owns(ref block.Ref) bool { return slices.Contains(f.own, ref) }

func (f *Filter) withhold(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Manifest:
		return nil
	case *wire.Shred:
		if !f.owns(m.Block) {
			return nil
		}
	case *wire.Chunk:
		if !f.owns(m.Block) {
			return nil
		}
	case *wire.ListPiece:
		if !f.owns(m.Block) {
			return nil
		}
	case *wire.Proofs:
		if !f.owns(m.Block) {
			return nil
		}
	case *wire.VoteBatch, *wire.VoteHandoff, *wire.VoteExpress:
		return f.editVotes(m, func(*wire.Vote) *wire.Vote { return nil })
	case *wire.VotePart:
		if m.Vote.Voter != f.self {
			return nil
		}
	}
	return m
}

func (f *Filter) alter(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Shred:
		if !f.owns(m.Block) {
			altered := *m
			altered.Data = flipped(m.Data)
			return &altered
		}
	case *wire.ListPiece:
		if !f.owns(m.Block) {
			altered := *m
			altered.Data = flipped(m.Data)
			return &altered
		}
	case *wire.Chunk:
		if !f.owns(m.Block) {
			altered := *m
			altered.Data = flipped(m.Data)
			return &altered
		}
	case *wire.VoteBatch, *wire.VoteHandoff, *wire.VoteExpress:
		return f.editVotes(m, func(v *wire.Vote) *wire.Vote {
			return &wire.Vote{Voter: v.Voter, Time: v.Time, Rank: v.Rank, Data: flipped(v.Data), Sig: v.Sig}
		})
	case *wire.VotePart:
		if v := m.Vote; v.Voter != f.self {
			altered := *m
			altered.Vote, altered.Data = &wire.Vote{Voter: v.Voter, Rank: v.Rank, Sig: v.Sig}, flipped(m.Data)
			return &altered
		}
	}
	return m
}

// editVotes returns a copy of a message of votes in which edit has replaced, or with nil removed, the
// votes of others. It returns nil if no vote is left.
func (f *Filter) editVotes(m wire.Message, edit func(*wire.Vote) *wire.Vote) wire.Message {
	var votes *[]*wire.Vote
	switch original := m.(type) {
	case *wire.VoteBatch:
		edited := *original
		m, votes = &edited, &edited.Votes
	case *wire.VoteExpress:
		edited := *original
		m, votes = &edited, &edited.Votes
	case *wire.VoteHandoff:
		edited := *original
		m, votes = &edited, &edited.Votes
	}
	var kept []*wire.Vote
	for _, v := range *votes {
		if v.Voter != f.self {
			v = edit(v)
		}
		if v != nil {
			kept = append(kept, v)
		}
	}
	if *votes = kept; len(kept) == 0 {
		return nil
	}
	return m
}

// flipped returns a copy of data with its middle byte inverted.
func flipped(data []byte) []byte {
	data = slices.Clone(data)
	if len(data) > 0 {
		data[len(data)/2] ^= 0xff
	}
	return data
}

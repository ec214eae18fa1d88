package record

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// roundMark begins a round's vote. A scheduled vote has its ID there, which is never this high.
const roundMark = "\xff\xff\xff\xff"

// Rounds is what a validator did in the BFT rounds.
type Rounds struct {
	Commits []Commit        `json:",omitempty"`
	Cast    []time.Duration `json:",omitempty"` // when its node accepted each of its votes
	Refused int             `json:",omitzero"`
}

// Commit says when a validator had a block and a quorum of its precommits.
type Commit struct {
	At time.Duration
	Block
}

type phase byte

const (
	prevote phase = iota
	precommit
	phases
)

// roundVote is the content of a round's vote.
type roundVote struct {
	phase phase
	block Block
}

// roundHead is the bytes of a round's vote that are not zero.
const roundHead = len(roundMark) + 73

// zeros is what may follow those.
var zeros [wire.MaxLargeVote]byte

func (v *roundVote) payload(size int) []byte {
	data := make([]byte, size)
	rest := data[copy(data, roundMark):]
	rest[0] = byte(v.phase)
	binary.BigEndian.PutUint64(rest[1:], v.block.Seq)
	copy(rest[9:], v.block.Producer[:])
	copy(rest[41:], v.block.Hash[:])
	return data
}

func parseRoundVote(data []byte, size int) (v roundVote, ok bool) {
	if len(data) != size || string(data[:len(roundMark)]) != roundMark {
		return v, false
	}
	rest := data[len(roundMark):]
	v = roundVote{phase(rest[0]), Block{Seq: binary.BigEndian.Uint64(rest[1:]), Producer: ident.Key(rest[9:]), Hash: ident.Hash(rest[41:])}}
	return v, v.phase < phases && bytes.Equal(data[roundHead:], zeros[roundHead:size])
}

// round is what one life of a validator knows of one block.
type round struct {
	saved, precommitted, committed bool
	voted                          [phases]Bits // by node index
	votes                          [phases]int
}

// PlayRounds makes the node a validator, which acts on the saves and votes that are recorded. The recorder
// calls cast for each vote to send. That must not block, and gives the node's answer to CastInRound later.
func (r *Recorder) PlayRounds(cast func(payload []byte)) { r.cast = cast }

// CastInRound notes the node's answer to one of its own votes in a round.
func (r *Recorder) CastInRound(at time.Duration, accepted bool) {
	if accepted {
		r.Rounds.Cast = append(r.Rounds.Cast, at)
	} else {
		r.Rounds.Refused++
	}
}

func (r *Recorder) round(b Block) *round {
	if r.rounds == nil {
		r.rounds = map[Block]*round{}
	}
	if r.rounds[b] == nil {
		r.rounds[b] = new(round)
	}
	return r.rounds[b]
}

// beginRound prevotes for a block that a validator has saved.
func (r *Recorder) beginRound(at time.Duration, b Block) {
	if r.cast == nil || r.round(b).saved {
		return
	}
	r.round(b).saved = true
	r.vote(roundVote{prevote, b})
	r.advance(at, b)
}

// tally reports whether a delivered vote is a validator's in a round, and if so counts it.
func (r *Recorder) tally(at time.Duration, voter *ident.Key, data []byte) bool {
	v, ok := parseRoundVote(data, r.schedule.RoundSize)
	if !ok {
		return false
	}
	index, listed := r.schedule.Validators[*voter]
	if !listed || r.cast == nil {
		return listed
	}
	state := r.round(v.block)
	if state.voted[v.phase].Has(index) {
		return true // a validator that has lost its disk saves the block, and votes, again
	}
	state.voted[v.phase].Set(index)
	state.votes[v.phase]++
	r.advance(at, v.block)
	return true
}

// advance takes the steps that a round's votes allow. None comes before the block is saved.
func (r *Recorder) advance(at time.Duration, b Block) {
	state, quorum := r.round(b), r.schedule.Validators.Quorum()
	if state.saved && !state.precommitted && state.votes[prevote] >= quorum {
		state.precommitted = true
		r.vote(roundVote{precommit, b})
	}
	if state.saved && !state.committed && state.votes[precommit] >= quorum {
		state.committed = true
		r.Rounds.Commits = append(r.Rounds.Commits, Commit{at, b})
	}
}

func (r *Recorder) vote(v roundVote) {
	r.cast(v.payload(r.schedule.RoundSize))
}

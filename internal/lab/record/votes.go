package record

import (
	"time"

	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/lab/plan"
)

const (
	// castLag is how long after its scheduled time a driver may have cast, and so signed, a vote.
	castLag  = time.Second
	maxStale = 16
)

// Votes is what one node cast and got.
type Votes struct {
	Accepted Bits `json:",omitempty"` // by plan.Vote.Nth
	Refused  Bits `json:",omitempty"`
	Got      Bits `json:",omitempty"` // by plan.Vote.ID
	Repeated int  `json:",omitzero"`
	Forged   int  `json:",omitzero"` // deliveries that match no vote of the plan
	// Stale is the first few votes that were delivered although the node started after their time.
	Stale []int `json:",omitempty"`
	// Latency counts from the scheduled time of each measured vote of another node.
	Latency Histogram `json:",omitempty"`
}

// Cast notes the node's answer to one of its own votes. Not being ready is a refusal too.
func (r *Recorder) Cast(v plan.Vote, accepted bool) {
	if accepted {
		r.Votes.Accepted.Set(v.Nth)
	} else {
		r.Votes.Refused.Set(v.Nth)
	}
}

// GotVote notes a vote that the node gave to its application.
func (r *Recorder) GotVote(at time.Duration, voter *ident.Key, data []byte) {
	s, v := r.schedule, &r.Votes
	id := s.Identify(voter, data, s.Len())
	if id >= 0 && s.Ambiguous() {
		id = r.likeliest(at, voter, data)
	}
	if id < 0 {
		v.Forged++
		return
	}
	if v.Got == nil {
		v.Got = make(Bits, (s.Len()+7)/8)
	}
	if v.Got.Has(id) {
		v.Repeated++
		return
	}
	v.Got.Set(id)
	vote := s.Vote(id)
	if vote.At >= 0 && vote.Voter != r.Index {
		v.Latency.Add(at - vote.At)
	}
	if vote.At+castLag < r.started && len(v.Stale) < maxStale && !s.Ambiguous() {
		v.Stale = append(v.Stale, id)
	}
}

// likeliest picks among votes with the same voter and bytes: the latest by now that is still to come.
func (r *Recorder) likeliest(at time.Duration, voter *ident.Key, data []byte) int {
	s := r.schedule
	for id := s.Identify(voter, data, s.Before(at+1)); id >= 0; id = s.Identify(voter, data, id) {
		if !r.Votes.Got.Has(id) {
			return id
		}
	}
	return s.Identify(voter, data, s.Before(at+castLag))
}

// Bits is a set of small numbers.
type Bits []byte

// Has reports whether i is in the set.
func (b Bits) Has(i int) bool { return i>>3 < len(b) && b[i>>3]&(1<<(i&7)) != 0 }

// Set adds i.
func (b *Bits) Set(i int) {
	for i>>3 >= len(*b) {
		*b = append(*b, 0)
	}
	(*b)[i>>3] |= 1 << (i & 7)
}

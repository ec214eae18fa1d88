package record

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Heard is what a node can know: what its disk remembered, and what was delivered to it. Each list is in
// order of time, and names nodes by their index in the plan.
//
// Memories, Headers and Silences cover the whole run. The others cover only the times in which the node
// was not ready. They leave out repeats, until it has been ready or there has been a silence.
type Heard struct {
	Memories []Memory  `json:",omitempty"`
	Headers  []Header  `json:",omitempty"`
	Silences []Silence `json:",omitempty"`

	Exchanges []Exchange `json:",omitempty"`
	Mentions  []Mention  `json:",omitempty"`
	Referrals []Referral `json:",omitempty"`
	Callers   []Arrived  `json:",omitempty"` // each peer's first message
}

// Arrived says when a message was delivered, and who sent it.
type Arrived struct {
	At   time.Duration
	From int
}

// Memory is the other nodes that a disk named at a start, or later when the node was no longer ready.
type Memory struct {
	At    time.Duration
	Self  bool  `json:",omitzero"` // the list that counts has the node itself
	Store []int `json:",omitempty"`
	File  []int `json:",omitempty"` // the peers file, which counts until the node is first ready
	// Moved is those of Store that are no longer where it has them. Vacant counts the file's addresses that lead to no node.
	Moved  []int `json:",omitempty"`
	Vacant int   `json:",omitzero"`
}

// Header is the first delivery of a genuine header, of any key, in one life of the node.
type Header struct {
	Arrived
	Block
	Ref block.Ref
}

// Silence is a time in which nothing was delivered, as when the node slept or was cut off.
type Silence struct {
	Began, At time.Duration
	// Peers is the last message before it of each peer with which neither side had ended the session.
	Peers []Arrived `json:",omitempty"`
}

// Exchange is a peer's whole answer to the question what it holds. It arrived with its last part. The record
// has each peer's first, its first as a ready node, and any that names a later block than all before.
type Exchange struct {
	Arrived
	Began time.Duration // when the question was first sent
	Ready bool          `json:",omitzero"` // the peer said so in every part
	// Subnet is the peer's /24 or /48, if its address is public.
	Subnet netip.Prefix `json:",omitzero"`
	Heads  []Head       `json:",omitempty"` // those that differed from the asker's
}

// Head names a producer's blocks from Base to Through, and a header at Top.
type Head struct {
	Producer           wire.Producer
	Base, Through, Top uint64
	// Bare says that the sender has no body above Through.
	Bare bool `json:",omitempty"`
}

// Mention is a message that names a block only by its Ref. The record has each peer's first for each block.
type Mention struct {
	Arrived
	Ref block.Ref
}

// Referral is a message with another node's address.
type Referral struct {
	Arrived
	Node int
}

// Remembered returns the last Memory up to a time.
func (h *Heard) Remembered(at time.Duration) Memory {
	for _, m := range slices.Backward(h.Memories) {
		if m.At <= at {
			return m
		}
	}
	return Memory{}
}

// Hear adds what a Listener reported, with its times converted to the plan's. Of the time up to begin,
// in which the network first joins, it keeps only the memories and the headers.
func (r *Recorder) Hear(h Heard, convert func(time.Duration) time.Duration, begin time.Duration) {
	later := func(at *time.Duration) bool {
		*at = convert(*at)
		return *at > begin
	}
	for _, m := range h.Memories {
		m.At = convert(m.At)
		r.Memories = append(r.Memories, m)
	}
	for _, header := range h.Headers {
		header.At = convert(header.At)
		r.Headers = append(r.Headers, header)
	}
	r.Silences = appendIf(r.Silences, h.Silences, func(s *Silence) bool {
		s.Began = convert(s.Began)
		for i := range s.Peers {
			s.Peers[i].At = convert(s.Peers[i].At)
		}
		return later(&s.At)
	})
	r.Exchanges = appendIf(r.Exchanges, h.Exchanges, func(e *Exchange) bool {
		e.Began = convert(e.Began)
		return later(&e.At)
	})
	r.Mentions = appendIf(r.Mentions, h.Mentions, func(m *Mention) bool { return later(&m.At) })
	r.Referrals = appendIf(r.Referrals, h.Referrals, func(m *Referral) bool { return later(&m.At) })
	r.Callers = appendIf(r.Callers, h.Callers, func(m *Arrived) bool { return later(&m.At) })
}

// appendIf appends the items that keep, which may change them, accepts.
func appendIf[T any](list, items []T, keep func(*T) bool) []T {
	for i := range items {
		if keep(&items[i]) {
			list = append(list, items[i])
		}
	}
	return list
}

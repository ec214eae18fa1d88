package votes

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// The rest of a vote is asked for once no part has come for partGap. Less asks for parts that wait on their sender's uplink.
	partGap = 25 * time.Millisecond
	// Up to partTries wants in a row may bring nothing. A vote is given up, and left to recovery, once no part has come for joinTime.
	partTries, joinTime = 3, Window / 2
	// Parts are asked for on askedShare of the downlink. One that overflows has dropped them itself, and more would take the room of its blocks.
	askedShare = 0.1
	// maxJoiningBytes bounds the votes that lack parts, by the sizes that they claim and joinOverhead for each.
	maxJoiningBytes, joinOverhead = 16 << 20, 1 << 10
	// maxWrappings is how many messages may wait for one vote of one peer: an express, a handoff, a last hop and an answer.
	maxWrappings = 4
)

// joiner puts large votes together at each hop, and has a part that the link lost sent again. Beyond it a large vote is a vote
// like any other: verified and judged before it is relayed, and counted once. See journal/votes-large.md.
//
// Invariant: a vote is joined from the parts of one peer, which so answers for a forgery, and cannot spoil another's.
type joiner struct {
	env    *env.Env
	out    *sender
	window *window
	relay  *relay
	// joined takes the message that some parts stood for.
	joined func(*peer.Peer, wire.Message)

	senders map[*peer.Peer]*joins
	bytes   int

	// asked is charged with the parts that the node asks for, resent with those that it sends again, and resentTo with one peer's.
	asked, resent env.Bucket
	resentTo      peer.Slot[env.Bucket]
	// lastResent has the bit of the last part that was sent again, for a Window.
	lastResent map[copyAt]uint32
	// spacing is about the longest that a peer's parts have lately been apart. Its claimed uplink takes seconds to follow a fall.
	spacing peer.Slot[time.Duration]
}

// copyAt is one peer's copy of a vote.
type copyAt struct {
	peer *peer.Peer
	vote *wire.Vote
}

// joins is one peer's votes that lack parts.
type joins struct {
	byRef map[wire.LargeRef]*join
	bytes int
}

// join is one vote on its way from one peer.
type join struct {
	size    uint16
	missing uint32 // a bit for each part
	parts   []*wire.VotePart
	// held is the node's own copy, once a part has shown that this is one. The others are then not needed.
	held *wire.Vote
	// wrappings are the messages that the parts stand for.
	wrappings []wire.Wrapping
	// The first part came at began, and the latest new one at cameAt.
	began, cameAt env.Time
	latest        uint32 // its bit
	tries         int
	timer         *env.Timer
}

func (j *join) cost() int { return int(j.size) + joinOverhead }

// receive takes a part.
func (jr *joiner) receive(from *peer.Peer, part *wire.VotePart) {
	j := jr.joinOf(from, part)
	if j == nil {
		return
	}
	bit, told := uint32(1)<<part.Index, len(j.wrappings)
	if j.held != nil && j.missing&bit == 0 && part.Kind != wire.PartAgain { // the peer sends it once more
		j.wrappings, j.missing, told = nil, 1<<len(j.parts)-1, 0
	}
	if part.Kind != wire.PartAgain && len(j.wrappings) < maxWrappings && !slices.Contains(j.wrappings, part.Wrapping) {
		j.wrappings = append(j.wrappings, part.Wrapping)
	}
	if j.missing&bit != 0 {
		if j.latest<<1 == bit {
			const memory = 8
			spacing := jr.spacing.Of(from)
			*spacing = max(jr.env.Now()-j.cameAt, *spacing-*spacing/memory)
		}
		j.missing, j.parts[part.Index], j.tries = j.missing&^bit, part, 0
		j.latest, j.cameAt = bit, jr.env.Now()
	}
	vote := j.held
	if vote == nil {
		vote, told = jr.copyOf(part), 0
		j.held = vote
	}
	switch {
	case j.missing == 0:
		if jr.end(from, part.Ref); vote == nil {
			vote = wire.Join(j.parts)
		}
	case vote == nil && j.missing>>part.Index == 0: // the last that was on its way
		j.timer.Reset(0)
	default:
		j.timer.Reset(partGap + 2*max(uplink.Duration(wire.MaxDatagram, route.Uplink(from)), jr.spacing.Get(from)) + from.SchedDelay())
	}
	if vote != nil {
		for _, w := range j.wrappings[told:] {
			jr.joined(from, w.Around(vote))
		}
	}
}

// copyOf returns the vote that the node holds, and of which this is an unaltered part, or nil.
func (jr *joiner) copyOf(part *wire.VotePart) *wire.Vote {
	held := jr.window.findLarge(part.Ref)
	if held == nil || len(held.Data) != int(part.Size) || !bytes.Equal(held.Part(part.Wrapping, int(part.Index)).Data, part.Data) {
		return nil
	}
	return held
}

// joinOf returns the join to which a part belongs, which it may begin, or nil if the part is of no use.
func (jr *joiner) joinOf(from *peer.Peer, part *wire.VotePart) *join {
	if js := jr.senders[from]; js != nil && js.byRef[part.Ref] != nil {
		if j := js.byRef[part.Ref]; j.size == part.Size {
			return j
		}
		jr.env.Count("drop_vote_malformed")
		return nil
	}
	if part.Kind == wire.PartAgain { // it has come by now, or was given up
		return nil
	}
	count, ref := wire.PartsOf(int(part.Size)), part.Ref
	j := &join{size: part.Size, missing: 1<<count - 1, parts: make([]*wire.VotePart, count), began: jr.env.Now()}
	j.timer = jr.env.NewTimer(func() { jr.ask(from, ref, j) })
	for jr.bytes+j.cost() > maxJoiningBytes {
		jr.evict()
	}
	js := jr.senders[from]
	if js == nil {
		js = &joins{byRef: map[wire.LargeRef]*join{}}
		jr.senders[from] = js
	}
	js.byRef[ref], js.bytes, jr.bytes = j, js.bytes+j.cost(), jr.bytes+j.cost()
	return j
}

// evict gives up the votes of the peer that leaves the most unfinished. An honest one's are whole within a round trip or two.
func (jr *joiner) evict() {
	var worst *peer.Peer
	for p, js := range jr.senders {
		if worst == nil || js.bytes > jr.senders[worst].bytes || js.bytes == jr.senders[worst].bytes && p.ID.Compare(worst.ID) < 0 {
			worst = p
		}
	}
	js := jr.senders[worst]
	for _, j := range js.byRef {
		j.timer.Stop()
	}
	jr.env.Add("vote_joins_abandoned", len(js.byRef))
	jr.bytes -= js.bytes
	delete(jr.senders, worst)
}

func (jr *joiner) end(from *peer.Peer, ref wire.LargeRef) {
	js := jr.senders[from]
	j := js.byRef[ref]
	j.timer.Stop()
	delete(js.byRef, ref)
	if js.bytes, jr.bytes = js.bytes-j.cost(), jr.bytes-j.cost(); len(js.byRef) == 0 {
		delete(jr.senders, from)
	}
}

// ask asks a peer for the parts that a vote lacks, or gives it up.
func (jr *joiner) ask(from *peer.Peer, ref wire.LargeRef, j *join) {
	switch {
	case j.held != nil:
		jr.end(from, ref)
		return
	case jr.env.Now()-j.cameAt >= joinTime || jr.env.Now()-j.began > Window || from.Gone:
		jr.env.Count("vote_joins_abandoned")
		jr.end(from, ref)
		return
	case j.tries == partTries: // the parts may yet come out of the peer's modem
		j.timer.Reset(j.cameAt + joinTime - jr.env.Now())
		return
	}
	want := &wire.VotePartWant{Ref: ref, Missing: j.missing}
	for _, w := range j.wrappings {
		if w.Kind == wire.PartOfHandoff {
			want.Handoffs = append(want.Handoffs, w.Seq)
		}
	}
	j.tries++
	j.timer.Reset(from.Timeout())
	_, down := jr.out.uplink.Rates()
	rate := down * askedShare
	if jr.asked.Take(jr.env.Now(), float64(partsSize(j.missing)), rate, max(rate*loadPeriod.Seconds(), 2*wire.MaxLargeVote)) {
		jr.out.send(from, rankControl, want)
	}
}

// partsSize returns what some parts put on the wire at most.
func partsSize(parts uint32) int {
	return bits.OnesCount32(parts) * (wire.MaxDatagram + wire.IPOverhead)
}

// resend answers a want for parts. A delegate that asks for them is at work, so it gets more time for its ack.
func (jr *joiner) resend(to *peer.Peer, want *wire.VotePartWant) {
	vote := jr.window.findLarge(want.Ref)
	if vote == nil || !vote.Large() || jr.window.slotOf(vote).withholds(vote) && jr.relay.outbox.votes[vote] == nil {
		return
	}
	missing := want.Missing & (1<<wire.PartsOf(len(vote.Data)) - 1)
	if jr.relay.outbox.prefersOther(vote, to, bits.OnesCount32(missing)) {
		return
	}
	// The modem sends in order. While the last part that the peer was sent is missing, all may wait there, so only that goes again.
	copyOf := copyAt{to, vote}
	last, resent := jr.lastResent[copyOf]
	if !resent {
		last = 1 << (wire.PartsOf(len(vote.Data)) - 1)
	}
	if missing&last != 0 {
		missing = last
	}
	size, awaited := partsSize(missing), false
	for _, seq := range want.Handoffs[:min(len(want.Handoffs), maxWrappings)] {
		awaited = jr.relay.handoffs.prolong(seq, to, vote) || awaited
	}
	// The whole vote would else go to another delegate. Any other peer has half of what all may take.
	if !awaited && (jr.out.waits(relayBacklog) || !jr.out.spendWhole(jr.resentTo.Of(to), serveShare, 2*size) || !jr.out.spendWhole(&jr.resent, serveShare, size)) {
		jr.env.Count("drop_vote_request_limit")
		return
	}
	if missing != 0 {
		if jr.lastResent[copyOf] = 1 << (bits.Len32(missing) - 1); !resent {
			jr.env.After(Window, func() { delete(jr.lastResent, copyOf) })
		}
	}
	var parts []wire.Message
	for ; missing != 0; missing &= missing - 1 {
		parts = append(parts, vote.Part(wire.Wrapping{}, bits.TrailingZeros32(missing)))
	}
	if len(parts) > 0 {
		if jr.env.Add("vote_parts_resent", len(parts)); jr.relay.outbox.votes[vote] != nil {
			jr.relay.outbox.charge(size)
		}
		jr.out.send(to, rankSecondTry, parts...)
	}
}

// findLarge returns the vote that a large one's name stands for, or nil.
func (w *window) findLarge(ref wire.LargeRef) *wire.Vote {
	if s := w.slot(ref.Time >> slotBits); s != nil {
		return s.findByPrefix(ref.ID[:])
	}
	return nil
}

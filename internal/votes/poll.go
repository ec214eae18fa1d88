package votes

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// A node polls a peer every eagerPoll, or calmPoll after one that had nothing to offer.
	eagerPoll = 200 * time.Millisecond
	calmPoll  = 400 * time.Millisecond
	// pollSample is how many random contacts the peer to poll is picked from.
	pollSample = 4
	// tallyWait is how long a tally is awaited.
	tallyWait = 2 * time.Second
	// A node that gets tallies for less than this share of its polls is cut off from most of its table.
	cutOffShare = 0.4
	// maxPolls is how many contacts such a node tries in one round.
	maxPolls = 32
	// maxResponders is how many of those that do answer it remembers.
	maxResponders = 12
)

// polls is the state of the search for peers to compare tallies with.
type polls struct {
	timer          *env.Timer
	awaited        []awaited
	sent, returned float64      // recent polls and tallies, fading with each round
	responders     []*peer.Peer // the latest first
}

type awaited struct {
	peer *peer.Peer
	left env.Time
}

// answerShare estimates the share of polls that are answered, erring on the side of all.
func (p *polls) answerShare() float64 { return (p.returned + 0.3) / (p.sent + 0.3) }

// cutOff reports whether the node seems to be on the small side of a partition, or of a difference in
// clocks. The table takes many seconds to show the one, which is longer than a vote lives, and never shows the other.
func (p *polls) cutOff() bool { return p.answerShare() < cutOffShare }

// poll runs one round. Peers are drawn from the whole table, since the neighbourhood lacks the same
// votes when a relay above it fails.
func (r *recovery) poll() {
	r.window.expire()
	r.collect()
	r.awaited = slices.DeleteFunc(r.awaited, func(a awaited) bool { return r.Env.Now() >= a.left+tallyWait })
	r.responders = slices.DeleteFunc(r.responders, func(p *peer.Peer) bool { return p.Gone })
	contacts := r.Table.Within(ident.Subtree{})
	if len(contacts) == 0 || len(r.Network.Voters) == 0 {
		r.timer.Reset(time.Second)
		return
	}
	r.hearing.convene()
	r.timer.Reset(eagerPoll + r.lag.value()/2) // or late tallies would look like a partition
	const fade = 0.7
	cutOff, share := r.cutOff(), r.answerShare()
	r.sent, r.returned = r.sent*fade, r.returned*fade
	draw := func(from []*peer.Peer) *peer.Peer { return from[r.Env.Rand.IntN(len(from))] }
	if !cutOff {
		var sample [pollSample]*peer.Peer
		for i := range sample {
			sample[i] = draw(contacts)
		}
		if p := r.relay.pick(sample[:], nil); p != nil && r.relay.eligible(p) {
			sample[0] = p // or else none is in good standing, and a shunned one is as good as any
		}
		r.ask(sample[0])
		return
	}
	if len(r.responders) > 0 {
		r.ask(draw(r.responders))
	}
	for range min(int(3/share), maxPolls, len(contacts)) {
		r.ask(draw(contacts))
	}
}

func (r *recovery) ask(p *peer.Peer) {
	r.sent++
	r.awaited = append(r.awaited, awaited{p, r.Env.Now()})
	r.sendControl(p, &wire.VotePoll{UptimeMs: uint16(min(r.window.uptime().Milliseconds(), math.MaxUint16))})
}

// inStep reports whether a tally is of about the node's own time, as far as it tells.
func (r *recovery) inStep(tally *wire.VoteTally) bool {
	theirs := tallyEnd(tally) << slotBits
	return theirs == 0 || near(theirs, r.window.now(), Window+clockSlack)
}

// tallied notes a tally, and reports whether it was asked for.
func (r *recovery) tallied(from *peer.Peer, tally *wire.VoteTally) bool {
	asked := func(a awaited) bool { return a.peer == from }
	i := slices.IndexFunc(r.awaited, asked)
	if i < 0 {
		return false
	}
	// A tally does not say which of two polls it answers, and a lost poll must not pass for a slow peer.
	if !slices.ContainsFunc(r.awaited[i+1:], asked) {
		r.lag.answered(from, r.awaited[i].left)
	}
	r.awaited = slices.Delete(r.awaited, i, i+1)
	if !r.inStep(tally) {
		return true // no vote passes between the two, as if they were parted
	}
	if r.returned++; !r.cutOff() {
		r.responders = r.responders[:0] // they say nothing of the next partition
	} else if !slices.Contains(r.responders, from) {
		r.responders = slices.Insert(r.responders[:min(len(r.responders), maxResponders-1)], 0, from)
	}
	return true
}

package votes

import (
	"math"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

const (
	// A node tells that its uplink is full for fullTerm after it has had no room for others' votes: longer than the usual time between two blocks.
	fullTerm = Window
	// A voter cuts its rate to backoffShare, at most once in a fullTerm, which the relays need to show the effect.
	backoffShare = 0.5
	// It then regains backoffGain of its rate a second. More fills the relays again sooner, and less refuses more casts.
	backoffGain = 0.02
)

// backoff slows the node's loud keys while the relays have no room for the network's votes. A relay acks a handoff before it knows that,
// so neither the acks nor the echo hold a voter back enough. A few full relays are routed around, and change nothing here.
//
// Invariant: it takes over two thirds of the polled peers to lower the limit, which is never below a key's urgent votes.
type backoff struct {
	env    *env.Env
	caster *caster
	// voters counts the keys that have lately voted.
	voters func() int
	// reports are the answers of the latest pollSample peers.
	reports []fullReport
	// At cutAt the limit became cutTo, or that is zero.
	cutAt env.Time
	cutTo float64
	// canvass polls peers other than some at once. That may next be done at canvassAt.
	canvass   func(except []*peer.Peer)
	canvassAt env.Time
}

type fullReport struct {
	from *peer.Peer
	at   env.Time
	full bool
}

// limit returns the votes a second that one key may cast. It is usually infinite.
func (b *backoff) limit() float64 {
	if b.cutTo == 0 {
		return math.Inf(1)
	}
	return b.cutTo * math.Exp(backoffGain*(b.env.Now()-b.cutAt).Seconds())
}

// told takes a peer's answer to a poll.
func (b *backoff) told(from *peer.Peer, full bool) {
	now := b.env.Now()
	b.reports = slices.DeleteFunc(b.reports, func(old fullReport) bool { return old.from == from || now-old.at > 2*fullTerm })
	b.reports = env.AppendLatest(b.reports, pollSample, fullReport{from, now, full})
	switch {
	case len(b.caster.voters) == 0, b.cutTo > 0 && now < b.cutAt+fullTerm:
	case full && b.mostAreFull():
		// A key that casts under its equal share of the network's votes need not slow down at first.
		share := b.caster.intake.load.meanRate / float64(max(b.voters(), 1))
		b.cutAt, b.cutTo = now, max(backoffShare*min(max(b.caster.loudest(), share), b.limit()), urgentRate)
	case full && now >= b.canvassAt && b.caster.loudest() > urgentRate: // the usual polls take so long to meet a quorum that votes are lost meanwhile
		b.canvassAt = now + idlePoll
		b.canvass(b.current())
	case b.cutTo > 0 && b.limit() > 2*b.caster.loudest() && now > b.cutAt+2*fullTerm: // a later burst is to find no limit
		b.cutTo = 0
	}
}

// current returns the peers that would give the same report again.
func (b *backoff) current() (peers []*peer.Peer) {
	for _, report := range b.reports {
		if age := b.env.Now() - report.at; age < idlePoll || report.full && age < fullTerm {
			peers = append(peers, report.from)
		}
	}
	return peers
}

// mostAreFull weighs the reports. A node whose own uplink is full gets few polls through, and goes by those.
func (b *backoff) mostAreFull() bool {
	relay, full := b.caster.outbox.relay, 0
	for _, report := range b.reports {
		if report.full {
			full++
		}
	}
	if relay.full() {
		return full >= quorumOf(len(b.reports))
	}
	return full >= quorumOf(len(relay.interest.holders()))
}

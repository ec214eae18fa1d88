package chain

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	checkRetry = 500 * time.Millisecond
	// A check is dropped, and counts for nothing, after this many requests in a row without an answer.
	checkTries = 6
	// A claim is refuted once its peer has answered this often without naming a block to fetch.
	refuteAfter = 3
)

// check compares this node's blocks with what one peer held when it was asked. The target stands
// still, so a node can reach it however fast new blocks come.
type check struct {
	peer     *peer.Peer
	survey   *wire.Survey // nil once it is answered to its end
	ready    bool
	claims   []claim
	asked    env.Time
	unheeded int // requests since the last answer
}

// claim is a head that goes beyond this node's.
type claim struct {
	log    *log
	head   wire.Head
	barren int // answers in a row that led to nothing
	// disproved is set when other peers deny that history begins as late as the head says.
	disproved bool
}

// addChecks starts up to n more checks, and returns how many it started.
func (c *Chain) addChecks(n int) (started int) {
	r := &c.readiness
	if n <= 0 {
		return 0
	}
	for _, p := range c.sample(c.contacts(), n, func(p *peer.Peer) bool { return c.checkWith(p) != nil }) {
		k := &check{peer: p, survey: &wire.Survey{Nonce: c.Env.Rand.Uint32() | 1}}
		r.checks = append(r.checks, k)
		c.sendSurvey(k)
		started++
	}
	return started
}

func (c *Chain) checkWith(p *peer.Peer) *check {
	for _, k := range c.readiness.checks {
		if k.peer == p {
			return k
		}
	}
	return nil
}

func (c *Chain) sendSurvey(k *check) {
	k.asked = c.Env.Now()
	k.unheeded++
	c.Uplink.Send(k.peer, wire.Control, k.survey)
}

// onSurveyed takes one page of the answer to a survey.
func (c *Chain) onSurveyed(from *peer.Peer, m *wire.Heads) {
	k := c.checkWith(from)
	if k == nil || k.survey == nil || k.survey.Nonce != m.Nonce {
		return
	}
	for _, h := range m.Heads {
		l := c.logNamed(h.Producer)
		if l != nil && h.Top <= maxSeq && !slices.ContainsFunc(k.claims, func(other claim) bool { return other.log == l }) {
			k.claims = append(k.claims, claim{log: l, head: h})
		}
	}
	k.ready, k.unheeded, k.asked = m.Ready, 0, c.Env.Now()
	// Pages advance by this node's own list of producers, so a survey ends.
	next, _ := slices.BinarySearchFunc(c.logs, m.Next, compareName)
	if m.Next <= k.survey.From || next == len(c.logs) {
		k.survey = nil
		c.readiness.timer.Within(0)
		return
	}
	k.survey = &wire.Survey{Nonce: m.Nonce + 2, From: c.logs[next].name}
	c.sendSurvey(k)
}

// onListed notes that a peer has answered a List to its end.
func (c *Chain) onListed(from *peer.Peer, l *log) {
	k := c.checkWith(from)
	if k == nil || k.survey != nil {
		return
	}
	k.unheeded = 0
	for i := range k.claims {
		// While the start of history is in question, an empty answer may be true.
		if claim := &k.claims[i]; claim.log == l && (claim.head.Start <= l.through+1 || claim.disproved) {
			claim.barren++
		}
	}
}

// onDisproved notes that a poll did not bear out a later start of history. Unless it was denied, the
// peers that were asked did not know, and the claims to it stand a little longer.
func (c *Chain) onDisproved(l *log, denied bool) {
	for _, k := range c.readiness.checks {
		for i := range k.claims {
			if claim := &k.claims[i]; claim.log == l {
				claim.barren++
				claim.disproved = denied
			}
		}
	}
}

// runChecks moves each check on, drops those whose peers have fallen silent, and counts the rest.
func (c *Chain) runChecks() (t tally) {
	r, now := &c.readiness, c.Env.Now()
	r.checks = slices.DeleteFunc(r.checks, func(k *check) bool {
		return k.peer.Gone || k.unheeded >= checkTries && now-k.asked >= checkRetry
	})
	for _, k := range r.checks {
		retry := now-k.asked >= checkRetry+k.peer.RTT
		if k.survey != nil {
			if retry {
				c.sendSurvey(k)
			}
			if t.waiting++; k.unheeded == 1 && !k.peer.Suspect() && r.first == env.Never {
				t.fresh++
			}
			continue
		}
		c.runClaims(k, retry)
		if k.ready {
			t.promised++
		}
		if len(k.claims) == 0 {
			if t.settled++; k.ready {
				t.ready++
			}
			continue
		}
		t.open++
		if slices.ContainsFunc(k.claims, func(claim claim) bool {
			next := claim.log.through + 1
			return claim.head.Start > next && !claim.log.owes(next, next)
		}) {
			t.lost++
		}
		if slices.ContainsFunc(k.claims, func(claim claim) bool { return claim.log.key == c.self }) {
			t.own++
		}
	}
	return t
}

// runClaims drops the claims that are met or refuted and, if retry, asks again about the others.
func (c *Chain) runClaims(k *check, retry bool) {
	asked := false
	k.claims = slices.DeleteFunc(k.claims, func(claim claim) bool {
		l := claim.log
		if l.owes(l.floor, claim.head.Top) {
			return l.unlisted
		}
		return l.unlisted || l.through >= claim.head.Top || claim.barren >= refuteAfter && l.poll == nil
	})
	for i := range k.claims {
		claim := &k.claims[i]
		l := claim.log
		switch {
		case l.owes(l.floor, claim.head.Top):
			claim.barren = 0
			if next := l.through + 1; claim.head.Start > next {
				c.inquire(l, next, k.peer)
			}
		case retry && c.pursue(l, k.peer, claim.head):
			asked = true
		case retry && l.poll == nil && claim.head.Start <= l.through+1:
			claim.barren++ // there is nothing to ask for that this node would take
		}
	}
	if retry {
		k.asked = c.Env.Now()
	}
	if asked {
		k.unheeded++
	}
}

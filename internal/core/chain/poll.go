package chain

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/core/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// pollWait is how long a poll that has an answer waits for the others. Longer misses fewer on a lossy link, and makes
// a contact that has just died delay the next block for longer.
const pollWait = 3 * time.Second

// poll asks all contacts and private peers which body of a number they stand by. A sentry may have been cut off together with its private
// peer, so it answers that peer with the result of a poll of its own.
type poll struct {
	seq        uint64
	nonce      uint32
	began, due env.Time
	ended      bool
	from       *peer.Peer // the private peer for which a sentry runs it, or nil
	// choices has the answers, by peer. The hash is zero if the peer has no version.
	choices map[ident.Key]ident.Hash
	// known is how many bodies the key was known to have signed when the poll began. A further one makes a new poll.
	known int
}

// passedPoll is the poll that a sentry runs for a private peer.
type passedPoll struct {
	*poll
	log    *log
	theirs uint32 // the peer's nonce
}

func (c *Chain) newPoll(seq uint64) *poll {
	return &poll{seq: seq, nonce: c.Env.Rand.Uint32()>>11 | 1, began: c.Env.Now(), choices: map[ident.Key]ident.Hash{}}
}

// votes returns how many peers stand by a body. The poll may be nil.
func (poll *poll) votes(hash ident.Hash) (n int) {
	if poll == nil {
		return 0
	}
	for _, choice := range poll.choices {
		n += one(choice == hash)
	}
	return n
}

// leader returns the body that most peers stand by, or zero if none has one. The poll may be nil.
func (poll *poll) leader() (leader ident.Hash) {
	if poll == nil {
		return leader
	}
	votes := map[ident.Hash]int{}
	for _, choice := range poll.choices {
		votes[choice] += one(choice != ident.Hash{})
	}
	for hash, n := range votes {
		if cmp.Or(cmp.Compare(n, votes[leader]), bytes.Compare(hash[:], leader[:])) > 0 {
			leader = hash
		}
	}
	return leader
}

// pollees returns the peers that a poll asks.
func (c *Chain) pollees(poll *poll) []*peer.Peer {
	return slices.DeleteFunc(slices.Concat(c.contacts(), c.Table.Private()), func(p *peer.Peer) bool { return p == poll.from })
}

// runPoll repeats the question to the peers that have yet to answer, and reports whether the poll has ended.
// Waiting ends it only once somebody has answered.
func (c *Chain) runPoll(l *log, poll *poll) (ended bool) {
	if poll.ended {
		return true
	}
	now, wait := c.Env.Now(), pollWait
	if c.Table.BehindSentries() {
		wait += tickEvery // each has a poll of its own to end
	}
	awaited := slices.DeleteFunc(c.pollees(poll), func(to *peer.Peer) bool {
		_, heard := poll.choices[to.Key]
		return heard || to.Gone
	})
	inTouch := len(c.contacts()) > 0 || c.Ready() && !c.Table.BehindSentries() // it may be the only public node
	poll.ended = inTouch && len(awaited) == 0 || len(poll.choices) > 0 && now-poll.began >= wait
	if !poll.ended && now >= poll.due {
		poll.due = now + listRetry
		for _, to := range awaited {
			c.Uplink.Send(to, wire.Control, &wire.List{Producer: l.name, Nonce: poll.nonce, Poll: true, Spans: []wire.Span{{First: poll.seq, Last: poll.seq}}})
		}
	}
	return poll.ended
}

// choice returns the body of a number that this node stands by, or zero. While it holds any, that is the one for which
// it gives receipts. After that it goes by what pruning has left.
func (c *Chain) choice(l *log, seq uint64) ident.Hash {
	if h := c.Store.Preferred(l.key, seq); h != nil {
		return h.Hash
	}
	if seq >= l.base {
		return ident.Hash{} // a header without its block may be one that was rejected
	}
	return hashAt(seq, c.keptAt(l)...)
}

// keptAt returns what the node keeps of blocks that have expired, the best evidence first.
func (c *Chain) keptAt(l *log) []store.Position {
	latest, base := c.latest(l), *cmp.Or(l.newBase, new(c.Store.BeginsAfter(l.key)))
	if latest != nil && latest.Replaces {
		return []store.Position{positionOf(latest), base}
	}
	return []store.Position{base, positionOf(latest)}
}

// answersPoll takes a List that is a poll, and reports whether it has dealt with it. Otherwise the headers are the answer.
func (c *Chain) answersPoll(from *peer.Peer, m *wire.List) bool {
	l := c.logNamed(m.Producer)
	if l == nil || len(m.Spans) != 1 {
		return false
	}
	seq := m.Spans[0].First
	if slices.Contains(c.Table.Private(), from) {
		i := slices.IndexFunc(c.passedPolls, func(p passedPoll) bool { return p.from == from && p.log == l && p.theirs == m.Nonce })
		if i < 0 {
			c.passedPolls = env.AppendLatest(c.passedPolls, maxTracked, passedPoll{c.newPoll(seq), l, m.Nonce})
			i = len(c.passedPolls) - 1
			c.passedPolls[i].from = from
		}
		c.passPoll(c.passedPolls[i])
		return true
	}
	if seq >= l.base {
		return false
	}
	c.answer(from, &wire.Choice{Producer: l.name, Nonce: m.Nonce, Hash: c.choice(l, seq)})
	return true
}

// passPoll takes a sentry's poll for a private peer a step on, and answers once it has ended. The peer repeats its List.
func (c *Chain) passPoll(p passedPoll) {
	if c.runPoll(p.log, p.poll) {
		c.answer(p.from, &wire.Choice{Producer: p.log.name, Nonce: p.theirs, Hash: cmp.Or(p.leader(), c.choice(p.log, p.seq))})
	}
}

// listedChoice returns the body that a listing of one number stands by. Versions are listed in the order of their saves.
func listedChoice(entries []wire.Entry) (hash ident.Hash) {
	youngest := uint64(math.MaxUint64)
	for i, e := range entries {
		switch age := uint64(e.AgeMs) + uint64(e.DownMs); {
		case e.Bare: // it may be of a block that was rejected
		case e.Header.Replaces && age <= youngest:
			hash, youngest = e.Header.Hash, age
		case i == 0:
			hash = e.Header.Hash
		}
	}
	return hash
}

// noteChoice takes a contact's answer to a poll, if it is one. Of a long listing only the first datagram counts.
func (c *Chain) noteChoice(from *peer.Peer, m *wire.Choice) {
	l := c.logNamed(m.Producer)
	if l == nil || m.Nonce == 0 {
		return
	}
	takes := func(poll *poll) bool {
		_, heard := poll.choices[from.Key]
		return poll.nonce == m.Nonce && !poll.ended && !heard && slices.Contains(c.pollees(poll), from)
	}
	for _, passed := range c.passedPolls {
		if passed.log == l && takes(passed.poll) {
			passed.choices[from.Key] = m.Hash
			c.passPoll(passed)
		}
	}
	if p := c.publisher(l.key); p != nil {
		if i := slices.IndexFunc(p.polls, takes); i >= 0 {
			p.polls[i].choices[from.Key] = m.Hash
			c.reviewer.Within(reviewSoon)
		}
	}
}

package chain

import (
	"bytes"
	"cmp"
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

// poll asks all contacts which body of a number they stand by. A sentry may have been cut off together with its private
// peer, so it answers that peer with the result of a poll of its own.
type poll struct {
	seq        uint64
	nonce      uint32
	began, due env.Time
	ended      bool
	// choices has the answers, by peer. The hash is zero if the peer has no version.
	choices map[ident.Key]ident.Hash
	// known is how many bodies the key was known to have signed when the poll began. A further one makes a new poll.
	known int
}

// passedPoll is the poll that a sentry runs for a private peer.
type passedPoll struct {
	*poll
	from   *peer.Peer
	theirs wire.Poll
}

func (c *Chain) newPoll(seq uint64) *poll {
	return &poll{seq: seq, nonce: c.Env.Rand.Uint32(), began: c.Env.Now(), choices: map[ident.Key]ident.Hash{}}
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

// runPoll repeats the question to the contacts that have yet to answer, and reports whether the poll has ended.
// Waiting ends it only once somebody has answered.
func (c *Chain) runPoll(l *log, poll *poll) (ended bool) {
	if poll.ended {
		return true
	}
	now, wait := c.Env.Now(), pollWait
	if c.Table.BehindSentries() {
		wait += tickEvery // each has a poll of its own to end
	}
	awaited := slices.DeleteFunc(slices.Clone(c.contacts()), func(to *peer.Peer) bool {
		_, heard := poll.choices[to.Key]
		return heard || to.Gone || !to.Abilities.Reads(wire.TypePoll)
	})
	inTouch := len(c.contacts()) > 0 || c.Network.Confirmations == 0
	poll.ended = inTouch && len(awaited) == 0 || len(poll.choices) > 0 && now-poll.began >= wait
	if !poll.ended && now >= poll.due {
		poll.due = now + listRetry
		for _, to := range awaited {
			c.Uplink.Send(to, wire.Control, &wire.Poll{Producer: l.name, Nonce: poll.nonce, Seq: poll.seq})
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

func (c *Chain) onPoll(from *peer.Peer, m *wire.Poll) {
	reply := &wire.Choice{Producer: m.Producer, Nonce: m.Nonce}
	switch l := c.logNamed(m.Producer); {
	case l == nil:
	case slices.Contains(c.Table.Private(), from):
		c.passPoll(from, l, m)
		return
	default:
		reply.Hash = c.choice(l, m.Seq)
	}
	c.answer(from, reply)
}

// passPoll takes a sentry's poll for a private peer a step on, and answers once it has ended. The peer repeats its Poll.
func (c *Chain) passPoll(from *peer.Peer, l *log, m *wire.Poll) {
	i := slices.IndexFunc(c.passedPolls, func(p passedPoll) bool { return p.from == from && p.theirs == *m })
	if i < 0 {
		c.passedPolls = env.AppendLatest(c.passedPolls, maxTracked, passedPoll{c.newPoll(m.Seq), from, *m})
		i = len(c.passedPolls) - 1
	}
	if poll := c.passedPolls[i].poll; c.runPoll(l, poll) {
		c.answer(from, &wire.Choice{Producer: m.Producer, Nonce: m.Nonce, Hash: cmp.Or(poll.leader(), c.choice(l, m.Seq))})
	}
}

func (c *Chain) onChoice(from *peer.Peer, m *wire.Choice) {
	l := c.logNamed(m.Producer)
	if l == nil || !slices.Contains(c.contacts(), from) {
		c.Env.Count("drop_choice_not_awaited")
		return
	}
	awaits := func(poll *poll) bool { return poll.nonce == m.Nonce && !poll.ended }
	if i := slices.IndexFunc(c.passedPolls, func(p passedPoll) bool { return p.theirs.Producer == m.Producer && awaits(p.poll) }); i >= 0 {
		passed := c.passedPolls[i]
		passed.choices[from.Key] = m.Hash
		c.passPoll(passed.from, l, &passed.theirs)
		return
	}
	if p := c.publisher(l.key); p != nil {
		if i := slices.IndexFunc(p.polls, awaits); i >= 0 {
			p.polls[i].choices[from.Key] = m.Hash
			c.reviewer.Within(reviewSoon)
			return
		}
	}
	c.Env.Count("drop_choice_not_awaited")
}

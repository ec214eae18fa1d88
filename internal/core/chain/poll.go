package chain

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// pollWait is how long a poll that most have answered waits for the others. Longer misses fewer on a lossy link, and makes
// a contact that has just died delay the next block for longer.
const pollWait = 3 * time.Second

// What an answer counts. Nodes that join later must not outvote those that gave receipts, and one liar must not outvote
// all who joined later. A sentry's 16 private peers give no receipts, and are often cut off with it, so they only break a tie.
const (
	privateWeight    = 1
	secondhandWeight = 32
	firsthandWeight  = 4 * secondhandWeight
)

// poll asks all contacts and private peers which body of a number they stand by. A sentry may have been cut off together with its private
// peer, so it answers that peer with the result of a poll of its own.
type poll struct {
	seq        uint64
	nonce      uint32
	began, due env.Time
	ended      bool
	from       *peer.Peer // the private peer for which a sentry runs it, or nil
	// choices has the answers, by peer. The hash is zero if the peer has no version.
	choices map[ident.Key]*wire.Choice
	// private has the private peers among those that have answered.
	private []ident.Key
	// known is how many versions the key was known to have signed when the poll began. A further one makes a new poll.
	known int
}

// passedPoll is the poll that a sentry runs for a private peer.
type passedPoll struct {
	*poll
	log    *log
	theirs uint32 // the peer's nonce
}

func (c *Chain) newPoll(seq uint64) *poll {
	return &poll{seq: seq, nonce: c.Env.Rand.Uint32()>>11 | 1, began: c.Env.Now(), choices: map[ident.Key]*wire.Choice{}}
}

// weightOf returns how much a node's answer counts.
func (poll *poll) weightOf(key ident.Key) int {
	switch {
	case slices.Contains(poll.private, key):
		return privateWeight
	case poll.choices[key].Secondhand:
		return secondhandWeight
	}
	return firsthandWeight
}

// weigh returns the weight of the answers that match. The poll may be nil.
func (poll *poll) weigh(match func(*wire.Choice) bool) (weight int) {
	if poll == nil {
		return 0
	}
	for key, choice := range poll.choices {
		weight += one(match(choice)) * poll.weightOf(key)
	}
	return weight
}

// votes returns the weight of the peers that stand by a body.
func (poll *poll) votes(hash ident.Hash) int {
	return poll.weigh(func(choice *wire.Choice) bool { return choice.Hash == hash })
}

// votesFor returns the weight of the peers that stand by a body, and name no other lineage for it.
func (poll *poll) votesFor(hash ident.Hash, lineage block.Ref) int {
	return poll.weigh(func(choice *wire.Choice) bool {
		return choice.Hash == hash && cmp.Or(choice.Lineage, lineage) == lineage
	})
}

// lineageOf returns the lineage that most of the peers which stand by a body name, or zero.
func (poll *poll) lineageOf(hash ident.Hash) (best block.Ref) {
	for _, choice := range poll.choices {
		better := cmp.Or(cmp.Compare(poll.votesFor(hash, choice.Lineage), poll.votesFor(hash, best)), cmp.Compare(choice.Lineage, best))
		if choice.Hash == hash && better > 0 {
			best = choice.Lineage
		}
	}
	return best
}

// leader returns the body that most peers stand by, and the weight of the next best. The body is zero if no peer
// has one, or two are level. The poll may be nil.
func (poll *poll) leader() (leader ident.Hash, second int) {
	if poll == nil {
		return leader, 0
	}
	votes := map[ident.Hash]int{}
	for key, choice := range poll.choices {
		votes[choice.Hash] += one(choice.Hash != ident.Hash{}) * poll.weightOf(key)
	}
	most := 0
	for hash, weight := range votes {
		second = max(second, min(most, weight))
		if weight > most {
			leader, most = hash, weight
		}
	}
	if most == second {
		return ident.Hash{}, second
	}
	return leader, second
}

// publicAnswers returns how many of the answers are not from private peers.
func (poll *poll) publicAnswers() int { return len(poll.choices) - len(poll.private) }

// decided reports whether a poll can end without the answers of some silent peers. They may be the other side of a partition.
func (c *Chain) decided(poll *poll, silent int) bool {
	waited := c.Env.Now() - poll.began
	if c.Table.BehindSentries() {
		return len(poll.choices) > 0 && waited >= pollWait+tickEvery // each answers with a poll that it has decided
	}
	if c.Network.Confirmations == 0 {
		return waited >= pollWait // it needs no peer to publish
	}
	leader, second := poll.leader()
	safe := second == 0 || leader != ident.Hash{} && poll.votes(leader)-second > silent*firsthandWeight
	answered := poll.publicAnswers() - one(poll.from != nil) // a sentry's own choice does not show that it is in touch
	return waited >= pollWait && answered > silent && (safe || waited >= goneAfter)
}

// pollees returns the peers that a poll asks.
func (c *Chain) pollees(poll *poll) []*peer.Peer {
	return slices.DeleteFunc(slices.Concat(c.contacts(), c.Table.Private()), func(p *peer.Peer) bool { return p == poll.from })
}

// runPoll repeats the question to the peers that have yet to answer, and reports whether the poll has ended.
func (c *Chain) runPoll(l *log, poll *poll) (ended bool) {
	if poll.ended {
		return true
	}
	now := c.Env.Now()
	awaited := slices.DeleteFunc(c.pollees(poll), func(to *peer.Peer) bool {
		_, heard := poll.choices[to.Key]
		return heard || to.Gone
	})
	inTouch := len(c.contacts()) > 0 || c.Ready() && !c.Table.BehindSentries() // it may be the only public node
	// A sentry speaks for the network only with as many choices as confirm a block. Fewer may be cut off together.
	enough := poll.from == nil || poll.publicAnswers() >= c.Network.Confirmations
	silent := count(awaited, func(p *peer.Peer) bool { return !slices.Contains(c.Table.Private(), p) })
	poll.ended = enough && (inTouch && len(awaited) == 0 || c.decided(poll, silent))
	if !poll.ended && now >= poll.due {
		poll.due = now + listRetry
		for _, to := range awaited {
			c.Uplink.Send(to, wire.Control, &wire.List{Producer: l.name, Nonce: poll.nonce, Poll: true, Spans: []wire.Span{{First: poll.seq, Last: poll.seq}}})
		}
	}
	return poll.ended
}

// choice returns the version of a number that this node stands by. While it holds any, that is the one for which
// it gives receipts. After that it goes by what pruning has left.
func (c *Chain) choice(l *log, seq uint64, nonce uint32) *wire.Choice {
	choice := &wire.Choice{Producer: l.name, Nonce: nonce}
	if h := c.Store.Preferred(l.key, seq); h != nil {
		choice.Hash, choice.Lineage = h.Hash, h.Lineage()
		p := c.publisher(l.key)
		confirmed := p != nil && c.knownConfirmed(p, h)
		choice.Secondhand = !h.Replaces && !confirmed && c.Store.Secondhand(l.key, seq, lateAfter)
	} else if seq < l.base { // above it, a header without its block may be one that was rejected
		choice.Hash = hashAt(seq, c.keptAt(l)...)
	}
	return choice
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
			c.passedPolls[i].choices[c.self] = c.choice(l, seq, 0) // it may be one of the replicas
		}
		c.passPoll(c.passedPolls[i])
		return true
	}
	choice := c.choice(l, seq, m.Nonce)
	if seq >= l.base && !choice.Secondhand {
		return false
	}
	c.answer(from, choice)
	return true
}

// passPoll takes a sentry's poll for a private peer a step on, and answers once it has ended. The peer repeats its List.
func (c *Chain) passPoll(p passedPoll) {
	if !c.runPoll(p.log, p.poll) {
		return
	}
	hash, _ := p.leader()
	c.answer(p.from, &wire.Choice{Producer: p.log.name, Nonce: p.theirs, Hash: hash, Lineage: p.lineageOf(hash)})
}

// listedChoice returns the version that a listing of one number stands by. Versions are listed in the order of their saves.
// A peer that saved a challenger of this node's replacement before any replacement may have helped to confirm it.
func (c *Chain) listedChoice(m *wire.Headers) *wire.Choice {
	var chosen *block.Header
	youngest := uint64(math.MaxUint64)
	for i := range m.Entries {
		e := &m.Entries[i]
		if !e.Bare && (chosen == nil || !chosen.Replaces) && c.challenges(&e.Header) {
			chosen = &e.Header
			break
		}
		switch age := uint64(e.AgeMs) + uint64(e.DownMs); {
		case e.Bare: // it may be of a block that was rejected
		case e.Header.Replaces && age <= youngest:
			chosen, youngest = &e.Header, age
		case i == 0:
			chosen = &e.Header
		}
	}
	choice := &wire.Choice{Producer: m.Producer, Nonce: m.Nonce}
	if chosen != nil {
		choice.Hash, choice.Lineage = chosen.Hash, chosen.Lineage()
	}
	return choice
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
	take := func(poll *poll) {
		poll.choices[from.Key] = new(*m)
		if slices.Contains(c.Table.Private(), from) {
			poll.private = append(poll.private, from.Key)
		}
	}
	for _, passed := range c.passedPolls {
		if passed.log == l && takes(passed.poll) {
			take(passed.poll)
			c.passPoll(passed)
		}
	}
	if p := c.publisher(l.key); p != nil {
		if i := slices.IndexFunc(p.polls, takes); i >= 0 {
			take(p.polls[i])
			c.reviewer.Within(reviewSoon)
		}
	}
}

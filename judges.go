package larkcast

import (
	"cmp"
	"context"
	"time"

	"github.com/larkcast/larkcast/internal/host/health"
	"github.com/larkcast/larkcast/internal/host/verdicts"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Verdict is an application's answer to something that a peer offers.
type Verdict = judge.Verdict

// The verdicts.
const (
	// Accept lets the node relay and deliver it.
	Accept = judge.Accept
	// Reject keeps it off this node. Once an accepted block follows a rejected one, that
	// comes as an [EventRejected].
	Reject = judge.Reject
	// NotYet is Reject for now: the node asks again shortly.
	NotYet = judge.NotYet
)

// The default and the limit of [Judges.Parallel].
const (
	DefaultJudgeParallel = 16
	MaxJudgeParallel     = 64
)

const (
	// votePatience is how long a batch of votes waits for its verdicts. Those that are later go on by themselves.
	votePatience = 50 * time.Millisecond
	// The longest pauses before a judge sees a deferred item again. A node that catches up may wait for each block
	// in turn, while deferred votes come by the thousand.
	blockPause, votePause = 50 * time.Millisecond, time.Second
	// judgedSlab is the memory that a vote holds on to if a judge keeps it.
	judgedSlab = 4 << 10
)

// Judges decide what a node relays and delivers, and may be slow. Each gets up to 64 items whose signatures hold, and
// returns one verdict for each, in order. It must be safe for concurrent use, and may call the node.
//
// Its context ends after 2 s. An error, or a wrong number of verdicts, means [NotYet] for the whole batch, and
// gives the status the note judge_failing. Calls of over 100 ms give it slow_judge.
// Batches come in no order, and an item may come again.
type Judges struct {
	// Blocks, if set, is the batch form of [Config.JudgeBlock].
	Blocks func(context.Context, []Block) ([]Verdict, error)
	// Votes, if set, is the batch form of [Config.JudgeVote].
	Votes func(context.Context, []Vote) ([]Verdict, error)
	// Unsealed has the judge of blocks, in either form, asked about a block that is still being built ([Node.Begin]), which
	// has a Size of 0 and no Hash. If it accepts that, the node takes and relays the bytes before the seal, so a large block
	// arrives several times sooner. It is off because a judge may not expect such a block. Turn it on wherever producers
	// stream, once the judge does. A node with no judge needs no setting. See journal/streamed-publish.md.
	Unsealed bool
	// Parallel is the most calls to each at once: [DefaultJudgeParallel] if 0, and up to [MaxJudgeParallel].
	Parallel int
}

func (c Config) checkJudges() error {
	switch j := c.Judges; {
	case j.Parallel < 0 || j.Parallel > MaxJudgeParallel:
		return errorOf(ErrInvalid, "judge_parallel is %d: give 1 to %d, or 0 for %d", j.Parallel, MaxJudgeParallel, DefaultJudgeParallel)
	case j.Blocks != nil && c.JudgeBlock != nil:
		return errorOf(ErrInvalid, "blocks have two judges: set Judges.Blocks or JudgeBlock")
	case j.Votes != nil && (c.JudgeVote != nil || c.ValidateVote != nil):
		return errorOf(ErrInvalid, "votes have two judges: with Judges.Votes, leave out JudgeVote and ValidateVote")
	}
	return nil
}

// newVerdicts returns the queue of one of [Config.Judges], whose faults the status then shows.
func newVerdicts[K comparable, T any](n *Node, what string, c verdicts.Config[K, T]) *verdicts.Queue[K, T] {
	c.Parallel = cmp.Or(n.config.Judges.Parallel, DefaultJudgeParallel)
	queue := verdicts.New(n.life, c)
	n.judges = append(n.judges, health.Judge{Of: what, Fault: queue.Fault, Down: queue.Down, Fails: queue.Fails})
	return queue
}

// judgeBlocks returns the core's form of the application's judge of blocks, or nil if it has none.
func (n *Node) judgeBlocks() func(*block.Header) Verdict {
	ask := n.askAboutBlocks()
	if ask == nil || n.config.Judges.Unsealed {
		return ask
	}
	return func(h *block.Header) Verdict {
		if h.Version == block.Hint {
			return Reject
		}
		return ask(h)
	}
}

func (n *Node) askAboutBlocks() func(*block.Header) Verdict {
	if one := n.config.JudgeBlock; one != nil {
		inline := verdicts.NewInline(func(h block.Header) Verdict {
			defer n.calls.Ended(health.BlockJudge, time.Now())
			if verdict := one(blockOf(&h, nil)); verdict <= NotYet {
				return verdict
			}
			return Reject
		})
		n.judges = append(n.judges, health.Judge{Of: "blocks", Fault: inline.Fault})
		return func(h *block.Header) Verdict { return inline.Ask(*h) }
	}
	if n.config.Judges.Blocks == nil {
		return nil
	}
	queue := newVerdicts(n, "blocks", verdicts.Config[block.Header, Block]{
		Judge: timedJudge(&n.calls, health.BlockJudge, n.config.Judges.Blocks), LongestPause: blockPause, Signer: func(h block.Header) ident.Key { return h.Producer },
		Answered: func() { _ = n.driver.Do(func() { n.core.Chain.VerdictsCame() }) }, // a closed node needs none
	})
	return func(h *block.Header) Verdict {
		verdict := queue.Ask([]block.Header{*h}, func(int) Block { return blockOf(h, nil) }, 0)[0]
		if verdict == NotYet && !queue.Defers(*h) {
			return judge.Pending // a start may do without a deferred block, but only on the judge's own word
		}
		return verdict
	}
}

// judgeVotes is judgeBlocks for votes. The core makes one call at a time.
func (n *Node) judgeVotes() func([]*wire.Vote) []Verdict {
	var copier voteCopier
	copyOf := func(v *wire.Vote) Vote {
		copier.reserve(copySize(n.ballots.domain, v), judgedSlab)
		return copier.copy(n.ballots.domain, v)
	}
	if n.config.JudgeVote != nil || n.config.ValidateVote != nil {
		return judge.Each(func(v *wire.Vote) Verdict {
			defer n.calls.Ended(health.VoteJudge, time.Now())
			return n.config.judgeVote(copyOf(v))
		})
	}
	if n.config.Judges.Votes == nil {
		return nil
	}
	type name struct {
		voter ident.Key
		id    ident.Hash
	}
	queue := newVerdicts(n, "votes", verdicts.Config[name, Vote]{
		Judge: timedJudge(&n.calls, health.VoteJudge, n.config.Judges.Votes), LongestPause: votePause, Signer: func(v name) ident.Key { return v.voter },
	})
	return func(votes []*wire.Vote) []Verdict {
		ids := make([]name, len(votes))
		for i, v := range votes {
			ids[i] = name{v.Voter, v.ID}
		}
		answers := queue.Ask(ids, func(i int) Vote { return copyOf(votes[i]) }, votePatience)
		for i, verdict := range answers {
			if verdict == judge.Pending {
				answers[i] = NotYet // a deferred vote keeps its duty to be relayed
			}
		}
		return answers
	}
}

func (c *Config) judgeVote(vote Vote) Verdict {
	switch {
	case c.ValidateVote != nil && !c.ValidateVote(vote):
		return Reject
	case c.JudgeVote != nil:
		return c.JudgeVote(vote)
	}
	return Accept
}

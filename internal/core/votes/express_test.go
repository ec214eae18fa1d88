package votes

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// listOnly makes some nodes the only voters.
func listOnly(nodes func(*world) []*node) func(*world) {
	return func(w *world) {
		var keys []ident.Key
		for _, n := range nodes(w) {
			keys = append(keys, n.self)
		}
		w.network = network.New("test", 3, nil, keys)
	}
}

func slowNodes(w *world) []*node { return w.nodes[fastNodes:] }

// urge casts one urgent vote.
func (n *node) urge() string {
	data := n.w.ballot(128)
	n.urges = true
	if err := n.cast(data); err != nil {
		n.w.t.Fatal(err)
	}
	n.urges = false
	return data
}

// signUrgent is sign for an urgent vote.
func (n *node) signUrgent() *wire.Vote {
	v := n.sign(n.w.ballot(128), n.wall())
	v.Rank = 0
	v.Sig = n.w.suite.Sign(n.key, v.AppendSigned(nil, n.voterSet.domain))
	v.Name(n.self, n.voterSet.domain)
	return v
}

func TestAnUrgentVoteReachesTheVotersInTwoHopsAndTheOthersLater(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t, listOnly(slowNodes))
	cast := []string{voters[0].urge()}
	w.run(2*oneWay + 10*time.Millisecond)
	w.expect(voters, cast, 1)
	if !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.got[cast[0]] == 0 }) {
		t.Error("all that do not vote were sent it too")
	}
	w.run(time.Second)
	w.expect(w.nodes, cast, 1)
}

func TestTheExpressGetsRoundAnyOneMuteRelay(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t, listOnly(slowNodes))
	for _, relay := range w.nodes[:fastNodes] {
		relay.filter = func(m wire.Message) wire.Message {
			if m.Type() == wire.TypeVoteExpress {
				return nil
			}
			return m
		}
		cast := []string{voters[0].urge()}
		w.vote(voters, gatheredRate, 2*oneWay+20*time.Millisecond)
		w.expect(voters, cast, 1)
		relay.filter = nil
	}
}

func TestThePushTakesAnUrgentVoteForNoReplay(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t)
	n, vote := w.nodes[0], voters[0].signUrgent()
	n.hear(voters[0], &wire.VoteExpress{Depth: ident.MaxDepth, Votes: []*wire.Vote{vote}})
	w.run(5 * time.Millisecond)
	for _, replay := range []bool{false, true} {
		e := entry{duty: duty{relay: true}}
		if !n.intake.repeated(&e, n.window.find(vote)) || e.duty.replay != replay {
			t.Errorf("the duty is %+v, and replay should be %v", e.duty, replay)
		}
	}
}

func TestANodeThatVotesWithAnotherKeyIsSentUrgentVotes(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t, listOnly(slowNodes))
	n := w.nodes[0]
	n.key, n.self = voters[1].key, voters[1].self
	for _, other := range w.nodes[1:] {
		other.view[n].UpKbit = 1000 // so that it is no relay
	}
	n.urge()
	w.vote(voters[2:], gatheredRate, 2*relaySetMemory)
	cast := []string{voters[0].urge()}
	w.run(2*oneWay + 10*time.Millisecond)
	w.expect([]*node{n}, cast, 1)
}

func TestARelayExpressesOnlyNewUrgentVotesWithinTheirKeysLimit(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t)
	relay, sent := w.nodes[0], map[string]bool{}
	relay.filter = func(m wire.Message) wire.Message {
		if m, ok := m.(*wire.VoteExpress); ok {
			for _, vote := range m.Votes {
				sent[string(vote.Data)] = true
			}
		}
		return m
	}
	offer := func(votes ...*wire.Vote) int {
		clear(sent)
		for _, vote := range votes {
			relay.hear(voters[0], &wire.VoteExpress{Votes: []*wire.Vote{vote}})
		}
		w.run(100 * time.Millisecond)
		return len(sent)
	}
	var flood []*wire.Vote
	for range 10 * urgentRate {
		flood = append(flood, voters[0].signUrgent())
	}
	quiet := voters[1].signUrgent()
	if got := offer(append(flood, quiet)...); got != 2*urgentRate+1 || !sent[string(quiet.Data)] {
		t.Errorf("%d votes were sent on, and the quiet key's: %v", got, sent[string(quiet.Data)])
	}
	if got := offer(quiet, voters[2].sign("not urgent", relay.wall())); got > 0 {
		t.Errorf("%d of a replay and an ordinary vote were sent on", got)
	}
}

func TestWhichVotesAreUrgent(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		votes   int           // after each of four blocks
		after   time.Duration // the block
		flagged bool
		want    int
	}{
		"a validator":        {votes: 2, want: 8},
		"a talkative key":    {votes: 2 * roundVotes, want: roundVotes},
		"a key out of step":  {votes: 1, after: 2 * roundTime},
		"flagged":            {votes: 5, after: 2 * roundTime, flagged: true, want: 20},
		"flagged, over rate": {votes: 3 * urgentRate, flagged: true, want: 4 * urgentRate},
	} {
		w := newWorld(t, 2, 0)
		n, got := w.nodes[0], 0
		for range 4 {
			n.do(n.BlockSaved)
			w.run(c.after)
			for range c.votes {
				n.do(func() {
					vote, err := n.Draft(n.self, []byte("vote"), Terms{Urgent: c.flagged})
					if err != nil {
						t.Fatal(err)
					}
					if urgent(vote) {
						got++
					}
				})
			}
			w.run(3*time.Second - c.after)
		}
		if got != c.want {
			t.Errorf("%s: %d votes are urgent, not %d", name, got, c.want)
		}
	}
}

func TestTheTickOutlastsThePauseBetweenRounds(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t)
	w.run(3 * time.Second)
	if !voters[0].relay.gathering() {
		t.Errorf("the tick is %v", voters[0].load.tick())
	}
}

func TestKeysThatFlagAllTheirVotesLeaveTheExpressToAQuietOne(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := newWorld(t, 2*busyNodes, busyDepth)
	quiet, loud := w.nodes[0], w.nodes[1:]
	for _, n := range loud {
		n.urges = true
	}
	w.trickle(loud, len(loud)*urgentRate, 4*time.Second)
	expressed := w.counted("votes_expressed")
	w.trickle(loud, len(loud)*urgentRate, 100*time.Millisecond)
	if more := w.counted("votes_expressed") - expressed; more > 0 {
		t.Errorf("the loud keys' votes were sent by express %d times", more)
	}
	quiet.do(quiet.BlockSaved) // so that its vote needs no flag
	cast := w.vote([]*node{quiet}, 1000, time.Millisecond)
	w.run(2*oneWay + 10*time.Millisecond)
	w.expect(w.nodes, cast, 1)
}

func TestAKeyThatCastsOtherVotesTooIsAValidatorsIfItAnswersBlocks(t *testing.T) {
	t.Parallel()
	const blocks, interval, gap = 1000, 3 * time.Second, 200 * time.Millisecond
	for _, answers := range []bool{false, true} {
		var u urgency
		random, ballots, others := rand.New(rand.NewPCG(1, 2)), 0, 0
		for block := range time.Duration(blocks) {
			saved := (1 + block) * interval
			now := saved + 10*time.Millisecond
			if answers && u.inStep(now, saved) {
				ballots++
			}
			for now += time.Duration(random.ExpFloat64() * float64(gap)); now < saved+interval; now += time.Duration(random.ExpFloat64() * float64(gap)) {
				if u.inStep(now, saved) {
					others++
				}
			}
		}
		if answers && ballots < blocks-enoughAnswers || !answers && others > blocks/10 {
			t.Errorf("a key that answers: %v. After %d blocks, %d ballots and %d other votes were urgent", answers, blocks, ballots, others)
		}
	}
}

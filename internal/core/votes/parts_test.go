package votes

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func largeVotes(w *world) { w.network.MaxVoteBytes = wire.MaxLargeVote }

// voteSized has random voters cast votes of some sizes in turn. They wait for credit, and none may be refused.
func (w *world) voteSized(voters []*node, sizes []int, rate int, d time.Duration) (cast []string) {
	w.t.Helper()
	for i := range int(float64(rate) * d.Seconds()) {
		data, voter := w.ballot(sizes[i%len(sizes)]), voters[w.rand.IntN(len(voters))]
		for end := w.clock.Now() + MaxWait; !voter.HasCredit(Terms{}) && w.clock.Now() < end; {
			w.run(linePoll)
		}
		if err := voter.cast(data); err != nil {
			w.t.Fatal(err)
		}
		cast = append(cast, data)
		w.run(time.Second / time.Duration(rate))
	}
	return cast
}

// lose has every node lose a share of what it sends.
func (w *world) lose(share float64) {
	for _, n := range w.nodes {
		filter := n.filter
		n.filter = func(m wire.Message) wire.Message {
			if w.rand.Float64() < share {
				return nil
			} else if filter != nil {
				return filter(m)
			}
			return m
		}
	}
}

var mixedSizes = []int{128, MaxSize, MaxSize + 1, 1093, 1094, 3400, 8, wire.MaxLargeVote}

func TestLargeVotesComeWholeAndOnce(t *testing.T) {
	longtest.Only(t)
	for _, c := range []struct {
		nodes, depth, rate int
		loss               float64
	}{{2, 0, 20, 0}, {8, 0, 20, 0.05}, {48, 2, 20, 0.05}, {48, 2, 300, 0.05}, {24, 1, 20, 0.2}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := newWorld(t, c.nodes, c.depth, largeVotes)
			w.lose(c.loss)
			cast := w.voteSized(w.nodes, mixedSizes, c.rate, 4*time.Second)
			w.run(30 * time.Second)
			w.expect(w.nodes, cast, 1)
			for _, n := range w.nodes {
				if n.missed > 0 || n.joiner.bytes != 0 || len(n.joiner.senders) != 0 || n.counted("drop_vote_forged") > 0 {
					t.Fatalf("told of %d missed votes, %d bytes left in joins, counters %v", n.missed, n.joiner.bytes, n.env.Counts())
				}
			}
		})
	}
}

// Three in four of the largest votes lose a part on each hop. Sending them whole again would take four copies.
func TestALostPartCostsOnlyItself(t *testing.T) {
	w := newWorld(t, 32, 1, largeVotes)
	w.lose(0.05)
	cast := w.voteSized(w.nodes, []int{wire.MaxLargeVote}, 10, 10*time.Second)
	w.run(Window)
	w.expect(w.nodes, cast, 1)
	received := 0
	for _, n := range w.nodes {
		received += n.received
	}
	if copies := float64(received) / float64(len(w.nodes)*len(cast)*wire.MaxLargeVote); copies > 1.5 {
		t.Errorf("a node received %.2f copies of each vote", copies)
	}
}

func TestPartsThatADownlinkDropsAreAskedForOnATenthOfIt(t *testing.T) {
	w := newWorld(t, 4, 0, largeVotes, func(w *world) { w.nodes[0].down = 20 * mbit })
	n, asked := w.nodes[0], 0
	n.filter = func(m wire.Message) wire.Message {
		if want, ok := m.(*wire.VotePartWant); ok {
			asked += partsSize(want.Missing)
		}
		return m
	}
	n.choked = 4 * mbit
	w.voteSized(w.nodes[1:], []int{wire.MaxLargeVote}, 50, 10*time.Second)
	if most := n.down * askedShare * 11; asked == 0 || float64(asked) > most {
		t.Errorf("it asked for %d bytes again, of %.0f allowed", asked, most)
	}
}

func TestLargeVotesPassSentriesBothWaysAndFollowGroups(t *testing.T) {
	w := newWorld(t, 24, 0, largeVotes)
	hidden, sentries := w.nodes[0], w.nodes[1:3]
	hidden.hideBehind(sentries)
	for _, n := range w.nodes[3:] {
		n.do(func() { n.Read(false, wire.GroupsOf(1)) })
	}
	w.run(3 * Window)
	w.lose(0.05)
	var read, others []string
	for i := range 100 {
		data := string(rune(i%2)) + w.ballot(3400+i*290)
		if err := w.nodes[i/2%6].cast(data); err != nil {
			t.Fatal(err)
		}
		if w.run(200 * time.Millisecond); i%2 == 1 {
			read = append(read, data)
		} else {
			others = append(others, data)
		}
	}
	w.run(retention)
	w.expect(w.nodes, read, 1)
	w.expect(w.nodes[:3], others, 1)
	spared := 0
	for _, n := range w.nodes[6:] {
		if n.window.narrow() && len(n.got) < len(read)+len(others)/4 {
			spared++
		}
	}
	if spared < 8 {
		t.Errorf("only %d nodes were spared the other group", spared)
	}
}

func TestMaxVoteBytesLimitsOnlyWhatANodeSigns(t *testing.T) {
	w := newWorld(t, 4, 0)
	raised := *w.network
	raised.MaxVoteBytes = 3400
	voter := w.nodes[0]
	voter.do(func() { voter.SetNetwork(&raised) })
	if err := voter.cast(w.ballot(3401)); !errors.Is(err, SizeError{3400}) {
		t.Errorf("one byte over: %v", err)
	}
	cast := w.voteSized(w.nodes[:1], []int{3400}, 1, time.Second)
	w.expect(w.nodes, cast, 1)
}

func TestALargeVoteIsJudgedWholeBeforeItIsRelayed(t *testing.T) {
	w := newWorld(t, 24, 1, largeVotes, func(w *world) {
		for _, n := range w.nodes[1:] {
			n.judge = func(v *wire.Vote) judge.Verdict {
				if len(v.Data) != 5000 {
					t.Errorf("the judge was shown %d bytes", len(v.Data))
				}
				return judge.Reject
			}
			n.filter = func(m wire.Message) wire.Message {
				if _, ok := m.(*wire.VotePart); ok {
					t.Error("a part of a rejected vote was sent on")
				}
				return m
			}
		}
	})
	cast := w.voteSized(w.nodes[:1], []int{5000}, 1, time.Second)
	w.run(Window)
	w.expect(w.nodes[1:], cast, 0)
	vote := slices.Collect(w.nodes[0].window.slot(w.signed[cast[0]] >> slotBits).all())[0]
	for _, n := range w.nodes[1:] {
		n.hear(w.nodes[0], &wire.VotePartWant{Ref: vote.LargeRef(), Missing: 1})
	}
	w.run(time.Second)
	if w.counted("drop_vote_invalid") == 0 {
		t.Error("no judge was asked")
	}
}

func TestAPeerThatSendsOnlyPartsTakesBoundedMemoryAndNoOtherVote(t *testing.T) {
	w := newWorld(t, 6, 0, largeVotes)
	n, hostile := w.nodes[0], w.nodes[1:3]
	w.lose(0.05)
	var cast []string
	for round := range 40 {
		cast = append(cast, w.voteSized(w.nodes[3:], []int{wire.MaxLargeVote}, 20, 50*time.Millisecond)...)
		for i := range 1000 {
			vote := &wire.Vote{Time: n.window.now() + uint64(round*1000+i), Data: make([]byte, wire.MaxLargeVote)}
			n.hear(hostile[i%2], vote.Part(wire.Wrapping{Kind: wire.PartOfBatch}, 1+i%27))
			if n.joiner.bytes > maxJoiningBytes {
				t.Fatalf("%d bytes are being joined", n.joiner.bytes)
			}
		}
	}
	w.run(Window)
	w.expect(w.nodes, cast, 1)
	if n.joiner.bytes != 0 || n.counted("vote_joins_abandoned") < 40*1000 {
		t.Errorf("%d bytes are left, and %d joins were abandoned", n.joiner.bytes, n.counted("vote_joins_abandoned"))
	}
}

func TestFalsePartsSpoilOnlyTheirSendersCopy(t *testing.T) {
	w := newWorld(t, 4, 0, largeVotes)
	n, hostile, honest := w.nodes[0], w.nodes[1], w.nodes[2]
	data := w.ballot(3400)
	vote, wrapping := w.nodes[3].sign(data, n.wall()), wire.Wrapping{Kind: wire.PartOfBatch}
	for index := range wire.PartsOf(len(data)) {
		forged := vote.Part(wrapping, index)
		forged.Vote, forged.Data = altered(vote, ""), slices.Repeat([]byte{1}, len(forged.Data))
		n.hear(hostile, forged)
		n.hear(honest, vote.Part(wrapping, index))
	}
	w.run(time.Second)
	if n.got[data] != 1 || n.counted("drop_vote_forged") != 1 || len(n.got) != 1 {
		t.Errorf("delivered %d times among %d, with %d forgeries", n.got[data], len(n.got), n.counted("drop_vote_forged"))
	}
}

func TestALostLargeVoteIsMissedOnce(t *testing.T) {
	w := newWorld(t, 6, 0, largeVotes)
	w.run(10 * time.Second)
	for _, n := range w.nodes { // no second part gets anywhere
		n.filter = func(m wire.Message) wire.Message {
			if part, ok := m.(*wire.VotePart); ok && part.Index == 1 {
				return nil
			}
			return m
		}
	}
	cast := w.voteSized(w.nodes[:1], []int{3400}, 7, time.Second)
	w.run(time.Minute)
	w.expect(w.nodes[1:], cast, 0)
	for _, n := range w.nodes[1:] {
		if n.missed != len(cast) {
			t.Errorf("told of %d of %d votes", n.missed, len(cast))
		}
	}
}

func TestALargeVoteCountsOnceForItsVoterAndByItsSizeForTheNetwork(t *testing.T) {
	w := newWorld(t, 4, 0, largeVotes, func(w *world) { w.network.Limits.VotesPerSecond = 5 })
	var cast []string
	for data := w.ballot(2000); w.nodes[0].cast(data) == nil; data = w.ballot(2000) {
		cast = append(cast, data)
	}
	w.run(time.Second)
	if w.expect(w.nodes, cast, 1); len(cast) != 5*castBurst {
		t.Errorf("%d votes were accepted", len(cast))
	}

	// 100 votes a second of 32 KiB are three times the capacity.
	w = newWorld(t, 4, 0, largeVotes, func(w *world) { w.network.VoteCapacity = 1000 })
	cast = nil
	for range 2000 {
		if data := w.ballot(wire.MaxLargeVote); w.nodes[0].cast(data) == nil {
			cast = append(cast, data)
		}
		w.run(10 * time.Millisecond)
	}
	w.run(Window)
	if w.expect(w.nodes, cast, 1); len(cast) < 500 || len(cast) > 800 {
		t.Errorf("%d votes were accepted in 20 s, of which the capacity is 625", len(cast))
	}
}

package votes

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestCastRefusesWhatCannotBeAVote(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	n := w.nodes[0]
	for _, data := range []string{"", w.ballot(MaxSize + 1)} {
		if err := n.cast(data); !errors.Is(err, SizeError{MaxSize}) {
			t.Errorf("%d bytes: got %v", len(data), err)
		}
	}
	n.SetNetwork(network.New("test", 3, nil, []ident.Key{w.nodes[1].self}))
	if err := n.cast("x"); !errors.Is(err, ErrNotVoter) {
		t.Errorf("unlisted: got %v", err)
	}
}

// flood casts as fast as it is let for a while, and returns the votes that were taken.
func flood(t *testing.T, n *node, size int, d time.Duration) (taken []string) {
	for end := n.w.clock.Now() + d; n.w.clock.Now() < end; n.w.run(10 * time.Millisecond) {
		for {
			data := n.w.ballot(size)
			if err := n.cast(data); errors.Is(err, ErrBusy) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
			taken = append(taken, data)
		}
	}
	return taken
}

func TestSenderOverItsRateLimitIsRefusedAndLosesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 0, func(w *world) { w.network.Limits.VotesPerSecond = 100 })
	taken := flood(t, w.nodes[0], 128, 3*time.Second)
	if want := 100 * (3 + castBurst); float64(len(taken)) > want || float64(len(taken)) < want-5 {
		t.Errorf("%d votes were taken, want %v", len(taken), want)
	}
	w.run(time.Second)
	w.expect(w.nodes, taken, 1)
}

func TestSenderOverItsUplinkIsRefusedAndLosesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40, 2, func(w *world) { w.nodes[0].up = 10 * mbit })
	taken := flood(t, w.nodes[0], MaxSize, 2*time.Second)
	if len(taken) < 1000 {
		t.Errorf("only %d votes were taken", len(taken))
	}
	w.run(Window)
	w.expect(w.nodes, taken, 1)
}

func TestRetriesDoNotSwampASlowVoter(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40, 2, func(w *world) { w.nodes[0].up = 10 * mbit })
	voter := w.nodes[0]
	for _, n := range w.nodes[1:] {
		n.filter = mute
	}
	flood(t, voter, MaxSize, 3*time.Second)
	w.run(time.Second)
	if backlog := float64(voter.link.Backlog(wire.Votes)) / voter.up; backlog > rerouteBacklog.Seconds() {
		t.Errorf("%.1f s of votes still wait for the uplink", backlog)
	}
}

func TestVoterThatIgnoresItsLimitIsCutOffByTheFirstRelay(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 0, func(w *world) { w.network.Limits.VotesPerSecond = 10 })
	voter := w.nodes[0]
	for range 500 {
		w.nodes[1].hear(voter, &wire.VoteHandoff{Votes: []*wire.Vote{voter.sign(w.ballot(8), voter.wall())}})
	}
	w.run(time.Second)
	allowed := int(10 * relayBurst)
	if got := w.nodes[4].byVoter[voter.self]; got != allowed {
		t.Errorf("%d votes got through, want %d", got, allowed)
	}
	if got := w.nodes[1].counted("drop_vote_rate_limit"); got != 500-allowed {
		t.Errorf("%d drops were counted, want %d", got, 500-allowed)
	}
}

// unsigned takes every vote for genuine, which spares a test of floods the signatures.
type unsigned struct{ suite.Suite }

func (unsigned) Sign(ed25519.PrivateKey, []byte) (none block.Signature) { return none }
func (unsigned) VerifyVotes(_ []byte, votes []*wire.Vote) []bool {
	return slices.Repeat([]bool{true}, len(votes))
}

func TestOverloadIsShedFromTheLoudestVotersAndEndsByItself(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := newWorld(t, 6, 0, func(w *world) { w.suite = unsigned{} })
	loud, quiet, watcher := w.nodes[:4], w.nodes[4:5], w.nodes[5]
	storm := func(d time.Duration) (quietVotes []string) {
		for range d / (10 * time.Millisecond) {
			for i := range 320 {
				_ = loud[i%len(loud)].cast(w.ballot(8))
			}
			quietVotes = append(quietVotes, w.vote(quiet, 200, 10*time.Millisecond)...)
		}
		return quietVotes
	}
	storm(2 * time.Second)
	clear(watcher.byVoter)
	quietVotes := storm(2 * time.Second)

	total := 0
	for _, n := range loud {
		total += watcher.byVoter[n.self]
	}
	for _, n := range loud {
		if share := float64(watcher.byVoter[n.self]*len(loud)) / float64(total); share < 0.8 || share > 1.2 {
			t.Errorf("a loud voter got %.2f of an even share", share)
		}
	}
	if total < capacity*3/2 || total > capacity*5/2 {
		t.Errorf("%d votes were delivered in two seconds, want about %d", total, 2*capacity)
	}
	if !watcher.Status().Shedding && w.counted("drop_vote_shed") == 0 {
		t.Error("the shedding shows nowhere")
	}
	w.run(Window)
	w.expect(w.nodes[len(loud):], quietVotes, 1)

	after := w.vote(w.nodes, 2000, time.Second)
	w.run(3 * Window)
	w.expect(w.nodes, after, 1)
	for _, n := range w.nodes {
		if s := n.Status(); s.Shedding || len(n.relay.handoffs.pending)+n.relay.handoffs.own+len(n.relay.handoffs.echoes)+len(n.relay.outbox.votes) > 0 {
			t.Errorf("a node has not come to rest: %+v", s)
		}
	}
	w.run(retention - 3*Window + idlePoll)
	for _, n := range w.nodes {
		if held := n.Status().Held; held > 0 {
			t.Errorf("a node still holds %d votes", held)
		}
	}
}

func TestFloodOfWantsGetsABoundedShareOfTheUplink(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0, func(w *world) { w.nodes[1].up = 10 * mbit })
	server, greedy := w.nodes[1], w.nodes[2]
	slot := uint64(server.wall().UnixMicro())>>slotBits + 1
	w.vote(w.nodes[:1], 2000, 500*time.Millisecond)
	w.run(500 * time.Millisecond)
	server.sent = 0
	for range 2000 {
		server.hear(greedy, &wire.VoteWant{MaxRank: noCeiling, Filters: []wire.SlotFilter{{Slot: slot, Parts: 1}}})
		w.run(time.Millisecond)
	}
	share := float64(server.sent) / (2 * server.up)
	if t.Logf("answers took %.2f of the uplink", share); share < 0.1 || share > 0.2 {
		t.Error("want 0.1 to 0.2")
	}
}

func TestReplayedHandoffsCostLittleAndFrameNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40, 2, func(w *world) { w.nodes[1].up = 10 * mbit })
	victim, replayer := w.nodes[1], w.nodes[2]
	var seen []*wire.Vote
	deliver := replayer.intake.deliver
	replayer.intake.deliver = func(v *wire.Vote, early bool) {
		seen = append(seen, v)
		deliver(v, early)
	}
	cast := w.vote(w.nodes[3:], 1000, time.Second)
	w.run(500 * time.Millisecond)
	victim.sent = 0
	for i := range 2000 {
		victim.hear(replayer, &wire.VoteHandoff{Depth: uint8(i % 3), Votes: seen[i%900:][:5]})
		w.run(time.Millisecond)
	}
	w.run(time.Second)
	w.expect(w.nodes, cast, 1)
	share := float64(victim.sent) / (2 * victim.up)
	if t.Logf("replays took %.2f of the uplink", share); share > 0.2 {
		t.Error("want at most 0.2")
	}
	if slices.ContainsFunc(victim.Contacts, func(p *peer.Peer) bool { return p.Score(w.clock.Now()) < 1 }) {
		t.Error("an honest relay was blamed")
	}
}

func TestBadMessagesAreCountedDrops(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	a, b := w.nodes[0], w.nodes[1]
	stranger := *a.sign("x", a.wall())
	stranger.Voter[0]++
	for _, c := range []struct {
		m     wire.Message
		cause env.Counter
		after time.Duration
	}{
		{&wire.VoteHandoff{Depth: ident.MaxDepth + 1}, "drop_vote_malformed", 0},
		{&wire.VoteHandoff{Passes: maxPasses + 1}, "drop_vote_malformed", 0},
		{batch(a.sign("", a.wall())), "drop_vote_malformed", 0},
		{batch(a.sign(w.ballot(wire.MaxLargeVote+1), a.wall())), "drop_vote_malformed", 0},
		{batch(a.sign("x", a.wall().Add(Window+time.Second))), "drop_vote_outside_window", 0},
		{batch(a.sign("x", a.wall().Add(-Window-time.Millisecond))), "drop_vote_outside_window", 0},
		{batch(&stranger), "drop_vote_unlisted_voter", 2 * Window},
	} {
		was := b.counted(c.cause)
		b.hear(a, c.m)
		w.run(c.after)
		if b.counted(c.cause) != was+1 {
			t.Errorf("%+v was not counted as %s", c.m, c.cause)
		}
	}
	if w.run(time.Second); len(b.got) > 0 {
		t.Error("something was delivered")
	}
}

func TestVoterSetFindsVotersHoweverTheirKeysLie(t *testing.T) {
	t.Parallel()
	source := rand.NewChaCha8([32]byte{})
	for _, zeros := range []int{0, 5} {
		keys := make([]ident.Key, 2000)
		for i := range keys {
			_, _ = source.Read(keys[i][zeros:])
		}
		listed := keys[:1000]
		slices.SortFunc(listed, ident.Key.Compare)
		r := &voterSet{keys: listed}
		for i := range keys {
			if at, ok := r.find(&keys[i]); ok != (i < len(listed)) || ok && at != i {
				t.Fatalf("key %d: found %v at %d", i, ok, at)
			}
		}
	}
}

// FuzzHandle feeds whatever parses to a node that holds some votes.
func FuzzHandle(f *testing.F) {
	now := epoch.Add(time.Second)
	vote, slot := newWorld(f, 3, 0).nodes[0].sign("seed", now), uint64(now.UnixMicro())>>slotBits
	for _, m := range []wire.Message{
		batch(vote), &wire.VoteHandoff{Depth: 1, Votes: []*wire.Vote{vote}}, &wire.VoteAck{Seqs: []uint16{1}},
		&wire.VoteTally{Poll: true, First: slot, Slots: []wire.SlotSum{{Count: 9, Sum: 1}, {}}},
		&wire.VoteWant{MaxRank: 99, Filters: []wire.SlotFilter{{Slot: slot, Part: 1, Parts: 2, Bits: make([]byte, 8)}}},
	} {
		f.Add(wire.Append(nil, m))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := new(wire.Parser).Parse(b)
		if err != nil || m.Type().Family() != wire.FamilyVotes {
			return
		}
		w := newWorld(t, 3, 0)
		cast := w.vote(w.nodes, 10, time.Second)
		n, from := w.nodes[1], w.nodes[0]
		n.do(func() { n.recovery.polls = append(n.recovery.polls, poll{n.view[from], n.env.Now()}) })
		n.hear(from, m)
		w.run(2 * time.Second)
		w.expect(w.nodes, cast, 1)
	})
}

package votes

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// expectEarly checks that a node has fetched votes from before its start.
func (n *node) expectEarly(votes []string) {
	n.w.t.Helper()
	lacking := 0
	for _, data := range votes {
		if n.early[data] == 0 {
			lacking++
		}
	}
	if lacking > 0 {
		n.w.t.Errorf("%d of %d votes from before the start never came", lacking, len(votes))
	}
}

// restartUnder has a node of three miss votes, all of one age, and starts it again. Only the first node holds them.
func restartUnder(t *testing.T, votes int, age time.Duration) (n, holder *node, cast []string) {
	w := newWorld(t, 3, 0)
	holder, n = w.nodes[0], w.nodes[1]
	holder.recovery.timer.Stop() // in a large network nobody polls a node that has just started
	w.nodes[2].Contacts = nil
	n.Paused = true
	w.run(Window)
	for range votes {
		cast = append(cast, w.ballot(128))
		holder.hear(w.nodes[2], batch(holder.sign(cast[len(cast)-1], holder.wall().Add(-age))))
	}
	n.Paused = false
	n.start()
	return n, holder, cast
}

func TestANodeThatStartsDoesNotTakeAnEmptyPeerForAnIdleNetwork(t *testing.T) {
	t.Parallel()
	n, holder, cast := restartUnder(t, 10, Window-time.Second)
	n.Contacts = []*peer.Peer{n.view[n.w.nodes[2]]}
	n.w.run(eagerPoll + 3*oneWay)
	n.Contacts = []*peer.Peer{n.view[holder]}
	n.w.run(Window)
	n.expectEarly(cast)
}

func TestANodeThatStartsGoesOnFetchingWhileItsFirstVotesWait(t *testing.T) {
	t.Parallel()
	n, holder, cast := restartUnder(t, 4000, Window-1500*time.Millisecond)
	n.Contacts = []*peer.Peer{n.view[holder]}
	n.takes = map[env.Work]time.Duration{env.VerifyVotes: 700 * time.Millisecond}
	lost := 0
	holder.filter = func(m wire.Message) wire.Message {
		if b, ok := m.(*wire.VoteBatch); ok && b.More && lost < 20 {
			lost++
			return nil
		}
		return m
	}
	n.w.run(2 * Window)
	n.expectEarly(cast)
}

func TestTheWindowThatANodeFetchesAtItsStartDoesNotWaitForBlocks(t *testing.T) {
	t.Parallel()
	n, holder, cast := restartUnder(t, 100, time.Second)
	n.Contacts = nil
	n.late, n.busy = 40*time.Millisecond, true
	n.env.Every(5*time.Millisecond, func() {}) // so that its timers show the lag
	n.w.run(800 * time.Millisecond)
	n.Contacts = []*peer.Peer{n.view[holder]}
	n.w.run(800 * time.Millisecond)
	n.expectEarly(cast)
}

func TestANodeThatRestartsInAStormOnFifteenMbitGetsItsWindow(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			restartInAStorm(t, nodes)
		})
	}
}

// restartInAStorm restarts a node whose downlink the votes fill to 61%. It must get those of the last 2 s.
func restartInAStorm(t *testing.T, nodes int) {
	w := newWorld(t, nodes, 0, func(w *world) { w.nodes[2].up, w.nodes[2].down = 10*mbit, 15*mbit })
	n := w.nodes[2]
	n.choked = n.down
	storm := func(tenths int) (cast []string) {
		for range tenths {
			cast = append(cast, w.nodes[0].round(500, 128)...)
			w.run(100 * time.Millisecond)
		}
		return cast
	}
	n.Paused = true
	storm(30)
	due := storm(20)
	n.Paused = false
	n.start()
	storm(50)
	w.run(Window)
	n.expectEarly(due)
}

func TestANodeThatStartsAsksFirstForTheVotesThatItsLastRunCannotHaveHad(t *testing.T) {
	t.Parallel()
	n, holder, old := restartUnder(t, maxWanted, quickRestart+time.Second)
	recent := holder.sign("recent", holder.wall().Add(-time.Second))
	holder.hear(n.w.nodes[2], batch(recent))
	n.Contacts = []*peer.Peer{n.view[holder]}
	var first *wire.VoteWant
	n.filter = func(m wire.Message) wire.Message {
		if want, ok := m.(*wire.VoteWant); ok && first == nil {
			first = want
		}
		return m
	}
	n.w.run(Window)
	if first == nil || first.Filters[0].Slot != recent.Time>>slotBits {
		t.Errorf("its first want was %+v", first)
	}
	n.expectEarly(append(old, "recent"))
}

// bookings is a Pace that adds up what it is told.
type bookings struct {
	booked, answered int
	pressed          bool
}

func (b *bookings) Book(bytes int)       { b.booked += bytes }
func (b *bookings) Answered(bytes int)   { b.answered += bytes }
func (b *bookings) Pressed() bool        { return b.pressed }
func (*bookings) Backlog() time.Duration { return 0 }

// With no vote to go by, it first takes each for one of the greatest size.
func TestANodeThatStartsBooksItsDownlinkForAsMuchAsItsVotesTake(t *testing.T) {
	t.Parallel()
	n, holder, cast := restartUnder(t, 500, time.Second)
	n.Contacts = []*peer.Peer{n.view[holder]}
	n.w.run(2 * time.Second)
	n.expectEarly(cast)
	if took := n.window.bytes; n.pace.booked != n.pace.answered || n.pace.booked < took*9/10 || n.pace.booked > took*11/10 {
		t.Errorf("%+v for %d bytes of votes", n.pace, took)
	}
}

func TestAnAnswerThatIsLostDoesNotKeepTheDownlinkBooked(t *testing.T) {
	t.Parallel()
	n, holder, _ := restartUnder(t, 500, time.Second)
	n.Contacts = []*peer.Peer{n.view[holder]}
	holder.filter = func(m wire.Message) wire.Message {
		if _, ok := m.(*wire.VoteBatch); ok {
			return nil
		}
		return m
	}
	if n.w.run(retention + time.Second); n.pace.booked != 0 {
		t.Errorf("%d bytes are still booked", n.pace.booked)
	}
}

func TestVotesFromBeforeTheStartFollowMissedBlocksOnlyWhilePeersKeepThem(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ catchesUp bool }{{true}, {false}} {
		n, holder, cast := restartUnder(t, 100, time.Second)
		n.Contacts, n.pace.pressed = []*peer.Peer{n.view[holder]}, true
		if n.w.run(2 * Window); len(n.early) > 0 {
			t.Errorf("%+v: %d votes came before the blocks", c, len(n.early))
		}
		if n.pace.pressed = !c.catchesUp; n.pace.pressed {
			n.w.run(retention)
		}
		n.w.run(2 * time.Second)
		n.expectEarly(cast)
	}
}

func TestVotesFromBeforeTheStartWaitForALiveBlockWhereProcessorsAreShort(t *testing.T) {
	t.Parallel()
	n, holder, cast := restartUnder(t, 100, time.Second)
	n.Contacts = []*peer.Peer{n.view[holder], n.view[holder]}
	n.view[holder].SetLag(20 * time.Millisecond)
	n.load.neighbourLag.NotePublished(n.env.Now() - 5600*time.Millisecond)
	n.load.neighbourLag.NotePublished(n.env.Now() - 2600*time.Millisecond)
	if n.w.run(900 * time.Millisecond); len(n.early) > 0 {
		t.Errorf("%d votes came during the block", len(n.early))
	}
	n.w.run(2 * time.Second)
	n.expectEarly(cast)
}

func TestVotesThatHaveWaitedForBlocksHaveManyTriesLeft(t *testing.T) {
	t.Parallel()
	n, holder, cast := restartUnder(t, 100, time.Second)
	n.Contacts, n.pace.pressed = []*peer.Peer{n.view[holder]}, true
	refused := 0
	holder.filter = func(m wire.Message) wire.Message {
		if b, ok := m.(*wire.VoteBatch); ok && refused < 25 {
			if !b.More {
				refused++
			}
			return &wire.VoteBatch{Answer: true, More: b.More}
		}
		return m
	}
	n.w.run(retention)
	n.expectEarly(cast)
}

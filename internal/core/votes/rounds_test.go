package votes

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
)

// round has a voter cast many votes at once, as consensus does. It returns them, and all must be accepted.
func (n *node) round(votes, size int) (cast []string) {
	for range votes {
		data := n.w.ballot(size)
		cast = append(cast, data)
		n.castPatiently(data, MaxWait, func(err error) {
			if err != nil {
				n.w.t.Error(err)
			}
		})
	}
	return cast
}

func TestRoundsOfVotesReachANodeWhoseDownlinkHasRoomForThem(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, c := range []struct {
		votes, size int
		every       time.Duration
		mbit        float64
	}{
		{3000, 1024, time.Second, 50},
		{5000, 128, time.Second, 15},
		{6000, 128, 2 * time.Second, 10},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 6, 0, func(w *world) { w.nodes[5].up, w.nodes[5].down = 10*mbit, c.mbit*mbit })
			w.nodes[5].choked = c.mbit * mbit
			var cast []string
			for range 8 {
				for _, voter := range w.nodes[:2] {
					cast = append(cast, voter.round(c.votes/2, c.size)...)
				}
				w.run(c.every)
			}
			w.run(Window)
			w.expect(w.nodes, cast, 1)
		})
	}
}

func TestANodeThatIsPushedAllThatItsDownlinkIsTakenToCarryHasItMeasured(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0, func(w *world) { w.nodes[2].down = mbit })
	w.vote(w.nodes[:1], 800, 4*time.Second)
	if w.nodes[2].limited == 0 || w.nodes[1].limited > 0 {
		t.Errorf("the slow node asked %d times, and a fast one %d", w.nodes[2].limited, w.nodes[1].limited)
	}
}

func TestAVoteThatPeersGotAtTheEndOfItsWindowIsCountedWhereItNeverCame(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	holder, n := w.nodes[0], w.nodes[1]
	w.run(Window)
	holder.hear(n, batch(holder.sign("last moment", holder.wall().Add(time.Millisecond-Window))))
	w.run(2 * Window)
	if got, counted := n.got["last moment"], n.counted("drop_vote_never_came"); got+counted != 1 {
		t.Errorf("the vote was delivered %d times, and counted %d times", got, counted)
	}
}

func TestAllOfABurstThatNeverCameIsCounted(t *testing.T) {
	t.Parallel()
	const burst = 5000
	w := newWorld(t, 2, 0)
	holder, n := w.nodes[0], w.nodes[1]
	holder.filter = mute
	for range burst {
		holder.hear(n, batch(holder.sign(w.ballot(128), holder.wall())))
	}
	w.run(2 * (Window + grace))
	if counted := n.counted("drop_vote_never_came"); counted != burst {
		t.Errorf("%d of %d votes are counted", counted, burst)
	}
}

func TestAVoteThatLeftItsVoterAtTheEndOfItsWindowStillSpreads(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 0)
	holder := w.nodes[0]
	w.vote(w.nodes, 100, Window+time.Second)
	holder.hear(w.nodes[1], batch(holder.sign("last moment", holder.wall().Add(time.Millisecond-Window))))
	w.run(2 * Window)
	w.expect(w.nodes, []string{"last moment"}, 1)
}

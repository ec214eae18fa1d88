package handoff

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env/envtest"
)

// job is work that goes to its peers in order, and leaves when the test says so.
type job struct {
	Handoff
	clock     envtest.Clock
	peers     []*peer.Peer
	leave     func(sent bool)
	abandoned bool
}

func start(peers int) *job {
	j := &job{clock: envtest.NewClock(time.Hour)}
	for range peers {
		j.peers = append(j.peers, &peer.Peer{RTT: 100 * time.Millisecond})
	}
	j.Start(j.clock.Env, j)
	return j
}

func (j *job) Choose(tried []*peer.Peer) *peer.Peer {
	return Pick(j.clock.Now(), Draw{Among: j.peers, Tried: tried, Weight: func(*peer.Peer) float64 { return 1 }})
}
func (j *job) Send(_ *peer.Peer, left func(bool)) { j.leave = left }
func (j *job) AckDelay(*peer.Peer) time.Duration  { return 0 }
func (j *job) Abandoned()                         { j.abandoned = true }

func TestTheWaitStartsWhenTheWorkLeaves(t *testing.T) {
	j := start(2)
	if j.clock.Run(time.Minute); j.To() != j.peers[0] || j.Ack(j.peers[0]) {
		t.Fatal("work that has not left was rerouted or acked")
	}
	j.leave(true)
	if j.clock.Run(200 * time.Millisecond); j.To() != j.peers[1] || !j.peers[0].Suspect() {
		t.Fatal("a silent delegate was not replaced")
	}
	if !j.Ack(j.peers[0]) || j.To() != j.peers[0] || j.peers[0].Timeout() < 200*time.Millisecond {
		t.Errorf("a late ack left the work with %p and the timeout at %v", j.To(), j.peers[0].Timeout())
	}
}

func TestADeclineReroutesAtOnceWithoutBlame(t *testing.T) {
	j := start(2)
	j.leave(true)
	if j.Decline(j.peers[1]); j.To() != j.peers[0] {
		t.Fatal("a stranger's decline moved the work")
	}
	j.Decline(j.peers[0])
	if p := j.peers[0]; j.To() != j.peers[1] || p.Suspect() || p.Score(j.clock.Now()) != 1 {
		t.Errorf("after a decline: rerouted %v, suspect %v", j.To() != p, p.Suspect())
	}
}

func TestFailedWorkGoesToEachDelegateOnce(t *testing.T) {
	j := start(3)
	for _, p := range j.peers {
		if j.leave(true); !j.Ack(p) {
			t.Fatal("the work went to the wrong delegate")
		}
		j.Fail()
	}
	if !j.abandoned || j.State() != Ended {
		t.Error("the handoff outlived its delegates")
	}
}

func TestALagThatIsToldDuringTheWaitLengthensItUpToABound(t *testing.T) {
	j := start(2)
	j.leave(true)
	j.peers[0].SetLag(time.Hour)
	j.clock.Run(2 * time.Second)
	if j.To() != j.peers[0] || j.peers[0].Suspect() {
		t.Fatal("a slow delegate was taken for a failed one")
	}
	j.clock.Run(200 * time.Millisecond)
	if j.To() != j.peers[1] {
		t.Error("the delegate has held the work beyond the bound")
	}
}

func TestWorkGoesToDelegatesThatHaveTheProcessorForIt(t *testing.T) {
	prompt, slow := &peer.Peer{}, &peer.Peer{}
	slow.SetLag(270 * time.Millisecond)
	got := map[*peer.Peer]int{}
	for i := range 100 {
		got[Pick(0, Draw{Among: []*peer.Peer{prompt, slow}, Point: (float64(i) + 0.5) / 100, Weight: func(*peer.Peer) float64 { return 1 }})]++
	}
	if got[slow] != 10 {
		t.Errorf("the slow one got %d pieces in 100", got[slow])
	}
}

func TestWithoutLagARoundTripThatGrowsDoesNotLengthenTheWait(t *testing.T) {
	j := start(2)
	j.leave(true)
	j.peers[0].ObserveRTT(2 * time.Second)
	j.clock.Run(200 * time.Millisecond)
	if j.To() != j.peers[1] {
		t.Error("the work was not rerouted in time")
	}
}

package serve_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

// announce has the block saved live, and announced by so many others.
func (r *rig) announce(holders int) {
	r.Keep(r.ref, r.body)
	for _, p := range r.contacts[:holders] {
		r.Announced(p, r.ref)
	}
}

// copies has each peer ask for the whole block in turn, and returns how many got it.
func (r *rig) copies(askers ...*peer.Peer) (served int) {
	for _, p := range askers {
		r.pull(p, false, chunks)
		for _, job := range r.jobs {
			job.Run()
			job.Done()
		}
		if r.jobs = nil; r.answer() == "catch_up" {
			served++
		}
	}
	return served
}

// copiesOfRare is copies, with a pause for the head start of the first four.
func (r *rig) copiesOfRare(askers []*peer.Peer) int {
	first := r.copies(askers[:4]...)
	r.wait(time.Second)
	return first + r.copies(askers[4:]...)
}

// strangers returns n peers whose IDs share so many leading bits with the server's.
func (r *rig) strangers(n, shared int) (found []*peer.Peer) {
	for i := 0; len(found) < n; i++ {
		if p := numbered(i); r.Self.Shared(p.ID) == shared {
			found = append(found, p)
		}
	}
	return found
}

// distant is so many levels that nobody who is that far off wins a draw in these tests.
const distant = 20

func TestAYoungBlockIsRationedOnlyIfOthersHoldIt(t *testing.T) {
	for holders, expected := range map[int]int{3: 80, 4: 1} {
		r := newRig(t, 39)
		r.depth = distant
		r.announce(holders)
		r.wait(time.Minute)
		askers := r.strangers(40, 0) // more than a holder sponsors, and each asks twice
		if served := r.copiesOfRare(askers) + r.copies(askers...); served != expected {
			t.Errorf("with %d other holders, %d copies were served", holders, served)
		}
	}
}

func TestABlockThatStaysRareGoesOnceToEachOfItsFirstAskers(t *testing.T) {
	r := newRig(t, 39)
	r.depth = distant
	r.announce(3)
	r.wait(time.Hour)
	askers := r.strangers(40, 0)
	if first, again := r.copiesOfRare(askers), r.copies(askers...); first != 32 || again != 0 {
		t.Errorf("%d of 40 got a copy, and %d a second", first, again)
	}
}

func TestFourThatCanPassARareBlockOnGetAHeadStartOnce(t *testing.T) {
	for name, c := range map[string]struct {
		age       time.Duration
		reachable bool
		atOnce    int
	}{
		"its push has failed":       {2 * time.Second, true, 4},
		"its push may be under way": {0, true, 10},
		"the askers are behind NAT": {2 * time.Second, false, 10},
	} {
		r := newRig(t, 39)
		r.announce(0)
		r.wait(c.age)
		askers := r.strangers(20, 0)
		for _, p := range askers[:10] {
			p.Reachable = c.reachable
		}
		if served := r.copies(askers[:10]...); served != c.atOnce {
			t.Errorf("%s: %d of 10 were served at once, want %d", name, served, c.atOnce)
		}
		if c.atOnce < 10 {
			want(t, "one of the four, again", r.pull(askers[0], true, 1), "repair")
			r.wait(time.Second)
			if served := r.copies(askers[4:]...); served != 16 {
				t.Errorf("after the head start %d of the other 16 were served", served)
			}
		}
	}
}

func TestTheFreeCopiesLastForABlocksWholeLife(t *testing.T) {
	r, served := newRig(t, 39), 0
	r.depth = distant
	r.announce(4)
	for _, p := range r.strangers(90, 0) {
		served += r.copies(p)
		r.wait(time.Minute)
	}
	if served != 1 {
		t.Errorf("%d copies were served", served)
	}
}

func TestTheOddsOfBeingSponsoredFallWithDistance(t *testing.T) {
	for levels, expected := range map[int]int{1: 150, 2: 50, 3: 17} { // of 9,000: 2 in 40, and a third for each level
		r := newRig(t, 39)
		r.depth = levels
		r.wait(time.Minute)
		if served := r.copies(r.strangers(9000, 0)...); served < expected*2/3 || served > expected*3/2 {
			t.Errorf("%d levels off, %d were served, want about %d", levels, served, expected)
		}
	}
}

func TestTheClosestNodeStartsOverEverMoreSeldomWhateverTheSession(t *testing.T) {
	r := newRig(t, 39)
	r.wait(time.Minute)
	r.copies(r.strangers(2, 0)...) // the free copy
	near := r.strangers(1, 12)[0]
	var served []int
	for second := 0; second < 2*3600; second += 10 {
		if session := *near; r.copies(&session) == 1 {
			served = append(served, second)
		}
		r.wait(10 * time.Second)
	}
	if expected := []int{0, 10, 170, 2730, 5730}; !slices.Equal(served, expected) {
		t.Errorf("it was served after %v s, want %v", served, expected)
	}
}

// The chunks of a restarted node are lost for a while, and nobody else has its block.
func TestAHolderThatAllItsNeighboursAskNeverRefusesForLong(t *testing.T) {
	r := newRig(t, 39)
	for range 60 {
		r.wait(10 * time.Second)
		r.copies(r.contacts...)
	}
	waiting := slices.Clone(r.contacts)
	for range 30 {
		r.wait(time.Second)
		waiting = slices.DeleteFunc(waiting, func(p *peer.Peer) bool { return r.copies(p) == 1 })
	}
	if served := len(r.contacts) - len(waiting); served < 3 { // those that stop asking can serve the rest
		t.Errorf("%d were served in 30 s", served)
	}
}

func TestASoleServerLetsAWipedPeerStartOverAgainAndAgain(t *testing.T) {
	r := newRig(t, 0)
	for range 100 {
		if r.wait(30 * time.Second); r.copies(numbered(1)) != 1 {
			t.Fatalf("it was refused at %v", r.Env.Now())
		}
	}
}

func TestAFloodLeavesTheReserveToOthers(t *testing.T) {
	r := newRig(t, 39)
	r.depth = distant
	r.announce(4)
	askers := r.strangers(2, 0)
	want(t, "most of what is free", r.pull(askers[0], true, chunks*65/100), "repair")
	for range 50 { // These leave it credit for a quarter, so only the bar refuses that.
		r.pull(askers[0], true, chunks*3/4)
		r.wait(100 * time.Millisecond)
	}
	want(t, "the flooder", r.pull(askers[0], true, chunks/4), "busy")
	want(t, "catch-up", r.pull(askers[1], false, chunks/4), "busy")
	want(t, "another's live repair", r.pull(askers[1], true, chunks/4), "repair")
	want(t, "more than the reserve", r.pull(askers[1], true, chunks/4), "busy")
	r.wait(time.Minute)
	r.announce(4)
	want(t, "what is left of it, later", r.pull(askers[0], false, chunks/5), "catch_up")
	want(t, "more than that", r.pull(askers[0], false, chunks/5), "busy")
}

func TestRefusalsAreSentWithinTheAnswerBudget(t *testing.T) {
	r, p := newRig(t, 0), numbered(1)
	r.Answer = func(*peer.Peer, wire.Message) bool { return false }
	want(t, "busy", r.pull(p, true, 1), "nothing")
	r.ref++
	want(t, "lack", r.pull(p, true, 1), "nothing")
}

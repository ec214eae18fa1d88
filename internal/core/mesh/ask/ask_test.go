package ask_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/env/envtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const ms = time.Millisecond

type rig struct {
	envtest.Clock
	*ask.Asker
	peer *peer.Peer
}

func newRig() rig {
	clock := envtest.NewClock(0)
	return rig{clock, ask.New(clock.Env), &peer.Peer{RTT: 20 * ms}}
}

// trace is what became of one question.
type trace struct {
	*ask.Pending
	sent, gaveUp []env.Time
}

// ask asks a question that Nodes messages with a nonce answer. One that has Parts is partial.
func (r rig) ask(nonce uint32, tries int) *trace {
	return r.trace(ask.Question[*wire.Nodes]{
		Tries: tries,
		Answer: func(m *wire.Nodes) ask.Outcome {
			switch {
			case m.Nonce != nonce:
				return ask.Unrelated
			case m.Parts > 0:
				return ask.Partial
			}
			return ask.Complete
		},
	})
}

func (tr *trace) want(t *testing.T, sent, gaveUp []env.Time) {
	t.Helper()
	if !slices.Equal(tr.sent, sent) || !slices.Equal(tr.gaveUp, gaveUp) {
		t.Errorf("sent at %v and gave up at %v, want %v and %v", tr.sent, tr.gaveUp, sent, gaveUp)
	}
}

func TestASilentPeerIsAskedEverLessOftenAndGivenUpOnOnce(t *testing.T) {
	r := newRig()
	tr := r.ask(1, 8)
	r.Run(time.Minute)
	tr.want(t, []env.Time{0, 200 * ms, 400 * ms, 600 * ms, 900 * ms, 1350 * ms, 2025 * ms, 3025 * ms}, []env.Time{4025 * ms})
}

func TestTheBackoffIsThePeersAndEndsWithAnyAnswer(t *testing.T) {
	r := newRig()
	r.ask(1, 0)
	r.Run(10 * time.Second)
	backedOff := r.ask(2, 1)
	r.Deliver(r.peer, &wire.Nodes{Nonce: 1})
	prompt := r.ask(3, 1)
	r.Run(time.Minute)
	backedOff.want(t, []env.Time{10 * time.Second}, []env.Time{10*time.Second + ask.MaxBackoff})
	prompt.want(t, []env.Time{10 * time.Second}, []env.Time{10*time.Second + ask.MinTimeout})
}

func TestOneLostQuestionDoesNotSlowOneThatIsAskedMuchLater(t *testing.T) {
	r := newRig()
	r.ask(1, 1)
	r.Run(time.Minute)
	later := r.ask(2, 1)
	r.Run(time.Minute)
	later.want(t, []env.Time{time.Minute}, []env.Time{time.Minute + ask.MinTimeout})
}

func TestAFarPeerGetsItsRoundTrip(t *testing.T) {
	r := newRig()
	r.peer.RTT = 1600 * ms
	tr := r.ask(1, 2)
	r.Run(time.Minute)
	tr.want(t, []env.Time{0, 2 * time.Second}, []env.Time{4 * time.Second})
}

func TestOnlyItsOwnAnswerFromItsOwnPeerEndsAQuestion(t *testing.T) {
	r := newRig()
	first, second := r.ask(1, 1), r.ask(2, 1)
	if r.Deliver(new(peer.Peer), &wire.Nodes{Nonce: 2}) || r.Deliver(r.peer, &wire.Nodes{Nonce: 3}) || r.Deliver(r.peer, &wire.Heads{Nonce: 2}) {
		t.Error("a stray message was taken")
	}
	if !r.Deliver(r.peer, &wire.Nodes{Nonce: 2}) || r.Deliver(r.peer, &wire.Nodes{Nonce: 2}) {
		t.Error("the answer was not taken exactly once")
	}
	r.Run(time.Minute)
	first.want(t, []env.Time{0}, []env.Time{200 * ms})
	second.want(t, []env.Time{0}, nil)
}

func TestAPartOfAnAnswerRestartsTheWait(t *testing.T) {
	r := newRig()
	tr := r.ask(1, 1)
	r.Run(150 * ms)
	r.Deliver(r.peer, &wire.Nodes{Nonce: 1, Parts: 2})
	r.Run(time.Minute)
	tr.want(t, []env.Time{0}, []env.Time{350 * ms})
}

func TestQuestionsBeyondTheWindowWaitTheirTurn(t *testing.T) {
	r := newRig()
	var all []*trace
	for nonce := range uint32(ask.Window + 3) {
		all = append(all, r.ask(nonce, 1))
	}
	waiting := all[ask.Window:]
	waiting[0].Cancel()
	r.Run(50 * ms)
	r.Deliver(r.peer, &wire.Nodes{Nonce: 5})
	r.Run(time.Minute)
	waiting[0].want(t, nil, nil)
	waiting[1].want(t, []env.Time{50 * ms}, []env.Time{250 * ms})
	waiting[2].want(t, []env.Time{200 * ms}, []env.Time{400 * ms})
}

func TestEveryQuestionEndsWithTheSession(t *testing.T) {
	r := newRig()
	var all []*trace
	for nonce := range uint32(ask.Window + 1) {
		all = append(all, r.ask(nonce, 0))
	}
	r.peer.Gone = true
	r.peer.EmptySlots()
	late := r.ask(999, 0)
	if !late.Open() {
		t.Error("a question ended within Ask")
	}
	r.Run(time.Minute)
	all[0].want(t, []env.Time{0}, []env.Time{200 * ms})
	all[ask.Window].want(t, nil, []env.Time{200 * ms})
	late.want(t, nil, []env.Time{0})
}

// trace asks a question, and records its tries and its end.
func (r rig) trace(q ask.Question[*wire.Nodes]) *trace {
	tr := new(trace)
	q.Send = func() { tr.sent = append(tr.sent, r.Now()) }
	q.Unanswered = func() { tr.gaveUp = append(tr.gaveUp, r.Now()) }
	tr.Pending = ask.Ask(r.Asker, r.peer, q)
	return tr
}

func TestPatienceBoundsAnInflatedRoundTrip(t *testing.T) {
	r := newRig()
	r.peer.RTT = 2 * time.Second
	tr := r.trace(ask.Question[*wire.Nodes]{Tries: 2, Patience: 600 * ms})
	r.Run(time.Minute)
	tr.want(t, []env.Time{0, 600 * ms}, []env.Time{1200 * ms})
}

func TestARepeatThatIsPutOffIsNoTry(t *testing.T) {
	r := newRig()
	tr := r.trace(ask.Question[*wire.Nodes]{Tries: 2, Patience: 200 * ms, MayRepeat: func() bool { return r.Now() >= time.Second }})
	r.Run(time.Minute)
	tr.want(t, []env.Time{0, time.Second}, []env.Time{1200 * ms})
}

func TestAnInterimAnswerDoesNotProlongTheWait(t *testing.T) {
	r := newRig()
	tr := r.trace(ask.Question[*wire.Nodes]{Tries: 1, Answer: func(*wire.Nodes) ask.Outcome { return ask.Interim }})
	r.Run(100 * ms)
	r.Deliver(r.peer, &wire.Nodes{})
	r.Run(time.Minute)
	tr.want(t, []env.Time{0}, []env.Time{ask.MinTimeout})
}

func TestACallerThatWaitsForRoomLeavesHalfOfTheWindow(t *testing.T) {
	r, asked := newRig(), 0
	for ; asked < ask.Window && r.HasRoom(r.peer); asked++ {
		r.ask(1, 0)
	}
	if asked != ask.Window/2 {
		t.Errorf("it asked %d questions", asked)
	}
}

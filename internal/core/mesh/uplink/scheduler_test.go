package uplink_test

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const rate = 1e6

// estimator reports whatever uplink a test has set.
type estimator struct{ up *float64 }

func (g estimator) Rates() (up, down float64) { return *g.up, rate }
func (estimator) Sent(int)                    {}

type link struct {
	*uplink.Scheduler
	to   *peer.Peer
	up   float64
	out  []wire.Tag
	addr netip.AddrPort
}

func newLink() *link {
	l := &link{to: new(peer.Peer), up: rate}
	l.Scheduler = uplink.New(uplink.Config{
		Env: env.New([32]byte{}, 0, time.Time{}, nil, nil), Estimator: estimator{&l.up},
		Seal: func(_ *peer.Peer, m wire.Message, _ []byte) (wire.Datagram, bool) {
			return wire.Datagram{Addr: l.addr, Size: wire.Size(m) + wire.MaxEnvelope}, true
		},
		Emit: func(d wire.Datagram) { l.out = append(l.out, d.Tag) },
	})
	return l
}

func (l *link) runUntil(end env.Time) {
	for next := l.Pump(); next <= end; next = l.Pump() {
		l.Env.SetClock(next, time.Time{})
	}
}

var full = &wire.Shred{Data: make([]byte, 933)} // 1,000 bytes on the wire

func TestAFullLinkIsPacedAndSharedWithNoClassStarved(t *testing.T) {
	l := newLink()
	for class := wire.Live; class < wire.Classes; class++ {
		for range 1000 {
			l.Send(l.to, class, full)
		}
	}
	l.runUntil(time.Second)
	sent := l.Sent()
	if len(l.out) < 995 || len(l.out) > 1005 {
		t.Errorf("%d datagrams left in a second, want 1,000", len(l.out))
	}
	if live, votes := sent[wire.Live], sent[wire.Votes]; max(live, votes)-min(live, votes) > 2000 ||
		live < 3*sent[wire.Repair] || sent[wire.Repair] < 8*sent[wire.CatchUp] || sent[wire.CatchUp] < 5000 ||
		sent[wire.Streams] >= sent[wire.CatchUp] || sent[wire.Streams] < 2000 {
		t.Errorf("the classes got %v", sent)
	}
	l.Send(l.to, wire.Control, &wire.Probe{})
	if l.Pump(); l.out[len(l.out)-1].Class != wire.Control {
		t.Error("control waited behind data")
	}
}

// limitedFlow is feedback that limits one peer.
type limitedFlow struct {
	to   *peer.Peer
	rate float64
}

func (limitedFlow) Append(piggybacks []wire.Message, _ *peer.Peer, _ wire.Class, _ int) []wire.Message {
	return piggybacks
}
func (limitedFlow) Left(uplink.Turn) wire.Message    { return nil }
func (limitedFlow) Congestion() uplink.Congestion    { return uplink.Congestion{} }
func (limitedFlow) ShortTurn(*peer.Peer) (int, bool) { return 0, false }
func (l limitedFlow) FlowRate(to *peer.Peer) float64 {
	if to == l.to {
		return l.rate
	}
	return math.Inf(1)
}

func TestWhatWaitsForALimitedFlowIsBoundedIsInNoBacklogAndCanBeWithdrawn(t *testing.T) {
	slow, up, e := &peer.Peer{}, 1e12, env.New([32]byte{}, 0, time.Time{}, nil, nil)
	s := uplink.New(uplink.Config{
		Env: e, Estimator: estimator{&up}, Feedback: limitedFlow{slow, 10_000}, Emit: func(wire.Datagram) {},
		Seal: func(*peer.Peer, wire.Message, []byte) (wire.Datagram, bool) { return wire.Datagram{Size: 1000}, true },
	})
	ended := map[bool]int{}
	for range 100 {
		s.Queue(uplink.Run{To: slow, Class: wire.Live, Block: 1, Messages: []wire.Message{&wire.Shred{Data: make([]byte, 940)}}, Left: func(sent bool) { ended[sent]++ }})
	}
	s.Pump()
	if held := 100 - ended[true] - ended[false]; ended[true] != 1 || held < 19 || held > 21 || s.Backlog(wire.Live) != 0 {
		t.Errorf("%v have ended, and the backlog is %d", ended, s.Backlog(wire.Live))
	}
	if s.Withdraw(1); ended[false] != 99 {
		t.Errorf("%v have ended after the withdrawal", ended)
	}
}

func TestBlocksWaitWhileTheLinkIsReservedForVotes(t *testing.T) {
	l, left := newLink(), 0.0
	l.BesideVotes = func() float64 { return left }
	for class := range wire.Classes {
		l.Send(l.to, class, full)
	}
	l.runUntil(time.Second)
	if len(l.out) != 2 || l.out[0].Class != wire.Control || l.out[1].Class != wire.Votes {
		t.Errorf("%v left a reserved link", l.out)
	}
	left = math.Inf(1)
	if l.runUntil(2 * time.Second); len(l.out) != int(wire.Classes) {
		t.Errorf("only %v left in the end", l.out)
	}
}

func TestOtherDataKeepsToTheRateThatVotesLeaveIt(t *testing.T) {
	l := newLink()
	l.BesideVotes = func() float64 { return rate / 20 }
	for range 500 {
		l.Send(l.to, wire.Live, full)
		l.Send(l.to, wire.Repair, full)
		l.Send(l.to, wire.Votes, full)
	}
	l.runUntil(time.Second)
	sent := l.Sent()
	if others := sent[wire.Live] + sent[wire.Repair]; others < 45_000 || others > 51_000 || sent[wire.Votes] < 500_000 {
		t.Errorf("the classes got %v", sent)
	}
}

func TestRunsLeaveByRankUnlessNoLongerWanted(t *testing.T) {
	l := newLink()
	var left, dropped []int64
	for _, rank := range []int64{3, 1, 4, 2} {
		l.Queue(uplink.Run{
			To: l.to, Class: wire.Live, Rank: rank, Messages: slices.Repeat([]wire.Message{full}, 40),
			Wanted: func() bool { return rank != 2 },
			Left: func(sent bool) {
				if sent {
					left = append(left, rank)
				} else {
					dropped = append(dropped, rank)
				}
			},
		})
	}
	l.runUntil(time.Second)
	if !slices.Equal(left, []int64{1, 3, 4}) || !slices.Equal(dropped, []int64{2}) || len(l.out) != 120 || l.Backlog(wire.Live) != 0 {
		t.Fatalf("left %v, dropped %v, %d datagrams, backlog %d", left, dropped, len(l.out), l.Backlog(wire.Live))
	}
}

func TestStripesForOnePeerLeaveTogetherIfTheLinkIsFast(t *testing.T) {
	for up, want := range map[float64][]int{
		20 * wire.Mbit:   {0, 1, 2, 3, 4, 5, 6, 7},
		1000 * wire.Mbit: {0, 2, 4, 1, 3, 5, 6, 7},
	} {
		l := newLink()
		l.up = up
		peers := []*peer.Peer{new(peer.Peer), new(peer.Peer)}
		var left []int
		for i := range want {
			l.Queue(uplink.Run{
				To: peers[i%2], Class: wire.Live, Rank: int64(i), Joins: true, Messages: slices.Repeat([]wire.Message{full}, 18),
				Left: func(bool) { left = append(left, i) },
			})
		}
		l.runUntil(time.Second)
		if !slices.Equal(left, want) {
			t.Errorf("at %v bytes a second they left as %v, want %v", up, left, want)
		}
	}
}

func TestAStripeThatIsDueMuchLaterWaitsForItsTurn(t *testing.T) {
	l := newLink()
	l.up = 1000 * wire.Mbit
	peers := []*peer.Peer{new(peer.Peer), new(peer.Peer)}
	var left []int
	for i, due := range []time.Duration{0, 5, 30, 35, 100, 105} {
		l.Queue(uplink.Run{
			To: peers[i%2], Class: wire.Live, Rank: int64(due * time.Millisecond), Joins: true, Messages: []wire.Message{full},
			Left: func(bool) { left = append(left, i) },
		})
	}
	l.runUntil(time.Second)
	want := []int{0, 2, 1, 3, 4, 5}
	if !slices.Equal(left, want) {
		t.Errorf("they left as %v, want %v", left, want)
	}
}

// A probe that waited for the queue to drain would not show that the stripes overflowed it.
func TestControlPassesStripesThatLeftTogether(t *testing.T) {
	l := newLink()
	l.up = 100 * wire.Mbit
	for range 3 {
		l.Queue(uplink.Run{To: l.to, Class: wire.Live, Joins: true, Messages: slices.Repeat([]wire.Message{full}, 18)})
	}
	l.Pump()
	for range 20 {
		l.Send(l.to, wire.Control, full)
	}
	l.Pump()
	if len(l.out) != 3*18+20 {
		t.Errorf("%d datagrams left at once", len(l.out))
	}
}

func TestADatagramIsChargedTheHeadersOfItsFamily(t *testing.T) {
	for address, headers := range map[string]int{"192.0.2.1:1": 28, "[::ffff:192.0.2.1]:1": 28, "[2001:db8::1]:1": 48} {
		l := newLink()
		l.addr = netip.MustParseAddrPort(address)
		l.Send(l.to, wire.Live, full)
		l.Pump()
		if sent, want := l.Sent()[wire.Live], wire.Size(full)+wire.MaxEnvelope+headers; int(sent) != want {
			t.Errorf("to %s: %d bytes, want %d", address, sent, want)
		}
	}
}

func TestAFullQueueRefusesAndCounts(t *testing.T) {
	l := newLink()
	for l.Send(l.to, wire.CatchUp, full) {
	}
	if l.Env.Counts()["drop_uplink_catch_up_full"] != 1 || !l.Send(l.to, wire.Live, full) {
		t.Fatalf("counted %v, or refused another class too", l.Env.Counts())
	}
}

func TestAHostThatRunsLateStillFillsTheLinkWithABoundedQueue(t *testing.T) {
	for late, want := range map[time.Duration]int{8 * time.Millisecond: 980, 100 * time.Millisecond: 100} {
		l := newLink()
		for range 2000 {
			l.Send(l.to, wire.Live, full)
		}
		for l.Env.Now() < time.Second {
			before := len(l.out)
			l.Env.SetClock(l.Pump()+late, time.Time{})
			if burst := len(l.out) - before; burst > 13 {
				t.Fatalf("%v late, %d ms of data left at once", late, burst)
			}
		}
		if len(l.out) < want || len(l.out) > 1013 {
			t.Errorf("%v late, %d datagrams left in a second, want %d to 1,013", late, len(l.out), want)
		}
	}
}

func TestSpareRunsWaitForLiveDataAndYieldToRepair(t *testing.T) {
	l := newLink()
	spares := 0
	for range 1000 {
		l.Queue(uplink.Run{To: l.to, Class: wire.Live, Spare: true, Messages: []wire.Message{full}, Left: func(bool) { spares++ }})
		l.Send(l.to, wire.Repair, full)
		l.Send(l.to, wire.CatchUp, full)
	}
	if backlog := l.Backlog(wire.Live); backlog != 0 {
		t.Errorf("%d spare bytes count as backlog", backlog)
	}
	for range 400 {
		l.Send(l.to, wire.Live, full)
	}
	l.runUntil(450 * time.Millisecond)
	if spares > 0 {
		t.Errorf("%d spare runs passed live data", spares)
	}

	l.runUntil(510 * time.Millisecond)
	before, sparesBefore := l.Sent(), spares
	l.runUntil(930 * time.Millisecond)
	for class, want := range map[wire.Class]int{wire.Repair: 320, wire.Live: 80, wire.CatchUp: 20} {
		if got := int(l.Sent()[class]-before[class]) / 1000; got < want-2 || got > want+2 {
			t.Errorf("%v got %d of 420 datagrams, want %d", class, got, want)
		}
	}
	if sparesBefore > 3 {
		t.Errorf("%d spare runs left at once, on credit from their wait", sparesBefore)
	}
}

func TestPrivateRepairHasTheShareOfLiveDataAndGoesBeforeTheLastRank(t *testing.T) {
	l := newLink()
	answers, copies := 0, 0
	for range 1000 {
		l.Send(l.to, wire.Live, full)
		l.Queue(uplink.Run{To: l.to, Class: wire.Repair, Rank: uplink.Last, Messages: []wire.Message{full}, Left: func(bool) { copies++ }})
	}
	for range 200 {
		l.Queue(uplink.Run{To: l.to, Class: wire.Repair, Private: true, Messages: []wire.Message{full}, Left: func(bool) { answers++ }})
	}
	if backlog := l.Backlog(wire.Repair); backlog != 1200*uplink.WireSize(full) {
		t.Errorf("the backlog of repair is %d bytes", backlog)
	}
	if l.runUntil(380 * time.Millisecond); answers < 188 || answers > 194 || copies > 0 {
		t.Errorf("of 380 datagrams, %d were answers and %d copies", answers, copies)
	}
	if l.runUntil(500 * time.Millisecond); copies < 18 || copies > 24 {
		t.Errorf("%d copies left in the 100 ms after the answers, want 20", copies)
	}
}

func TestWhatLeftAtAnUnderratedRateDoesNotHoldUpTheLinkOnceItIsCorrected(t *testing.T) {
	for corrected, want := range map[float64]time.Duration{rate: 9 * time.Millisecond, rate / 80: time.Second} {
		l := newLink()
		l.up = rate / 100
		l.Queue(uplink.Run{To: l.to, Class: wire.Live, Messages: slices.Repeat([]wire.Message{full}, 10)})
		l.Send(l.to, wire.Live, full)
		if next := l.Pump(); next < 990*time.Millisecond || len(l.out) != 10 {
			t.Fatalf("%d datagrams left, and the next is due at %v, want 10 and 1 s", len(l.out), next)
		}
		l.up = corrected
		if next := l.Pump(); (next - want).Abs() > 2*time.Millisecond {
			t.Errorf("at %.0f bytes a second the next datagram is due at %v, want %v", corrected, next, want)
		}
	}
}

func TestARunLeavesAtItsOwnPace(t *testing.T) {
	l := newLink()
	l.Queue(uplink.Run{To: l.to, Class: wire.Live, Pace: 4 * rate, Messages: slices.Repeat([]wire.Message{full}, 1000)})
	if l.runUntil(100 * time.Millisecond); len(l.out) < 400 || len(l.out) > 430 {
		t.Errorf("%d datagrams left in 100 ms, want 400 and a turn", len(l.out))
	}
}

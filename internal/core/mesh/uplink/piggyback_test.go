package uplink_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// departure is a datagram that has left.
type departure struct {
	at       env.Time
	messages []wire.Message
}

// watch returns the list to which each datagram is added as it leaves.
func (l *link) watch(t *testing.T) *[]departure {
	var left []departure
	seal := l.Seal
	l.Seal = func(to *peer.Peer, m wire.Message, buf []byte) (wire.Datagram, bool) {
		messages := wire.AppendMessages(nil, m)
		if wire.Size(m) > wire.MaxMessage || len(messages) > wire.MaxBundled {
			t.Errorf("a datagram has %d messages in %d bytes", len(messages), wire.Size(m))
		}
		left = append(left, departure{l.Env.Now(), messages})
		return seal(to, m, buf)
	}
	return &left
}

func (l *link) runTimersUntil(end env.Time) {
	for next := l.Env.Now(); next <= end; next = min(l.Pump(), l.Env.Deadline()) {
		l.Env.SetClock(next, time.Time{})
		l.Env.FireTimers()
	}
}

func say(m wire.Message) func() wire.Message { return func() wire.Message { return m } }

func TestAPiggybackLeavesOnceInTheNextDatagramToItsPeer(t *testing.T) {
	l := newLink()
	left, done := l.watch(t), &wire.Done{Block: 7}
	l.Piggyback(l.to, time.Second, say(done))
	l.Piggyback(l.to, time.Second, say(nil))
	l.Send(new(peer.Peer), wire.Live, full)
	l.Queue(uplink.Run{To: l.to, Class: wire.Live, Block: 7, Messages: []wire.Message{full, full}})
	l.runTimersUntil(2 * time.Second)
	if len(*left) != 3 || !slices.Equal((*left)[1].messages, []wire.Message{done, full}) || len((*left)[2].messages) != 1 {
		t.Fatalf("left: %v", *left)
	}
	if sent := l.Sent(); sent[wire.Live] != uint64(3*uplink.WireSize(full)) || sent[wire.Control] != uint64(wire.Size(done)+1) {
		t.Errorf("the classes were charged %v, want the piggyback as control", sent)
	}
}

func TestPiggybacksThatFindNoCarrierShareTicksAndKeepTheirDeadlines(t *testing.T) {
	const piggybacks, within = 100, 200 * time.Millisecond
	l := newLink()
	left := l.watch(t)
	for i := range piggybacks {
		l.Env.After(time.Duration(i)*time.Millisecond, func() { l.Piggyback(new(peer.Peer), within, say(&wire.Done{Block: block.Ref(i)})) })
	}
	l.runTimersUntil(time.Second)
	ticks := map[env.Time]bool{}
	for _, d := range *left {
		ticks[d.at] = true
		waited := d.at - time.Duration(d.messages[0].(*wire.Done).Block)*time.Millisecond
		if waited < within/2 || waited > within {
			t.Errorf("a piggyback waited %v", waited)
		}
	}
	if len(*left) != piggybacks || len(ticks) > 3 {
		t.Errorf("%d piggybacks left at %d times", len(*left), len(ticks))
	}
}

func TestNoPiggybackIsLostWhenTheyDoNotFit(t *testing.T) {
	for _, size := range []int{1, 500} {
		l := newLink()
		left := l.watch(t)
		for range 40 {
			l.Piggyback(l.to, time.Hour, say(&wire.Seen{Stripes: make([]byte, size)}))
		}
		l.Send(l.to, wire.Live, full)
		l.runTimersUntil(time.Second)
		messages := 0
		for _, d := range *left {
			messages += len(d.messages)
		}
		if messages != 41 || len(*left) > 21 {
			t.Errorf("with piggybacks of %d bytes, %d messages left in %d datagrams", size, messages, len(*left))
		}
	}
}

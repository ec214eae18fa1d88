package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestStarved_ACallAfterALongTurnFindsTheNodeUnready(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 2)
	n := w.nodes[4]
	n.pause(true)
	w.nodes[0].publish(100)
	w.nodes[1].publish(100)
	for turn := time.Second; turn <= 12*time.Second; turn += time.Second {
		w.run(time.Second)
		n.env.NoteRunning(n.env.Now()+turn, w.wall())
	}
	n.Paused = false
	n.turn(func() {
		if n.Ready() || n.env.LastSuspend().Number != 0 {
			t.Errorf("ready is %v, after the suspend %+v", n.Ready(), n.env.LastSuspend())
		}
	})
	w.ready(n)
}

func TestStarved_ANodeThatRecoversIsUnreadyUntilItIsLevel(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 2)
	n := w.nodes[4]
	n.late = 400 * time.Millisecond
	n.alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypePull {
			return nil
		}
		return m
	}
	w.run(3 * time.Second)
	missed := []*block.Header{w.nodes[0].publish(100)}
	for range 4 {
		missed = append(missed, w.nodes[1].publish(300_000))
	}
	w.run(15 * time.Second)
	if n.Ready() {
		t.Fatal("it is ready while it starves")
	}
	for _, holder := range w.nodes[:4] {
		holder.up = 50_000
	}
	n.late, n.alter = 0, nil
	if w.until(time.Minute, "it is ready", n.Ready); !n.holds(missed...) {
		t.Error("it is ready without one producer's blocks")
	}
}

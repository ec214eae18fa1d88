package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestASentryAsksTheRecordersForItsValidator(t *testing.T) {
	w := idleWorld(t, 9, 1)
	validator, sentry, replicas, recorders := w.nodes[0], w.nodes[1], w.nodes[1:4], w.nodes[4:]
	validator.sentry = sentry
	w.parted = func(a, b int) bool { return min(a, b) == validator.index && max(a, b) != sentry.index }
	validator.nat = true
	for _, n := range append(w.nodes[1:], validator) {
		n.start()
	}
	w.ready(w.nodes...)
	w.spread(validator.publish(100))
	// The recorders take no more blocks, so all that they get is the record.
	for _, n := range recorders {
		n.alter = func(m wire.Message) wire.Message {
			if m.Type().Family() == wire.FamilyPull {
				return nil
			}
			return m
		}
	}
	validator.publish(100)
	w.run(2 * time.Second)
	for _, n := range replicas {
		n.kill()
	}
	validator.kill()
	for _, n := range recorders {
		n.alter = nil
		n.restart(nil)
	}
	sentry.restart(memfs.New())
	w.ready(sentry)
	validator.restart(memfs.New())
	w.ready(validator)
	validator.wantLost(2)
}

func TestABlockIsNotLostWhileAPeerOfTheSentryClaimsIt(t *testing.T) {
	w := idleWorld(t, 7, 1)
	validator, sentry, holders := w.nodes[0], w.nodes[1], w.nodes[2:]
	validator.sentry, validator.nat = sentry, true
	w.parted = func(a, b int) bool { return min(a, b) == validator.index && max(a, b) != sentry.index }
	for _, n := range append(w.nodes[1:], validator) {
		n.start()
	}
	w.ready(w.nodes...)
	first := validator.publish(5000)
	w.spread(first, validator.publish(100))
	w.run(20 * time.Second)
	for _, n := range holders {
		n.alter = mute
	}
	for _, n := range w.nodes[:2] {
		n.disk.Flip("0000000000000001.seg", 1000)
		if _, err := n.Store.Read(first); err == nil {
			t.Fatal("the damage was not found")
		}
	}
	// Two of five are too few to make the sentry unready.
	for _, n := range holders[2:] {
		n.disk.Flip("0000000000000001.seg", 1000)
		_, _ = n.Store.Read(first)
	}
	if w.clock.RunUntil(time.Minute, func() bool { return validator.Lost(validator.key) != nil }) {
		t.Fatal(validator.Lost(validator.key))
	}
	for _, n := range holders {
		n.alter = nil
	}
	w.until(time.Minute, "it comes back", func() bool { return validator.holds(first) })
}

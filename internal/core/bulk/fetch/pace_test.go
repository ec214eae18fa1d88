package fetch_test

import (
	"testing"
	"time"
)

func TestOnlyCatchUpLeavesRoomForWhatAnotherServiceHasBooked(t *testing.T) {
	r := newRig(t, 2)
	holder, asker, b := r.nodes[0], r.nodes[1], newSample(1, 1, 100_000)
	holder.hold(b, history)
	asker.fetcher.Book(3 * linkRate)
	asker.fetcher.Book(-2 * linkRate)
	asker.want(b, history, holder)
	young := newSample(2, 1, 50_000)
	holder.hold(young, time.Second)
	asker.want(young, time.Second, holder)
	if r.run(900 * time.Millisecond); holder.sent != int(young.Size) {
		t.Errorf("%d bytes were pulled in the booked second", holder.sent)
	}
	asker.await(400*time.Millisecond, 2)
}

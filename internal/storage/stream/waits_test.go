package stream_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestAReplacementIsNamedThoughNoStreamStaysOpenForLong(t *testing.T) {
	s := storeWith(t, signed(6, otherBytes(6, 6), replacing6)...)
	var waits stream.Waits
	poll := func(at time.Duration, want string) {
		t.Helper()
		f := (&node{ready: true}).follow(s, asPosition(signed(8)))
		f.ShareWaits(&waits, time.Unix(1e9, 0).Add(at))
		expect(t, f, want)
	}
	poll(0, "")
	poll(stream.Patience-1, "")
	poll(stream.Patience, "conflict(a6)?")
}

package shred

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestALargeBodyIsUsedAgainOnceAndOnlyUntilACollection(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	const size = mostStocked + 1
	var s Stock
	body := s.takeBody(size)
	if s.putBody(body); &s.takeBody(size)[0] != &body[0] || &s.takeBody(size)[0] == &body[0] {
		t.Error("a body that was given back did not go to exactly one later block")
	}
	s.putBody(body)
	if runtime.GC(); &s.takeBody(size)[0] == &body[0] {
		t.Error("a large body was kept beyond a collection")
	}
}

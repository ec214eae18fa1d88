package shred

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
)

func TestAWideBodyGoesToOneLaterBlockOfItsClassUnlessTheNodeHasBeenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, largest = 24 << 20, block.MaxSize + block.MaxShred - 1
		var s Stock
		body := s.takeBody(size)
		if s.putBody(body); &s.takeBody(mostStocked + 1)[0] == &body[0] {
			t.Error("a body went to a block of under half its size")
		}
		if &s.takeBody(largest)[0] != &body[0] || &s.takeBody(size)[0] == &body[0] {
			t.Error("a body that was given back did not go to exactly one later block")
		}
		s.putBody(body)
		if time.Sleep(wideRest + time.Second); &s.takeBody(size)[0] == &body[0] {
			t.Error("an idle node has kept a wide body")
		}
	})
}

func TestAStockKeepsTwoBodiesOrAsManyAsFitItsBytes(t *testing.T) {
	for size, want := range map[int]int{stockBytes / 32: 32, stockBytes / 3: 3, stockBytes: stockBodies} {
		var s Stock
		for range 40 {
			s.putBody(make([]byte, size))
		}
		if len(s.bodies) != want {
			t.Errorf("it keeps %d bodies of %d bytes, not %d", len(s.bodies), size, want)
		}
	}
}

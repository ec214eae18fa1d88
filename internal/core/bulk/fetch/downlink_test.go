package fetch

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestALinkThatHasFallenIsNotJudgedByEarlierPushes(t *testing.T) {
	var d downlink
	now := time.Hour
	arrive := func(shreds int, gap time.Duration) {
		for range shreds {
			now += gap
			d.arrived(now, block.MaxShred)
		}
	}
	arrive(10_000, 10*time.Microsecond)
	now += 3 * time.Second
	d.spend(now, time.Millisecond)
	arrive(200, 4*time.Millisecond) // 2.5 Mbit/s
	d.settled(now, 1000, 800)
	if limit := slices.Max(d.rates) / wire.Mbit; now >= d.limitedUntil || limit > 3 {
		t.Errorf("the pace is held to %.1f Mbit/s", limit)
	}
}

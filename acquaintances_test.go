package larkcast

import (
	"testing"
	"time"
)

func TestAGrowingListOfAcquaintancesIsWrittenWithinOneLook(t *testing.T) {
	var s rememberer
	var writes []time.Duration
	for now := firstRemembering; now <= time.Hour; now += firstRemembering {
		if s.due(now == 30*time.Minute) && now > 29*time.Minute {
			writes = append(writes, now)
		}
	}
	if len(writes) > 8 || writes[0] != 30*time.Minute {
		t.Errorf("it writes at %v", writes)
	}
}

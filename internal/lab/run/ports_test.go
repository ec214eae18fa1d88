package run

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestOtherTestsKeepOffTheLabsPorts(t *testing.T) {
	for range 30 {
		if end := nodetest.Port(t) + nodetest.LotSize; end > firstRange || nodetest.EndPort > firstRange {
			t.Fatalf("a test has the ports up to %d", end)
		}
	}
}

package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Only one trusted node has the block, and the sentries hear of it when the validator starts. They need 20 s to fetch it.
func TestAValidatorWaitsWhileItsSentriesFetchWhatATrustedNodeNames(t *testing.T) {
	t.Parallel()
	w, validator, listed := behindTwoSentries(t)
	holder := listed[2]
	for _, sentry := range w.nodes[2:4] {
		sentry.strangers = 1
	}
	w.parted = func(a, b int) bool {
		return w.walled(a, b) || max(a, b) == holder.index && min(a, b) != 2 && min(a, b) != 3
	}
	holder.alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeHave || m.Type() == wire.TypeHint {
			return nil
		}
		return m
	}
	validator.kill()
	w.run(5 * time.Second)
	body := w.body(1 << 20)
	only := w.sign(0, 1, ident.Hash{}, body)
	holder.push(only, body)
	holder.up = 100_000
	if w.run(20 * time.Second); w.nodes[2].holds(only) {
		t.Fatal("the sentry has the block already")
	}
	if took := validator.timeToReady(nil); !validator.holds(only) {
		t.Errorf("it is ready after %v without the block", took)
	}
}

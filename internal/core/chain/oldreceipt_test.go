package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A receipt of 92772d5 has its base above the last forked number, though its sender retains that number.
func TestAnOldSentrysReceiptAboveAForkStrandsNothing(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{0, window + grace/3} {
		receiptAboveAFork(t, age)
	}
}

// receiptAboveAFork replaces a block of some age, and has an old sentry confirm the next.
func receiptAboveAFork(t *testing.T, age time.Duration) {
	w := sharedSentryWorld(t, 1, 0)
	n, sentry := w.nodes[0], w.nodes[1]
	n.publish(100)
	forked := n.publish(100).Seq
	w.run(age)
	w.confirm(n.submit(chain.Request{Seq: forked, Body: w.body(100), Replace: true}))
	sentry.alter = func(m wire.Message) wire.Message {
		if receipt, ok := m.(*wire.Receipt); ok && receipt.Replica == sentry.key {
			old := *receipt
			old.Base = forked + 1
			return &old
		}
		return m
	}
	w.spread(n.publish(100))
	w.run(5 * time.Second)
	if stranded := n.Status().Stranded; len(stranded) > 0 {
		t.Errorf("block %d is called stranded", stranded[0].Seq)
	}
}

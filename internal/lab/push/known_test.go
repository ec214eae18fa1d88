package push

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/suite"
)

// runMempool runs blocks of known transactions, with one node in eight changed.
func runMempool(t *testing.T, nodes int, change func(*core.Config), settings ...string) *faults.Outcome {
	t.Helper()
	const mempool = "mempool={tx_size = [100, 700], private = 0.1, miss = [0.01, 0.1]}"
	tr := trial(t, nodes, false, append([]string{"blocks.interval=1500ms", "warmup=5s", "duration=9s", mempool}, settings...)...)
	tr.Options.Configure = func(node int, c *core.Config) {
		if node%8 == 0 && !tr.Plan.Nodes[node].Producer {
			change(c)
		}
	}
	o := runClean(t, tr)
	t.Logf("p95 %.3f s, upload %.2f, of which repair %.3f; %d delegates blamed", o.Latency.P95, o.Upload.Mean, o.Upload.RepairMean, o.Counters["delegates_blamed"])
	return o
}

func TestKnownTransactionsHalveTheUploadWithTheRealDecoderAsWithItsStandIn(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	counted := runMempool(t, 60, func(*core.Config) {})
	decoded := runMempool(t, 60, func(c *core.Config) { c.Suite = suite.Real() })
	if counted.Upload.Mean > 0.6 || counted.Upload.Mean != decoded.Upload.Mean || counted.Counters["known_bytes"] != decoded.Counters["known_bytes"] {
		t.Fail()
	}
}

func TestASurpriseIsMetByThePushAndNotThePull(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	o := runMempool(t, 60, func(*core.Config) {}, "mempool.surprise=0.2", "duration=24s")
	if o.Counters["needs_raised"] < 50 || o.Upload.RepairMean > 0.005 {
		t.Errorf("%d needs were raised", o.Counters["needs_raised"])
	}
}

func TestANodeWithASlowPoolIsPushedWholeBlocks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	o := runMempool(t, 60, func(c *core.Config) {
		e, start := c.Env, c.Env.Start
		e.Start = func(job env.Job) {
			if job.Work == env.Lookup {
				e.After(time.Second, func() { start(job) })
			} else {
				start(job)
			}
		}
	})
	if o.Counters["lookups_late"] == 0 || o.Upload.RepairMean > 0.005 {
		t.Fail()
	}
}

package faults_test

import (
	"flag"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
)

var (
	schedules = flag.Uint64("schedules", 0, "how many random schedules to run, in place of the quick set")
	first     = flag.Uint64("first", 1, "the seed of the first schedule")
	fullSize  = flag.Bool("full-size", false, "give the schedules 1.5 MB blocks")
	promises  = flag.Int("promises", 3, "hold the schedules to the promises up to this one")
	logs      = flag.Bool("logs", false, "print the faults and what the nodes log")
	long      = flag.Bool("long", false, "run the tests that take minutes")
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func run(t testing.TB, trial *faults.Trial) *faults.Outcome {
	t.Helper()
	if *logs {
		p := trial.Plan
		t.Logf("bootstrap %v, producers %v, behind NAT %v", p.Bootstrap(),
			p.Select(func(n *plan.Node) bool { return n.Producer }), p.Select(func(n *plan.Node) bool { return n.NAT }))
		for _, f := range trial.Plan.Faults {
			t.Logf("%s at %v for %v: nodes %v, disk %q, one way %v", f.Kind, f.At, f.For, f.Nodes, f.Disk, f.OneWay)
		}
		trial.Options.Log = func(node int) slog.Handler {
			return slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug}).WithAttrs([]slog.Attr{slog.Int("node", node)})
		}
	}
	outcome, err := trial.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return outcome
}

// keeps fails the test if any of the promises up to last was broken.
func keeps(t testing.TB, o *faults.Outcome, last int) {
	t.Helper()
	var details []string
	for _, v := range o.Breaking(last) {
		details = append(details, fmt.Sprintf("%s: %s", v.Rule, v.Detail))
	}
	if len(details) > 0 {
		t.Errorf("%d nodes, beta %d:\n%s", o.Nodes, o.Beta, strings.Join(details, "\n"))
	}
}

// recovers fails the test unless every block that was offered is confirmed in the end. The checker excuses
// a producer for good once a fault has hit it, and times a refused block from the call that published it.
// Nothing can be confirmed from a lost block on, and an application that counts its blocks is rightly refused.
func recovers(t testing.TB, p *plan.Plan, o *faults.Outcome) {
	t.Helper()
	for _, n := range o.Record.Nodes {
		for _, offer := range n.Publishes {
			if lost, broken := o.Lost[n.Index]; !offer.Confirmed && (!broken || offer.Slot < lost) {
				t.Errorf("node %d never had its slot at %v confirmed: %q", n.Index, p.Slots[offer.Slot].At, offer.Error)
			}
		}
	}
}

// quickSchedules is how many small schedules run by default.
const quickSchedules = 24

func TestRandomSchedules(t *testing.T) {
	counts := [...]uint64{faults.Small: quickSchedules, faults.Full: 1}
	if *schedules > 0 && *fullSize {
		counts = [...]uint64{faults.Full: *schedules}
	} else if *schedules > 0 {
		counts = [...]uint64{faults.Small: *schedules, faults.Full: 0}
	}
	for load, count := range counts {
		for seed := *first; seed < *first+count; seed++ {
			runSchedule(t, seed, faults.Load(load), *withVotes)
		}
	}
}

// runSchedule runs one random schedule as a parallel subtest.
func runSchedule(t *testing.T, seed uint64, load faults.Load, votes bool) {
	t.Helper()
	full := load == faults.Full
	t.Run(fmt.Sprintf("seed=%d,full-size=%v", seed, full), func(t *testing.T) {
		t.Parallel()
		defer func() {
			if t.Failed() {
				t.Logf("replay: go test ./internal/lab/faults -run RandomSchedules -schedules 1 -first %d -full-size=%v -votes=%v -promises %d -logs -v", seed, full, votes, *promises)
			}
		}()
		trial := must(faults.Draw(seed, load))
		if votes {
			trial.AddVotes()
		}
		outcome := run(t, trial)
		keeps(t, outcome, *promises)
		keepsVotes(t, outcome)
		recovers(t, trial.Plan, outcome)
	})
}

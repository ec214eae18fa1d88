package verdicts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/proto/judge"
)

// faultMemory is how long a failure is reported.
const faultMemory = 5 * time.Second

// downAfter is how long a judge must have failed to be down.
const downAfter = 10 * time.Second

var errSilent = fmt.Errorf("it gave no answer within %v", Timeout)

// ErrBehind is the fault of a judge for which items wait too long.
var ErrBehind = errors.New("it does not keep up")

// Batches sizes the calls to one judge, so that they end within Timeout. Its user's mutex guards it.
type Batches struct {
	limit    float64 // 0 until a call has ended
	parallel int
	quickest time.Duration // of the calls that were answered, which a batch of any size may take
	// smallest is the fewest items that were answered in one call, and smallestTook the quickest such call.
	smallest     int
	smallestTook time.Duration
}

// Size returns how many of the items that wait go into the next call.
func (b *Batches) Size(waiting, parallel int) int {
	b.parallel = parallel
	return min(waiting, int(b.largest()), max(minBatch, waiting/parallel))
}

func (b *Batches) largest() float64 { return cmp.Or(b.limit, firstBatch) }

// Note takes the outcome of a Call. A timeout halves the batch. An answer lets it grow towards what takes three quarters
// of the time beyond the quickest call's, and at least by one, since a judge may take as long for one item as for many. Each of the parallel calls
// has its share in that, since the first to end may have had the judge to itself.
// It at most doubles, unless half as many items again took under a tenth longer: votes would expire while slow calls grew.
func (b *Batches) Note(size int, took time.Duration, err error) {
	if errors.Is(err, errSilent) {
		b.limit = min(b.largest(), float64(max(1, size/2)))
	} else if err == nil {
		if b.quickest = min(cmp.Or(b.quickest, took), took); b.smallest == 0 || size < b.smallest {
			b.smallest, b.smallestTook = size, took
		} else if size == b.smallest {
			b.smallestTook = min(b.smallestTook, took)
		}
		most := 2 * size
		if 2*size >= 3*b.smallest && took < b.smallestTook*11/10 {
			most = MaxBatch
		}
		fits := int(min(time.Duration(size)*((Timeout-b.quickest)*3/4)/max(took-b.quickest, 1), MaxBatch))
		aim := float64(max(size+1, min(fits, most)))
		grown := min(aim, b.largest()+(aim-float64(size))/float64(max(1, b.parallel)))
		b.limit = min(max(b.largest(), grown), MaxBatch)
	}
}

// Call asks a judge once. It returns a valid verdict for each item, or an error.
func Call[T any](life context.Context, ask func(context.Context, []T) ([]judge.Verdict, error), items []T) ([]judge.Verdict, error) {
	ctx, cancel := context.WithTimeout(life, Timeout)
	defer cancel()
	verdicts, err := ask(ctx, items)
	switch {
	case err != nil && ctx.Err() != nil:
		return nil, errSilent
	case err != nil:
		return nil, err
	case len(verdicts) != len(items):
		return nil, fmt.Errorf("it gave %d verdicts for a batch of %d", len(verdicts), len(items))
	case slices.Max(verdicts) > judge.NotYet:
		return nil, fmt.Errorf("%d is no verdict", slices.Max(verdicts))
	}
	return verdicts, nil
}

// Faults remembers a judge's failure for a while. It is safe for concurrent use.
type Faults struct {
	mu     sync.Mutex
	latest error
	at     time.Time
	// since is the first of the failures that have followed each other with no answer between, or zero.
	since time.Time
}

// Latest returns the recent failure, or nil.
func (f *Faults) Latest() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.at) > faultMemory {
		return nil
	}
	return f.latest
}

// Add keeps the judge's own failure over the backlog that follows from it.
func (f *Faults) Add(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.since.IsZero() || time.Since(f.at) > faultMemory {
		f.since = time.Now()
	}
	if !errors.Is(err, ErrBehind) || time.Since(f.at) > faultMemory/2 {
		f.latest, f.at = err, time.Now()
	}
}

func (f *Faults) answered() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.since = time.Time{}
}

// lasted reports whether the judge has done nothing but fail for some time, and still does.
func (f *Faults) lasted(least time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.since.IsZero() && f.at.Sub(f.since) >= least && time.Since(f.at) <= faultMemory
}

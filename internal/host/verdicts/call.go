package verdicts

import (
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

var errSilent = fmt.Errorf("it gave no answer within %v", Timeout)

// ErrBehind is the fault of a judge for which items wait too long.
var ErrBehind = errors.New("it does not keep up")

// BatchSize returns how many of the items that wait go into the next call.
func BatchSize(waiting, parallel int) int {
	return min(waiting, MaxBatch, max(MinBatch, waiting/parallel))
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
	if !errors.Is(err, ErrBehind) || time.Since(f.at) > faultMemory/2 {
		f.latest, f.at = err, time.Now()
	}
}

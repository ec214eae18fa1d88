// Package verdicts stands between the core, which cannot wait, and a judge that may be slow, fail or never return.
// The core asks about an item until it has a final verdict. The judge is called with batches, on other goroutines.
//
// Invariants:
//   - Only a whole and valid answer of the judge yields Accept or Reject.
//   - Goroutines and memory are bounded, whatever the judge does.
package verdicts

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

const (
	// Timeout is how long one call to the judge may take.
	Timeout = 2 * time.Second
	// What waits is shared among the free calls, in batches between these sizes. Smaller ones spread the work
	// better and cost more calls. A judge that times out gets less: see Batches.
	minBatch, MaxBatch = 8, 64
	// firstBatch is the limit until the judge has answered. More spares a quick judge a few calls, and buries a slower one.
	firstBatch = 2
	// maxQueued bounds the items that wait for a call, and maxKnown those whose state is remembered.
	// One signer gets only as much of either as it leaves free.
	maxQueued, maxKnown = 1 << 14, 1 << 17
	// maxWait is how long an item waits for a call. An overloaded judge would otherwise see only votes that have expired.
	maxWait = time.Second
	// forgetAfter is how long a verdict is kept for which nobody asks.
	forgetAfter = 2 * time.Second
	// An item rests for firstPause after its first NotYet, and for failedPause after a call that failed.
	firstPause, failedPause = 20 * time.Millisecond, 500 * time.Millisecond
)

// Config is what a Queue needs. K names an item, and T is what the judge sees of it.
type Config[K comparable, T any] struct {
	Judge func(context.Context, []T) ([]judge.Verdict, error)
	// Signer, if set, returns the key that an item counts against.
	Signer func(K) ident.Key
	// Parallel is the most calls to Judge at once.
	Parallel int
	// LongestPause caps the rest after a NotYet, which doubles with each.
	LongestPause time.Duration
	// Answered, if set, is called after each call to Judge.
	Answered func()
}

// Queue is safe for concurrent use.
type Queue[K comparable, T any] struct {
	Config[K, T]
	life context.Context

	mu       sync.Mutex
	known    map[K]*state
	knownOf  map[ident.Key]int
	waiting  turns[T]
	calls    int // goroutines that call the judge
	starting int // those of them that have yet to take a batch
	// changed is closed, and replaced, whenever items are settled.
	changed chan struct{}
	swept   time.Time
	culled  time.Time // when waiting was last looked through
	heard   time.Time // the judge's last answer
	faults  Faults
	// sample is an item that the judge has answered, or else the first. probing says that probe runs.
	sample  *T
	probing bool
	batches Batches
}

// state is what is known of one item.
type state struct {
	signer   ident.Key
	verdict  judge.Verdict // Pending until it is first settled
	answered bool          // the judge itself has, at some time
	open     bool          // it waits for a call, or is in one
	asked    time.Time     // by the core, last
	since    time.Time     // when it was last opened or settled
	pause    time.Duration // after a NotYet
}

type request[T any] struct {
	item T
	*state
}

// New returns an empty Queue. The end of life ends its calls.
func New[K comparable, T any](life context.Context, c Config[K, T]) *Queue[K, T] {
	return &Queue[K, T]{
		Config: c, life: life, known: map[K]*state{}, knownOf: map[ident.Key]int{},
		waiting: turns[T]{bySigner: map[ident.Key][]request[T]{}}, changed: make(chan struct{}),
	}
}

// Ask returns the verdict on each key, which is Pending while the judge's first answer is awaited. It waits for up
// to patience for those that are new, unless the judge is busy. A final verdict is given once, and then forgotten.
// item makes what the judge sees of the i-th key.
func (q *Queue[K, T]) Ask(keys []K, item func(i int) T, patience time.Duration) []judge.Verdict {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	q.sweep(now)
	var fresh []*state
	for i, key := range keys {
		s := q.known[key]
		due := s == nil || !s.open && s.verdict == judge.NotYet && now.Sub(s.since) >= s.pause
		if !due {
			continue
		}
		var signer ident.Key
		if q.Signer != nil {
			signer = q.Signer(key)
		}
		if q.waiting.count+len(q.waiting.bySigner[signer]) >= maxQueued || s == nil && len(q.known)+q.knownOf[signer] >= maxKnown {
			q.faults.Add(ErrBehind)
			continue
		}
		if s == nil {
			s = &state{signer: signer, verdict: judge.Pending, asked: now}
			q.knownOf[signer]++
			q.known[key], fresh = s, append(fresh, s)
		}
		s.open, s.since = true, now
		q.waiting.add(request[T]{item(i), s})
	}
	if q.calls < q.Parallel {
		q.startCalls()
		q.await(fresh, patience)
	}
	verdicts := make([]judge.Verdict, len(keys))
	for i, key := range keys {
		verdicts[i] = q.collect(key, now)
	}
	return verdicts
}

// Defers reports whether an item's NotYet is the judge's own word, and the judge still answers, if only some calls.
func (q *Queue[K, T]) Defers(key K) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	s := q.known[key]
	return s != nil && s.answered && time.Since(q.heard) <= 2*Timeout
}

// Fault returns why the judge has lately left an item without a verdict, or nil.
func (q *Queue[K, T]) Fault() error { return q.faults.Latest() }

// Down reports whether the judge has done nothing but fail for 10 s, and still does.
func (q *Queue[K, T]) Down() bool { return q.faults.lasted(downAfter) }

// Fails is Down from the first retry that has failed too.
func (q *Queue[K, T]) Fails() bool { return q.faults.lasted(failedPause) }

func (q *Queue[K, T]) collect(key K, now time.Time) judge.Verdict {
	s := q.known[key]
	if s == nil {
		return judge.NotYet
	}
	s.asked = now
	if s.verdict == judge.Accept || s.verdict == judge.Reject {
		q.forget(key, s)
	} else if s.open && now.Sub(s.since) > maxWait+Timeout { // the judge ignores its context
		s.verdict = judge.NotYet
		q.faults.Add(errSilent)
	}
	return s.verdict
}

// sweep gives up on the items that have waited too long for a call, and forgets those that the core has.
func (q *Queue[K, T]) sweep(now time.Time) {
	if now.Sub(q.culled) >= firstPause {
		q.culled = now
		if stale := q.waiting.takeOlder(now.Add(-maxWait), q.Parallel*int(q.batches.largest())); len(stale) > 0 {
			q.settle(stale, nil, ErrBehind)
		}
	}
	if now.Sub(q.swept) > forgetAfter/2 {
		q.swept = now
		for key, s := range q.known {
			if !s.open && min(now.Sub(s.asked), now.Sub(s.since)) > forgetAfter {
				q.forget(key, s)
			}
		}
	}
}

func (q *Queue[K, T]) forget(key K, s *state) {
	delete(q.known, key)
	if q.knownOf[s.signer]--; q.knownOf[s.signer] == 0 {
		delete(q.knownOf, s.signer)
	}
}

// await releases the lock until some items are settled, or patience ends.
func (q *Queue[K, T]) await(states []*state, patience time.Duration) {
	if patience == 0 {
		return
	}
	timeout := time.After(patience)
	for over := false; !over && slices.ContainsFunc(states, func(s *state) bool { return s.open }); {
		changed := q.changed
		q.mu.Unlock()
		select {
		case <-changed:
		case <-timeout:
			over = true
		}
		q.mu.Lock()
	}
}

func (q *Queue[K, T]) startCalls() {
	for q.calls < q.Parallel && q.starting*q.batches.Size(q.waiting.count, q.Parallel) < q.waiting.count {
		q.calls++
		q.starting++
		go q.work()
	}
}

// work calls the judge for as long as items wait.
func (q *Queue[K, T]) work() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.starting--
	for q.waiting.count > 0 && q.life.Err() == nil {
		batch := q.waiting.take(q.batches.Size(q.waiting.count, q.Parallel))
		q.mu.Unlock()
		q.judge(batch)
		q.mu.Lock()
	}
	q.calls--
}

func (q *Queue[K, T]) judge(batch []request[T]) {
	began := time.Now()
	verdicts, err := q.call(batch)
	q.mu.Lock()
	q.batches.Note(len(batch), time.Since(began), err)
	q.settle(batch, verdicts, err)
	q.mu.Unlock()
	if q.Answered != nil {
		q.Answered()
	}
}

// call returns a valid verdict for each item, or an error.
func (q *Queue[K, T]) call(batch []request[T]) ([]judge.Verdict, error) {
	items := make([]T, len(batch))
	for i, r := range batch {
		items[i] = r.item
	}
	return Call(q.life, q.Judge, items)
}

// settle records the judge's verdicts, or NotYet for all if there is an error.
func (q *Queue[K, T]) settle(batch []request[T], verdicts []judge.Verdict, err error) {
	now := time.Now()
	for i, r := range batch {
		r.open, r.since = false, now
		if err != nil {
			r.verdict, r.pause = judge.NotYet, failedPause
		} else {
			r.answered, q.heard = true, now
			r.verdict, r.pause = verdicts[i], env.Backoff{First: firstPause, Last: q.LongestPause}.Next(r.pause)
		}
	}
	if err != nil {
		q.faults.Add(err)
	} else {
		q.faults.answered()
	}
	if err == nil || q.sample == nil {
		q.sample = new(batch[0].item)
	}
	if !q.probing && err != nil {
		q.probing = true
		go q.probe()
	}
	close(q.changed)
	q.changed = make(chan struct{})
}

// probe keeps asking a judge whose last call has failed. Items may be rare, and a sentry's validators then cast no votes,
// so no other call may show whether it still does.
func (q *Queue[K, T]) probe() {
	for probing := true; probing; {
		select {
		case <-q.life.Done():
			return
		case <-time.After(failedPause):
		}
		q.mu.Lock()
		q.sweep(time.Now())
		if probing = q.faults.lasted(0); probing && q.waiting.count == 0 {
			q.waiting.add(request[T]{*q.sample, &state{since: time.Now()}})
			q.startCalls()
		}
		q.probing = probing
		q.mu.Unlock()
	}
}

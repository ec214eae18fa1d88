package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	reach    = 10 * time.Second // the promised time for a block
	recovery = 30 * time.Second // this check's own limit for each step after the faults
	census   = 16 * time.Second // a lost vote is counted once it is 13 s old
)

// world is one run: its nodes, and the record that its clients write.
type world struct {
	dir    string
	began  time.Time
	rng    *rand.Rand // only to seed the others
	nodes  [nodeCount]*node
	keys   [keyCount]string
	serial atomic.Int64 // the number of votes, messages and requests

	shaking atomic.Bool // faults come and go
	proofs  sync.Map    // the votes' signatures that have been verified

	mu  sync.Mutex
	rec record
}

func (w *world) now() moment { return time.Since(w.began) }

func (w *world) edit(change func(*record)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(&w.rec)
}

// fork returns random numbers for another goroutine.
func (w *world) fork() *rand.Rand { return rand.New(rand.NewPCG(w.rng.Uint64(), 0)) }

// serials returns the first of some unused serial numbers.
func (w *world) serials(count int) int { return int(w.serial.Add(int64(count))) - count }

// filled returns a text, cut or filled up to a size with random bytes that depend on its beginning.
func filled(text string, size int) []byte {
	var seed [32]byte
	copy(seed[:], text)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data[copy(data, text):]) // It never fails.
	return data
}

// pause waits, and reports whether the context is still alive.
func pause(ctx context.Context, span time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(span):
	}
	return ctx.Err() == nil
}

// upTo draws a time below a limit.
func upTo(rng *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(rng.Int64N(int64(limit)))
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// await waits for something, but no longer than a recovery may take. The checker says what was missing.
func (w *world) await(done func() bool) {
	for end := w.now() + recovery; !done() && w.now() < end; {
		time.Sleep(200 * time.Millisecond)
	}
}

func (w *world) allReady() bool {
	return !slices.ContainsFunc(w.nodes[:], func(n *node) bool { return !n.status().Ready })
}

// play runs one seed, and returns its record.
func play(dir string, seed uint64) []byte {
	if os.Getpid() != 1 {
		must(errors.New("-inside is only for the run's own namespaces"))
	}
	w := &world{dir: dir, began: time.Now(), rng: rand.New(rand.NewPCG(seed, 0)), rec: record{Seed: seed}}
	if *appsFlag {
		w.rec.Rulings = map[string]moment{}
	}
	if *trustedFlag {
		w.rec.Trusted = trusted
	}
	w.build()
	for _, n := range w.nodes {
		w.inflict(down, []int{n.index}, func() {}, func() {}, n.start)
	}
	w.await(w.allReady)

	for _, kind := range []readerKind{byPositions, byPositions, byPositions, byCursor, byCursor, byConsumer, byConsumer} {
		go w.rove(kind, w.fork())
	}
	loaded, unload := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for key, gap := range [keyCount]time.Duration{120 * time.Millisecond, 600 * time.Millisecond, time.Second, 6 * time.Second} {
		active := new(atomic.Int64)
		for range 2 {
			p := &publisher{w: w, key: key, rng: w.fork(), active: active}
			clients.Go(func() { p.run(loaded, gap) })
		}
		// It has random numbers of its own, so that a seed draws the same faults with it as without.
		builder := &publisher{w: w, key: key, rng: rand.New(rand.NewPCG(seed, uint64(1+key))), active: active, headStart: true}
		clients.Go(func() { builder.run(loaded, 1500*time.Millisecond) })
	}
	for rank, i := range voters {
		rng := w.fork()
		clients.Go(func() { w.nodes[i].vote(loaded, 64>>(2*rank), rng) })
	}
	if *appsFlag {
		w.runApplications(loaded, &clients)
	}
	if *wideFlag {
		clients.Go(func() { w.publishWide(loaded, rand.New(rand.NewPCG(seed, 2+keyCount))) })
	}

	w.shake(*faultsFlag)
	w.edit(func(r *record) { r.Calm = w.now() })
	w.await(w.allReady)
	time.Sleep(reach)
	unload()
	clients.Wait()
	counted := time.After(census)

	for key, nodes := range publishers {
		p := &publisher{w: w, key: key, rng: w.fork(), active: new(atomic.Int64)}
		clients.Go(func() {
			for _, i := range nodes {
				w.await(func() bool { return p.work(withID, i).status == http.StatusOK })
			}
		})
	}
	clients.Wait()
	if *wideFlag {
		p := &publisher{w: w, key: validatorsKey, rng: w.fork(), wide: true}
		w.await(func() bool { return p.work(withID, validator).status == http.StatusOK })
	}
	<-counted
	w.await(func() bool {
		v := newVerdict()
		w.edit(v.completeness)
		return len(v.breaches) == 0
	})
	w.mu.Lock() // for good: the record is final
	for _, n := range w.nodes {
		w.rec.Errors = append(w.rec.Errors, n.errors()...)
	}
	w.rec.Strays = strays()
	return encode(&w.rec)
}

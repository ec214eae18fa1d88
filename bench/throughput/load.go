package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

const (
	// The nodes measure their links for settling, and then carry blocks for warming before the timed part.
	settling, warming = 2 * time.Second, 2 * time.Second
	// patience is how long a block may take to reach every node.
	patience = time.Minute
	// spread is how many places in the pool a body can begin at.
	spread = 8 << 20
)

// load publishes blocks, each of which is its index and then its own part of one pool of random bytes.
type load struct {
	nodes   []*node
	size    int
	pool    []byte
	refused atomic.Int64

	mu     sync.Mutex
	blocks []*sent
}

type sent struct {
	id         larkcast.BlockID
	due        time.Time
	saved      []time.Time   // at each node, in the order of their saving
	everywhere chan struct{} // closed once all have
}

// measure runs one network of a binary.
func measure(binary string, size int) (r result, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	var net network
	defer func() { cancel(); err = errors.Join(err, net.close()) }()
	if err := net.start(ctx, binary); err != nil {
		return r, err
	}
	l := &load{nodes: net.nodes, size: size, pool: make([]byte, size+spread)}
	rand.Read(l.pool)
	for _, node := range l.nodes {
		go func() { _ = node.Resume(ctx, httpapi.Place{}, l.noteSaved) }() // if it ends early, a block is not saved in time
	}
	time.Sleep(settling)
	if _, err := l.run(ctx, warming); err != nil {
		return r, err
	}
	var profiling errgroup.Group
	for role := range roles {
		if *profiles != "" {
			file := filepath.Join(*profiles, fmt.Sprintf("%s-%d-%v.pprof", filepath.Base(binary), size, role))
			profiling.Go(func() error { return l.nodes[role].profile(file, *duration) })
		}
	}
	if r, err = l.timed(ctx); err != nil {
		return r, err
	}
	for role := range roles {
		if *counters {
			err = errors.Join(err, l.nodes[role].printCounters(ctx))
		}
	}
	return r, errors.Join(err, profiling.Wait(), l.verify(ctx))
}

func (l *load) timed(ctx context.Context) (r result, err error) {
	var before [roles]float64
	for role := range roles {
		if before[role], _, err = l.nodes[role].usage(); err != nil {
			return r, err
		}
	}
	l.refused.Store(0)
	blocks, err := l.run(ctx, *duration)
	if err != nil {
		return r, err
	}
	megabytes := float64(len(blocks)*l.size) / 1e6
	for role := range roles {
		if r.cpu[role], r.peakMB[role], err = l.nodes[role].usage(); err != nil {
			return r, err
		}
		r.cpu[role] = (r.cpu[role] - before[role]) / megabytes
	}
	var waits []time.Duration
	var took time.Duration
	for _, b := range blocks {
		for _, at := range b.saved[1:] { // the first is the producer
			waits, took = append(waits, at.Sub(b.due)), max(took, at.Sub(blocks[0].due))
		}
	}
	slices.Sort(waits)
	r.rate, r.refused, r.p50, r.p99 = megabytes/took.Seconds(), l.refused.Load(), waits[len(waits)/2], waits[len(waits)*99/100]
	return r, nil
}

// run publishes for a while, and returns those blocks once every node has saved them.
func (l *load) run(ctx context.Context, while time.Duration) ([]*sent, error) {
	first, began := len(l.blocks), time.Now()
	calls, ctx := errgroup.WithContext(ctx)
	for range cmp.Or(*inFlight, min(max(3, 12e6/l.size), 64)) {
		calls.Go(func() (err error) {
			for body := make([]byte, l.size); err == nil; {
				index, b := l.next(first, began, while)
				if b == nil {
					break
				}
				l.fill(body, index)
				time.Sleep(time.Until(b.due))
				if err = l.publish(ctx, index, b, body); err == nil && *offer == 0 {
					err = b.await()
				}
			}
			return err
		})
	}
	err := calls.Wait()
	for _, b := range l.blocks[first:] {
		if err == nil {
			err = b.await()
		}
	}
	return l.blocks[first:], err
}

// next adds a block to a run, or returns nil if the run is over.
func (l *load) next(first int, began time.Time, while time.Duration) (index int, _ *sent) {
	l.mu.Lock()
	defer l.mu.Unlock()
	b, megabytes := &sent{due: time.Now(), everywhere: make(chan struct{})}, float64((len(l.blocks)-first)*l.size)/1e6
	if *offer > 0 {
		b.due = began.Add(time.Duration(megabytes / *offer * float64(time.Second)))
	}
	if megabytes >= *mostMB || max(b.due.Sub(began), time.Since(began)) > while {
		return 0, nil
	}
	l.blocks = append(l.blocks, b)
	return len(l.blocks) - 1, b
}

func (l *load) fill(body []byte, index int) {
	const prime = 104_729
	copy(body, l.pool[index*prime%spread:])
	binary.BigEndian.PutUint64(body, uint64(index))
}

func (l *load) publish(ctx context.Context, index int, b *sent, body []byte) error {
	for {
		published, err := l.nodes[producer].PublishDraft(ctx, larkcast.Draft{Label: strconv.Itoa(index), Body: body}, patience)
		if b.id = published.BlockID; !errors.Is(err, larkcast.ErrBusy) {
			return err
		}
		l.refused.Add(1)
		time.Sleep(20 * time.Millisecond)
	}
}

func (l *load) noteSaved(e httpapi.Event) error {
	if e.Kind != larkcast.EventBlock {
		return nil
	}
	index, err := strconv.Atoi(e.Block.Label)
	l.mu.Lock()
	defer l.mu.Unlock()
	b := l.blocks[index]
	if b.saved = append(b.saved, time.Now()); len(b.saved) == len(l.nodes) {
		close(b.everywhere)
	}
	return err
}

func (b *sent) await() error {
	select {
	case <-b.everywhere:
		return nil
	case <-time.After(patience):
		return fmt.Errorf("block %d has not reached every node in %v", b.id.Seq, patience)
	}
}

// verify reads every block back from every node.
func (l *load) verify(ctx context.Context) error {
	var readers errgroup.Group
	for _, node := range l.nodes {
		readers.Go(func() error {
			var got bytes.Buffer
			want := make([]byte, l.size)
			for index, b := range l.blocks {
				got.Reset()
				if err := node.Fetch(ctx, b.id, &got); err != nil {
					return err
				}
				if l.fill(want, index); !bytes.Equal(got.Bytes(), want) {
					return fmt.Errorf("a %v has other bytes for block %d than were published", node.role, b.id.Seq)
				}
			}
			return nil
		})
	}
	return readers.Wait()
}

package run

import (
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/store"
)

// syncTimer times the store's real syncs, and stretches them for a slow_disk event.
type syncTimer struct {
	mu    sync.Mutex
	least time.Duration
	took  record.Histogram
	ended time.Time // the latest sync
}

// slowTo makes every sync take at least d.
func (t *syncTimer) slowTo(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.least = d
}

// take returns how long the real disk took for each sync since the last call.
func (t *syncTimer) take() record.Histogram {
	t.mu.Lock()
	defer t.mu.Unlock()
	took := t.took
	t.took = nil
	return took
}

func (t *syncTimer) run(flush func() error) error {
	began := time.Now()
	err := flush()
	took := time.Since(began)
	t.mu.Lock()
	t.took.Add(took)
	rest := t.least - took
	t.ended = began.Add(max(took, t.least))
	t.mu.Unlock()
	time.Sleep(rest)
	return err
}

func (t *syncTimer) sinceSync() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.ended)
}

func (t *syncTimer) wrap(disk store.FS) store.FS { return timedFS{disk, t} }

type timedFS struct {
	store.FS
	timer *syncTimer
}

func (d timedFS) Sync() error { return d.timer.run(d.FS.Sync) }

func (d timedFS) Append(name string) (store.File, error) {
	f, err := d.FS.Append(name)
	if err != nil {
		return nil, err
	}
	return timedFile{f, d.timer}, nil
}

type timedFile struct {
	store.File
	timer *syncTimer
}

func (f timedFile) Sync() error { return f.timer.run(f.File.Sync) }

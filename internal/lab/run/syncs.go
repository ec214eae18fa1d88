package run

import (
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// syncTimer times the store's real syncs, and stretches them for a slow_disk event.
type syncTimer struct {
	mu    sync.Mutex
	least time.Duration
	took  record.Histogram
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
	took, err := t.stretch(flush)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.took.Add(took)
	return err
}

// stretch slows a sync, and returns how long the real disk took.
func (t *syncTimer) stretch(flush func() error) (time.Duration, error) {
	began := time.Now()
	err := flush()
	took := time.Since(began)
	t.mu.Lock()
	rest := t.least - took
	t.mu.Unlock()
	time.Sleep(rest)
	return took, err
}

// watchedFS times a store's syncs, and tells of each block that one has made durable before the store
// itself hears of it. So a save is what the disk did, and not what the node claims.
type watchedFS struct {
	store.FS
	timer *syncTimer
	saved func(*block.Header)
}

func (d watchedFS) Sync() error { return d.timer.run(d.FS.Sync) }

func (d watchedFS) Append(name string) (store.File, error) {
	f, err := d.FS.Append(name)
	if err != nil {
		return nil, err
	}
	return &watchedFile{File: f, disk: d}, nil
}

type watchedFile struct {
	store.File
	disk     watchedFS
	unsynced []*block.Header
}

func (f *watchedFile) Write(p []byte) (int, error) {
	if h := blocklog.RecordHeader(p); h != nil {
		f.unsynced = append(f.unsynced, h)
	}
	return f.File.Write(p)
}

func (f *watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	if h := blocklog.RecordHeader(p); h != nil {
		f.unsynced = append(f.unsynced, h)
	}
	return f.File.WriteAt(p, offset)
}

// Truncate is how the store takes back all that it wrote since the last sync.
func (f *watchedFile) Truncate(size int64) error {
	f.unsynced = nil
	return f.File.Truncate(size)
}

func (f *watchedFile) Sync() error {
	written := f.unsynced
	f.unsynced = nil
	if err := f.disk.timer.run(f.File.Sync); err != nil {
		return err
	}
	for _, h := range written {
		f.disk.saved(h)
	}
	return nil
}

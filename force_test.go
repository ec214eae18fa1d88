package larkcast_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// gated is a disk whose syncs wait for a gate to open, once it is shut.
type gated struct {
	store.FS
	shut *atomic.Bool
	open chan struct{}
}

type gatedFile struct {
	store.File
	disk gated
}

func (g gated) Append(name string) (store.File, error) {
	f, err := g.FS.Append(name)
	return gatedFile{f, g}, err
}

func (f gatedFile) Sync() error {
	if f.disk.shut.Load() {
		<-f.disk.open
	}
	return f.File.Sync()
}

func TestAForceThatFailedDoesNotTakeEffectLater(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.New(t, 1).Members[0]
		shut, open := new(atomic.Bool), make(chan struct{})
		m.Config.Bootstrap = []string{nodetest.Silent(t)}
		m.WrapFS = func(disk store.FS) store.FS { return gated{disk, shut, open} }
		m.Start()

		shut.Store(true)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		err := m.ForceReady(ended)
		close(open)
		wantError(t, err, context.Canceled)

		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if err := m.WaitReady(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("waiting for it to be ready gave %v", err)
		}
		must(t, m.ForceReady(nodetest.Context(t)))
	})
}

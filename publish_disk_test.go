package larkcast_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// dying is a disk that, once doomed, takes no more changes from the next sync of a table on.
type dying struct {
	store.FS
	doomed, dead *atomic.Bool
}

func (d dying) Append(name string) (store.File, error) {
	if d.dead.Load() {
		return nil, syscall.ENOSPC
	}
	f, err := d.FS.Append(name)
	return dyingFile{f, d, strings.HasSuffix(name, ".idx")}, err
}

type dyingFile struct {
	store.File
	disk  dying
	table bool
}

func (f dyingFile) Sync() error {
	if f.table && f.disk.doomed.Load() {
		f.disk.dead.Store(true)
	}
	if f.disk.dead.Load() {
		return syscall.ENOSPC
	}
	return f.File.Sync()
}

func (f dyingFile) Truncate(size int64) error {
	if f.disk.dead.Load() {
		return syscall.ENOSPC
	}
	return f.File.Truncate(size)
}

func dyingMember(t *testing.T) (m *nodetest.Member, doomed *atomic.Bool) {
	m, doomed = nodetest.New(t, 1).Members[0], new(atomic.Bool)
	m.WrapFS = func(disk store.FS) store.FS { return dying{disk, doomed, new(atomic.Bool)} }
	node, err := m.TryStart()
	must(t, err)
	t.Cleanup(func() { _ = node.Close() }) // which fails on a dead disk
	m.Node = node
	must(t, m.WaitReady(nodetest.Context(t)))
	m.MustPublish([]byte("one"))
	return m, doomed
}

func TestAPublishThatADeadDiskCannotTakeBackSaysSo(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, doomed := dyingMember(t)
		doomed.Store(true)
		_, err := m.Publish(t.Context(), 2, []byte("two"))
		unknown, ok := errors.AsType[*larkcast.UnknownOutcomeError](err)
		if !ok || unknown.Seq != 2 || !errors.Is(err, larkcast.ErrUnknownOutcome) || errors.Is(err, larkcast.ErrDiskFull) {
			t.Fatalf("the publish got %v", err)
		}
		_ = m.Close() // the disk is dead
		doomed.Store(false)
		must(t, m.Start().WaitReady(nodetest.Context(t)))
		if _, err := m.Publish(t.Context(), 2, []byte("other")); !errors.Is(err, larkcast.ErrSequence) {
			t.Errorf("other bytes got %v", err)
		}
		_, err = m.Publish(t.Context(), 2, []byte("two"))
		must(t, err)
	})
}

func TestAnUnknownOutcomeHasItsOwnCodeOverHTTP(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, doomed := dyingMember(t)
		doomed.Store(true)
		answer := httptest.NewRecorder()
		m.Serve().ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/v1/blocks", strings.NewReader("two")))
		body := answer.Body.String()
		if answer.Code != http.StatusInternalServerError || !strings.Contains(body, `"unknown_outcome"`) || !strings.Contains(body, `"seq":2`) {
			t.Errorf("the publish got %d %s", answer.Code, body)
		}
	})
}

func TestAProducerWaitsForTheFilesThatItCannotRead(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		m.MustPublish([]byte("one"))
		must(t, m.Close())
		files, err := filepath.Glob(filepath.Join(m.Config.DataDir, datadir.StoreDir, "0*"))
		must(t, err)
		for _, path := range files { // a folder in a file's place makes each read fail
			must(t, errors.Join(os.Rename(path, path+".away"), os.MkdirAll(filepath.Join(path, "filler"), 0o700)))
		}

		m.Start()
		awaitNote(t, m, "damaged_file", true)
		for range 100 {
			status, err := m.Status()
			must(t, err)
			if status.Ready {
				t.Fatal("it is ready, and does not know its last number")
			}
			time.Sleep(10 * time.Millisecond)
		}

		for _, path := range files {
			must(t, errors.Join(os.RemoveAll(path), os.Rename(path+".away", path)))
		}
		must(t, m.WaitReady(nodetest.Context(t)))
		if id := m.MustPublish([]byte("two")); id.Seq != 2 {
			t.Errorf("it signed number %d", id.Seq)
		}
	})
}

func TestABlockThatTheDiskRefusesUsesNoneOfItsKeysRate(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net, ctx := nodetest.New(t, 1), nodetest.Context(t)
		net.Network.Limits.BlockBytesPerSecond = 10_000
		net.Write()
		net.Members[0].Config.DiskLimit = 12 << 20
		node := net.StartAll()[0]
		if _, err := node.Publish(ctx, 1, make([]byte, 16<<20)); !errors.Is(err, larkcast.ErrDiskFull) {
			t.Fatalf("a block that is larger than the disk gave %v", err)
		}
		_, err := node.Publish(ctx, 1, make([]byte, 2<<20))
		nodetest.Must(t, err)
	})
}

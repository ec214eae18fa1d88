package larkcast_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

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

package nodetest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/larkcast/larkcast/internal/host/datadir"
)

// Rebuilt returns a ready producer that has lost its disk, and has begun again at a checkpoint above its block 2.
func Rebuilt(t *testing.T) *Member {
	t.Helper()
	m := Running(t, 2)[1]
	m.MustPublish([]byte("one"))
	m.MustPublish([]byte("two"))
	var err error
	m.Config.Checkpoint, err = m.Checkpoint()
	Must(t, errors.Join(err, m.Close()))
	for _, name := range []string{datadir.StoreDir, datadir.AnswersFile} {
		Must(t, os.RemoveAll(filepath.Join(m.Config.DataDir, name)))
	}
	Must(t, m.Start().WaitReady(Context(t)))
	return m
}

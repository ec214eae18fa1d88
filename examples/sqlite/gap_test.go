package sqlite_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

const execute = `import sqlite3, sys
with sqlite3.connect(sys.argv[1]) as db:
    db.execute(sys.argv[2])`

func TestItsAdviceAtAGapLetsItGoOn(t *testing.T) {
	d, m, ctx := newDatabase(t), nodetest.Running(t, 1)[0], nodetest.Context(t)
	m.MustPublish([]byte("one"))
	m.Serve()
	d.consume("consume.py", m, 1)
	m.MustPublish([]byte("two"))
	m.MustPublish([]byte("three"))

	nodetest.Must(t, m.Close())
	disk, err := vfs.Dir(filepath.Join(m.Config.DataDir, datadir.StoreDir))
	nodetest.Must(t, err)
	s := storetest.Open(t, disk)
	nodetest.Must(t, errors.Join(s.Prune(2*storetest.Retention), s.Close()))
	nodetest.Must(t, m.Start().WaitReady(ctx))
	m.MustPublish([]byte("four"))
	m.Serve()

	said, err := exec.CommandContext(ctx, "python3", "consume.py", m.Config.DataDir, d.path).CombinedOutput()
	gap, advice, found := strings.Cut(string(said), "To pass them: ")
	if err == nil || !found || !strings.Contains(gap, "blocks 2 to 3 ") {
		t.Fatalf("it ended with %v, and said %q", err, said)
	}
	d.holds(bodiesOf("blocks"), "one")

	nodetest.Must(t, exec.CommandContext(ctx, "python3", "-c", execute, d.path, advice).Run())
	d.consume("consume.py", m, 4)
	d.holds(bodiesOf("blocks"), "one, four")
	d.holds("SELECT count(*) FROM conflicts", "0")
}

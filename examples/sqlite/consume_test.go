// Package sqlite_test runs the Python example against a real node.
package sqlite_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/daemon"
)

const listBlocks = `import hashlib, sqlite3, sys
for seq, body in sqlite3.connect(sys.argv[1]).execute("SELECT seq, body FROM blocks ORDER BY rowid"):
    print(seq, hashlib.sha256(body).hexdigest())`

func TestKilledAgainAndAgainItStoresEachBlockOnce(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	const blocks = 40
	m, ctx := nodetest.Running(t, 1)[0], nodetest.Context(t)
	var want strings.Builder
	for range blocks {
		id := m.MustPublish(nodetest.Random(50_000))
		fmt.Fprintln(&want, id.Seq, id.Hash)
	}
	nodetest.Must(t, m.Close())
	serve := func() (stop func()) {
		running, end := context.WithCancel(ctx)
		stopped := make(chan error)
		go func() { stopped <- daemon.Run(running, daemon.Config{Node: m.Config}) }()
		return func() { end(); nodetest.Must(t, <-stopped) }
	}
	stop := serve()
	defer func() { stop() }()

	// consume runs the example until enough says so, and kills it in the middle of whatever came next.
	database := filepath.Join(t.TempDir(), "blocks.db")
	consume := func(enough func(lines, seq int) bool) {
		command := exec.CommandContext(ctx, "python3", "consume.py", m.Config.DataDir, database)
		command.Stderr = t.Output()
		out, err := command.StdoutPipe()
		nodetest.Must(t, err)
		nodetest.Must(t, command.Start())
		lines, seq := bufio.NewReader(out), 0
		for count := 0; count == 0 || !enough(count, seq); count++ {
			_, err := fmt.Fscanln(lines, new(string), &seq)
			nodetest.Must(t, err) // a repeated block would end it, through the table's primary key
		}
		nodetest.Must(t, command.Process.Signal(os.Kill))
		_ = command.Wait() // killed
	}
	node := client.Unix(m.Config.DataDir)
	defer node.Close()
	publish := func() (seq int) {
		for node.Ready(ctx) != nil && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond) // a poll: nothing depends on its length
		}
		id, err := node.Publish(ctx, nodetest.Random(50_000), 0, time.Minute)
		nodetest.Must(t, err)
		fmt.Fprintln(&want, id.Seq, id.Hash)
		return int(id.Seq)
	}
	for round := 1; round <= 5; round++ {
		last := publish() // so that every round has something to do
		consume(func(lines, seq int) bool { return lines == round || seq == last })
	}

	// The last run lives through a restart of the node.
	last, restarted := publish(), false
	consume(func(_, seq int) bool {
		if !restarted {
			stop()
			stop, restarted = serve(), true
			last = publish()
		}
		return seq == last
	})

	got, err := exec.CommandContext(ctx, "python3", "-c", listBlocks, database).Output()
	if nodetest.Must(t, err); string(got) != want.String() {
		t.Fatalf("the database holds\n%swant\n%s", got, &want)
	}
}

// withoutLineages makes a database as the example did before it stored lineages, at block 1 of a producer.
const withoutLineages = `import sqlite3, sys
with sqlite3.connect(sys.argv[1]) as db:
    db.execute("CREATE TABLE positions (producer TEXT PRIMARY KEY, seq INTEGER NOT NULL, hash TEXT NOT NULL)")
    db.execute("CREATE TABLE started (only INTEGER PRIMARY KEY CHECK (only = 1))")
    db.execute("INSERT INTO started VALUES (1)")
    db.execute("INSERT INTO positions VALUES (?, 1, ?)", sys.argv[2:])`

func TestAnOldDatabaseGoesOnAndIsToldOfAForkThatEndsInTheSameBytes(t *testing.T) {
	d, m := newDatabase(t), nodetest.Running(t, 1)[0]
	first := m.MustPublish([]byte("one"))
	nodetest.Must(t, exec.CommandContext(nodetest.Context(t), "python3", "-c", withoutLineages, d.path, first.Producer.String(), first.Hash.String()).Run())

	// consume publishes some bodies, and runs the example until it has stored the blocks of some numbers.
	consume := func(bodies []string, numbers ...int) {
		for _, body := range bodies {
			m.MustPublish([]byte(body))
		}
		m.Serve()
		d.consume("consume.py", m, numbers...)
	}
	consume([]string{"two", "three", "tick"}, 2, 3, 4)
	m.LoseBlocks()
	consume([]string{"uno", "dos", "tres", "tick", "five"}, 5)

	d.holds("SELECT json_extract(event, '$.seq') FROM conflicts ORDER BY 1", "1, 2, 3")
	d.holds(bodiesOf("siblings"), "uno, dos, tres")
}

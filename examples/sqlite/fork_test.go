package sqlite_test

import (
	"bufio"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// released is the example as it was before there were siblings. It must not be changed.
const released = "testdata/consume_92772d5.py"

// database is the file of several runs of the example.
type database struct {
	*testing.T
	path string
}

func newDatabase(t *testing.T) database {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	return database{t, filepath.Join(t.TempDir(), "blocks.db")}
}

// start runs a script. stores waits until it has stored the blocks of some numbers.
func (d database) start(script string, m *nodetest.Member) (stores func(numbers ...int), kill func()) {
	command := exec.CommandContext(nodetest.Context(d), "python3", script, m.Config.DataDir, d.path)
	command.Stderr = d.Output()
	out, err := command.StdoutPipe()
	nodetest.Must(d, err)
	nodetest.Must(d, command.Start())
	lines := bufio.NewReader(out)
	stores = func(numbers ...int) {
		for _, want := range numbers {
			var seq int
			if _, err := fmt.Fscanln(lines, new(string), &seq); err != nil || seq != want {
				d.Errorf("it stored block %d, want %d: %v", seq, want, err)
			}
		}
	}
	return stores, func() {
		nodetest.Must(d, command.Process.Kill())
		_ = command.Wait() // killed
	}
}

// consume runs a script until it has stored the blocks of some numbers.
func (d database) consume(script string, m *nodetest.Member, numbers ...int) {
	stores, kill := d.start(script, m)
	stores(numbers...)
	kill()
}

const listColumn = `import sqlite3, sys
print(", ".join(str(value) for value, in sqlite3.connect(sys.argv[1]).execute(sys.argv[2])))`

func (d database) column(query string) string {
	got, err := exec.CommandContext(nodetest.Context(d), "python3", "-c", listColumn, d.path, query).Output()
	nodetest.Must(d, err)
	return strings.TrimSpace(string(got))
}

func (d database) holds(query, want string) {
	d.Helper()
	if got := d.column(query); got != want {
		d.Errorf("%s gives %q, want %q", query, got, want)
	}
}

func bodiesOf(table string) string {
	return "SELECT CAST(body AS TEXT) FROM " + table + " ORDER BY seq"
}

func TestItStoresASiblingOnceThroughAKillAndAMove(t *testing.T) {
	t.Parallel()
	d, f := newDatabase(t), nodetest.NewFork(t)
	stores, kill := d.start("consume.py", f.Reader)
	stores(1, 2, 3)
	f.Heal()
	for patience := nodetest.Context(t); d.column(bodiesOf("siblings")) == ""; {
		nodetest.Must(t, patience.Err())
	}
	kill() // its position is now the sibling's
	f.Publish(4, "four")
	d.consume("consume.py", f.Primary, 4)
	d.holds(bodiesOf("blocks"), "one, two, three, four")
	d.holds(bodiesOf("siblings"), "another two")
}

func TestTheReleasedExampleHearsOfEveryOtherVersionAndCanBeUpgraded(t *testing.T) {
	t.Parallel()
	onReader, onPrimary, f := newDatabase(t), newDatabase(t), nodetest.NewFork(t)
	onPrimary.consume(released, f.Primary, 1, 2)
	stores, kill := onReader.start(released, f.Reader)
	stores(1, 2, 3)
	f.Heal()
	f.Publish(4, "four")
	stores(4)
	nodetest.Must(t, f.Reader.Close())
	f.Reader.Start().Serve()
	f.Publish(5, "five")
	stores(5)
	kill()
	f.Publish(6, "six")
	onReader.consume(released, f.Reader, 6)
	onPrimary.consume(released, f.Primary, 3, 4, 5, 6)

	const (
		taken    = "SELECT hash FROM blocks WHERE seq = 2"
		notTaken = "SELECT DISTINCT value FROM conflicts, json_each(event, '$.hashes') WHERE value NOT IN (SELECT hash FROM blocks)"
	)
	onReader.holds(notTaken, onPrimary.column(taken))
	onPrimary.holds(notTaken, onReader.column(taken))

	f.Publish(7, "seven")
	onReader.consume("consume.py", f.Reader, 7)
	onReader.holds(bodiesOf("blocks"), "one, two, three, four, five, six, seven")
	onPrimary.holds(bodiesOf("blocks"), "one, another two, three, four, five, six")
}

func TestItNotesARejectedBlockAndGoesOn(t *testing.T) {
	t.Parallel()
	d := newDatabase(t)
	judge, _ := nodetest.NewRejection(t)
	d.consume("consume.py", judge, 2)
	d.holds("SELECT seq FROM rejected", "1")
	d.holds(bodiesOf("blocks"), "good")
	newDatabase(t).consume(released, judge, 2)
}

package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

const backupWords = "BACKUP=$(mktemp"

// recipe returns the first shell block of the operators' manual that has some words.
func recipe(t *testing.T, words string) string {
	manual, err := os.ReadFile("../../docs/operations.md")
	must(t, err)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(manual), -1) {
		if strings.Contains(block[1], words) {
			return block[1]
		}
	}
	t.Fatalf("the manual has no recipe with %q", words)
	return ""
}

func TestTheManualsBackupRestoreAndUpgradeLoseNoBlock(t *testing.T) {
	t.Parallel()
	start, _, _ := strings.Cut(recipe(t, "larkcast init --data first"), "kill $FIRST $SECOND")
	publish := func(body string) string { return "echo " + body + " | larkcast publish --data first -\n" }
	script := "trap 'kill $FIRST $SECOND; wait' EXIT\n" + start +
		recipe(t, backupWords) + "larkcast follow --data first --consumer app --count 1 >/dev/null 2>&1\n" +
		recipe(t, backupWords) + publish("after the backup") +
		recipe(t, "mv first") + "grep -q app first/store/consumers.log\n" + publish("after the restore") +
		"kill $FIRST; wait $FIRST; rm -r first\n" + recipe(t, "mv first") + publish("after a loss") +
		recipe(t, "before-upgrade") + publish("after the upgrade") +
		"for n in first second; do larkcast follow --data $n --count 5 --out $n.blocks >/dev/null 2>&1; cat $n.blocks/*; done\n"
	for _, address := range []string{"127.0.0.1:7400", "127.0.0.1:7402"} {
		script = strings.ReplaceAll(script, address, nodetest.Address(t))
	}

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "sh", "-ec", script)
	shell.Dir, shell.WaitDelay = t.TempDir(), time.Second
	var log strings.Builder
	shell.Stderr = &log
	out, err := shell.Output()
	if want := strings.Repeat("hello\nafter the backup\nafter the restore\nafter a loss\nafter the upgrade\n", 2); err != nil || !strings.HasSuffix(string(out), want) {
		t.Fatalf("%v:\n%s\n%s", err, out, &log)
	}
}

func TestTheManualsBackupHasFilesThatAreReplacedMeanwhile(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	members, next := filepath.Join(dir, "first", "members"), filepath.Join(dir, "next")
	must(t, os.Mkdir(filepath.Dir(members), 0o700))
	replace := func() error { return errors.Join(os.WriteFile(next, []byte("whole"), 0o600), os.Rename(next, members)) }
	must(t, replace())

	script := "for i in $(seq 200); do\n" + recipe(t, backupWords) + `grep -q whole "$BACKUP/members" || exit 1; done`
	shell := exec.CommandContext(t.Context(), "sh", "-c", script)
	var log strings.Builder
	shell.Dir, shell.Stderr = dir, &log
	ended := make(chan error, 1)
	go func() { ended <- shell.Run() }()
	for len(ended) == 0 {
		must(t, replace())
	}
	if err := <-ended; err != nil {
		t.Fatalf("%v:\n%s", err, &log)
	}
}

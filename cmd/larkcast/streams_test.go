package main

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestThePythonOfTheManualServesAndCallsARequest(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	manual, err := os.ReadFile("../../docs/streams.md")
	must(t, err)
	dir := t.TempDir()
	for _, program := range regexp.MustCompile("(?s)```python\n(# (\\w+\\.py).*?)```").FindAllSubmatch(manual, -1) {
		must(t, os.WriteFile(filepath.Join(dir, string(program[2])), program[1], 0o600))
	}
	command := func(name string, arguments ...string) *exec.Cmd {
		c := exec.Command(name, arguments...)
		c.Dir = dir
		return c
	}
	m := nodetest.New(t, 2).Members
	server, caller := m[0].Config, m[1].Config
	node := func(c larkcast.Config, flags ...string) {
		background(t, command("larkcast", append([]string{"node", "--no-port-mapping", "--data", c.DataDir, "--network", c.NetworkFile, "--listen", c.Listen}, flags...)...))
	}
	node(server, strings.Fields(string(regexp.MustCompile(`--services .*`).Find(manual)))...)
	node(caller, "--bootstrap", server.Listen)
	background(t, command("python3", "server.py", "app.sock"))

	var printed []byte
	nodetest.Until(t, "an answer", func() bool {
		printed, err = command("python3", "client.py", caller.DataDir).Output()
		return err == nil
	})
	key, err := larkcast.Init(caller.DataDir)
	must(t, err)
	if want := "HELLO, " + key.String() + "\n"; string(printed) != want {
		t.Errorf("the client printed %q, want %q", printed, want)
	}
}

func TestAnArchiveIsFoundAndHandsOverABlock(t *testing.T) {
	t.Parallel()
	m, ctx := nodetest.New(t, 2).Members, nodetest.Context(t)
	seeker, c := m[0].Start(), m[1].Config
	background(t, exec.Command("larkcast", "node", "--archive", "--no-port-mapping",
		"--data", c.DataDir, "--network", c.NetworkFile, "--listen", c.Listen, "--bootstrap", seeker.Config.Listen))
	must(t, seeker.WaitReady(ctx))
	id := seeker.MustPublish([]byte("old"))
	nodetest.Until(t, "the archive has handed over the block", func() bool {
		archives, err := seeker.Providers(ctx, "larkcast.archive")
		if must(t, err); len(archives) != 1 {
			return false
		}
		stream, err := seeker.Dial(ctx, archives[0], "larkcast.archive")
		must(t, err)
		defer stream.Close()
		must(t, errors.Join(json.NewEncoder(stream).Encode(id), stream.CloseWrite()))
		body, _ := io.ReadAll(stream)
		return string(body) == "old"
	})
}

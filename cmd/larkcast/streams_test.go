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

// page is a page of the manual, and a folder that has its Python programs.
type page struct {
	t    *testing.T
	text []byte
	dir  string
}

func newPage(t *testing.T, name string) page {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	text, err := os.ReadFile("../../docs/" + name)
	must(t, err)
	dir := t.TempDir()
	for _, program := range regexp.MustCompile("(?s)```python\n(# (\\w+\\.py).*?)```").FindAllSubmatch(text, -1) {
		must(t, os.WriteFile(filepath.Join(dir, string(program[2])), program[1], 0o600))
	}
	return page{t, text, dir}
}

func (p page) command(name string, arguments ...string) *exec.Cmd {
	c := exec.CommandContext(nodetest.Context(p.t), name, arguments...)
	c.Dir = p.dir
	return c
}

// flagsFrom returns the first line that has a flag, from there on.
func (p page) flagsFrom(flag string) []string {
	return strings.Fields(string(regexp.MustCompile(flag + " .*").Find(p.text)))
}

func (p page) node(c larkcast.Config, flags ...string) {
	background(p.t, p.command("larkcast", append([]string{"node", "--no-port-mapping", "--data", c.DataDir, "--network", c.NetworkFile, "--listen", c.Listen}, flags...)...))
}

func TestThePythonOfTheManualServesAndCallsARequest(t *testing.T) {
	t.Parallel()
	page, m := newPage(t, "streams.md"), nodetest.New(t, 2).Members
	server, caller := m[0].Config, m[1].Config
	page.node(server, page.flagsFrom("--services")...)
	page.node(caller, "--bootstrap", server.Listen)
	background(t, page.command("python3", "server.py", "app.sock"))

	var err error
	var printed []byte
	nodetest.Until(t, "an answer", func() bool {
		printed, err = page.command("python3", "client.py", caller.DataDir).Output()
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

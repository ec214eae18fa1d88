package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestABuilderThatDiesPublishesNothing(t *testing.T) {
	m := nodetest.Running(t, 1)[0]
	m.Serve()
	for i, stream := range []string{"--stream=true", "--stream=false"} {
		publish := func(builder string) ([]byte, error) {
			return exec.Command("larkcast", "publish", "--data", m.Config.DataDir, stream, "--exec", builder).CombinedOutput()
		}
		for _, builder := range []string{"exit 1", "printf half; exit 1", "head -c 2000000 /dev/zero; kill -9 $$"} {
			if said, err := publish(builder); err == nil || !strings.Contains(string(said), "the builder failed") {
				t.Errorf("%s %q: %v: %s", stream, builder, err, said)
			}
		}
		whole := fmt.Sprint("whole", i)
		_, err := publish("printf " + whole)
		must(t, err)
		if b, err := m.Fetch(larkcast.BlockID{Producer: m.Key(), Seq: uint64(i + 1)}); err != nil || string(b.Body) != whole {
			t.Fatalf("block %d is %.20q: %v", i+1, b.Body, err)
		}
	}
}

func TestAPipeIsNotStreamed(t *testing.T) {
	m := nodetest.Running(t, 1)[0]
	m.Serve()
	for _, name := range []string{"-", "/dev/stdin"} {
		command := exec.Command("larkcast", "publish", "--data", m.Config.DataDir, "--stream", name)
		command.Stdin = strings.NewReader("half")
		if said, err := command.CombinedOutput(); err == nil || !strings.Contains(string(said), "--exec") {
			t.Errorf("%s: %v: %s", name, err, said)
		}
	}
	said, err := exec.Command("larkcast", "publish", "--data", m.Config.DataDir, "--stream", "source.go").CombinedOutput()
	if err != nil || !strings.Contains(string(said), `"seq":1,`) {
		t.Errorf("a file: %v: %s", err, said)
	}
}

func TestABuilderCanWriteItsSpansAsWindowsDoes(t *testing.T) {
	m := nodetest.Running(t, 1)[0]
	m.Serve()
	command := exec.Command("larkcast", "publish", "--data", m.Config.DataDir, "--spans", "spans",
		"--exec", `printf block; printf '\357\273\2770 5\r\n' > spans`)
	command.Dir = t.TempDir()
	for range 2 { // first without the file, and then with it
		if said, err := command.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		must(t, os.WriteFile(filepath.Join(command.Dir, "spans"), []byte("\ufeff0 5\n"), 0o600))
		command = &exec.Cmd{Path: command.Path, Args: command.Args, Dir: command.Dir}
	}
}

func TestAPublishThatCannotPrintNamesItsConfirmedBlock(t *testing.T) {
	m := nodetest.Running(t, 1)[0]
	m.Serve()
	said, err := exec.Command("sh", "-c", `larkcast publish --data "$0" source.go 1<source.go`, m.Config.DataDir).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "block 1 is confirmed") || !strings.Contains(string(said), "--seq 1") {
		t.Errorf("%v: %s", err, said)
	}
}

func TestAPublishWhoseReaderHasGoneNamesItsConfirmedBlock(t *testing.T) {
	m := nodetest.Running(t, 1)[0]
	m.Serve()
	gone, output, err := os.Pipe()
	must(t, err)
	defer output.Close()
	must(t, gone.Close())
	var said strings.Builder
	command := exec.Command("larkcast", "publish", "--data", m.Config.DataDir, "source.go")
	command.Stdout, command.Stderr = output, &said
	if err := command.Run(); !strings.Contains(said.String(), "block 1 is confirmed") {
		t.Errorf("%v: %s", err, &said)
	}
}

func TestABuilderThatFailsBeforeAFilterPublishesNothing(t *testing.T) {
	m := nodetest.Running(t, 1)[0]
	m.Serve()
	said, err := exec.Command("larkcast", "publish", "--data", m.Config.DataDir, "--exec", "(printf half; exit 1) | cat").CombinedOutput()
	if err == nil || m.MustPublish([]byte("whole")).Seq != 1 {
		t.Errorf("%v: %s", err, said)
	}
}

func TestABuilderCanWriteItsSpansToAPipe(t *testing.T) {
	m, pipe := nodetest.Running(t, 1)[0], filepath.Join(t.TempDir(), "spans")
	m.Serve()
	must(t, syscall.Mkfifo(pipe, 0o600))
	command := exec.CommandContext(nodetest.Context(t), "larkcast", "publish", "--data", m.Config.DataDir, "--spans", pipe,
		"--exec", "echo 0 5 > "+pipe+"; printf block")
	must(t, command.Run())
}

func TestTheShellsStartupFilesAddNothingToABlock(t *testing.T) {
	home := t.TempDir()
	startup := filepath.Join(home, ".bashrc")
	must(t, os.WriteFile(startup, []byte("echo banner\n"), 0o600))
	for name, value := range map[string]string{"HOME": home, "BASH_ENV": startup, "SSH_CLIENT": "somewhere", "SHLVL": "0"} {
		t.Setenv(name, value)
	}
	source, err := startBuilder("printf block")
	must(t, err)
	defer source.Close()
	if body, err := readBlock(source); string(body) != "block" {
		t.Errorf("the block is %q: %v", body, err)
	}
}

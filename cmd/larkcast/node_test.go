package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/client"
)

// startProcess runs a node of its own network as a process, after a shell command, and returns once it is ready.
func startProcess(t *testing.T, before string, log *os.File, flags ...string) (*exec.Cmd, *client.Client, string) {
	config := nodetest.New(t, 1).Members[0].Config
	arguments := []string{"-c", before + `; exec larkcast node "$@"`, "sh", "--data", config.DataDir, "--network", config.NetworkFile, "--listen", "127.0.0.1:0"}
	process := exec.CommandContext(t.Context(), "sh", append(arguments, flags...)...)
	process.Stderr = log
	must(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	if out, err := exec.Command("larkcast", "status", "--data", config.DataDir, "--wait", "30s").CombinedOutput(); err != nil {
		t.Fatalf("the node did not get ready: %v: %s", err, out)
	}
	node := client.Unix(config.DataDir)
	t.Cleanup(node.Close)
	return process, node, config.DataDir
}

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	reader, log, err := os.Pipe()
	must(t, err)
	defer log.Close()
	must(t, reader.Close())
	process, node, _ := startProcess(t, ":", log)
	if status, err := node.Status(nodetest.Context(t)); err != nil || status.Drops["log_line"] == 0 {
		t.Errorf("the lost lines are not counted: %v, %v", status.Drops, err)
	}
	must(t, process.Process.Signal(syscall.SIGTERM))
	must(t, process.Wait())
}

func TestConnectionsLeaveTheNodeItsDescriptors(t *testing.T) {
	t.Parallel()
	metrics := nodetest.Address(t)
	_, _, dir := startProcess(t, "ulimit -n 256", nil, "--metrics", metrics)
	for range 300 {
		leaked, err := net.Dial("tcp", metrics)
		must(t, err)
		defer leaked.Close()
		_, _ = fmt.Fprint(leaked, "GET /readyz HTTP/1.1\r\nHost: node\r\n\r\n")
	}
	publish := exec.Command("larkcast", "publish", "--data", dir, "-")
	publish.Stdin = strings.NewReader("a block, for which the store must make a file")
	giveUp := time.AfterFunc(20*time.Second, func() { _ = publish.Process.Kill() })
	defer giveUp.Stop()
	if out, err := publish.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestStatusGivesUpOnAPausedNode(t *testing.T) {
	t.Parallel()
	process, _, dir := startProcess(t, ":", nil)
	must(t, process.Process.Signal(syscall.SIGSTOP))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, "larkcast", "status", "--data", dir, "--wait", "100ms").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "gave no answer") {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestTheBanCommandReachesTheNode(t *testing.T) {
	t.Parallel()
	m := nodetest.Running(t, 1)[0]
	m.Serve()
	for want, span := range []string{"0", "10m"} {
		output(t, m, "", "ban", strings.Repeat("ab", 32), "--for", span)
		if bans, err := m.Bans(); len(bans) != want {
			t.Fatalf("after a ban for %s: %v, %v", span, bans, err)
		}
	}
}

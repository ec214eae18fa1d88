package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

const pythonExample = "../../examples/sidecar/application.py"

// python is the example's files.
type python struct {
	dir string
	key larkcast.Key
}

func newPython(t testing.TB) python {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	p := python{dir: t.TempDir()}
	key, err := exec.Command("python3", pythonExample, "key", filepath.Join(p.dir, "seed")).Output()
	must(t, errors.Join(err, p.key.UnmarshalText(bytes.TrimSpace(key))))
	return p
}

func (p python) serve(t testing.TB) (kill func()) {
	program, err := filepath.Abs(pythonExample)
	must(t, err)
	process := exec.Command("python3", program, "serve", "seed", "app.sock")
	process.Dir = p.dir
	out, err := process.StdoutPipe()
	must(t, err)
	kill = background(t, process)
	_, err = bufio.NewReader(out).ReadString('\n')
	must(t, err)
	return kill
}

// list makes the example's key a producer and a voter.
func (p python) list(net *nodetest.Net) {
	net.Network.Producers, net.Network.Voters = append(net.Network.Producers, p.key), append(net.Network.Voters, p.key)
	net.Write()
}

// sidecar runs a member as a process that the example judges and signs for.
func (p python) sidecar(t *testing.T, c larkcast.Config, flags ...string) (api *client.Client, kill func()) {
	file := filepath.Join(p.dir, "node.toml")
	must(t, os.WriteFile(file, fmt.Appendf(nil, `judge_blocks = "unix:app.sock"
judge_votes = "unix:app.sock"
signer = "unix:app.sock"
signer_keys = ["%s"]
guards = "guards"
port_mapping = false
`, p.key), 0o600))
	kill = background(t, exec.Command("larkcast", append([]string{"node", "--config", file, "--data", c.DataDir, "--network", c.NetworkFile, "--listen", c.Listen}, flags...)...))
	api = client.Unix(c.DataDir)
	t.Cleanup(api.Close)
	nodetest.Until(t, "readiness", func() bool { return api.Ready(t.Context()) == nil })
	return api, kill
}

func (p python) createGuard() error {
	return exec.Command("larkcast", "create-guard", filepath.Join(p.dir, "guards"), p.key.String()).Run()
}

func background(t testing.TB, process *exec.Cmd) (kill func()) {
	process.Stderr = t.Output()
	must(t, process.Start())
	kill = sync.OnceFunc(func() { _, _ = process.Process.Kill(), process.Wait() })
	t.Cleanup(kill)
	return kill
}

func TestPythonJudgesAndSignsThroughItsOwnCrash(t *testing.T) {
	t.Parallel()
	app, net, ctx := newPython(t), nodetest.New(t, 2), nodetest.Context(t)
	app.list(net)
	must(t, app.createGuard())
	killApp, peer := app.serve(t), net.Members[0].Start()
	node, _ := app.sidecar(t, net.Members[1].Config, "--bootstrap", peer.Config.Listen)
	must(t, peer.WaitReady(ctx))
	until := func(what string, holds func(larkcast.Status) bool) {
		t.Helper()
		nodetest.Until(t, what, func() bool {
			status, err := node.Status(ctx)
			must(t, err)
			return holds(status)
		})
	}
	noted := func(code string) func(larkcast.Status) bool {
		return func(s larkcast.Status) bool {
			return slices.ContainsFunc(s.Notes, func(n larkcast.Note) bool { return n.Code == code })
		}
	}
	sign := func(seq uint64) error {
		_, err := node.PublishDraft(ctx, larkcast.Draft{Producer: app.key, Seq: seq, Body: fmt.Append(nil, "signed ", seq)}, time.Minute)
		return err
	}
	propose := func(label string) {
		_, err := peer.SubmitDraft(ctx, larkcast.Draft{Label: label, Body: []byte(label)})
		must(t, err)
	}

	must(t, sign(1))
	peer.AwaitBlock("signed 1")
	stream := peer.Votes()
	_, err := node.Cast(ctx, larkcast.Ballot{Voter: app.key, Votes: [][]byte{[]byte("1:yes")}})
	must(t, err)
	if votes, _, err := stream.Next(ctx); err != nil || votes[0].Voter != app.key {
		t.Fatal(votes, err)
	}

	must(t, errors.Join(peer.Vote([]byte("junk")), peer.Vote([]byte("1:no"))))
	until("both verdicts", func(s larkcast.Status) bool { return s.Drops["vote_invalid"] == 1 && s.Votes.Delivered == 2 })
	propose("junk")
	until("a rejection", noted("block_rejected"))

	killApp()
	propose("2")
	until("a note", noted("judge_failing"))
	if err := sign(2); !errors.Is(err, larkcast.ErrSigner) {
		t.Fatalf("with no signer: %v", err)
	}
	app.serve(t)
	must(t, sign(2))
	events := string(output(t, net.Members[1], "", "follow", "--count", "3"))
	if strings.Count(events, `"rejected"`) != 1 || !strings.Contains(events, `"label":"2"`) {
		t.Errorf("the stream is\n%s", events)
	}
}

func TestAnOutsideSignerIsBehindItsGuard(t *testing.T) {
	t.Parallel()
	app, net, ctx := newPython(t), nodetest.New(t, 1), nodetest.Context(t)
	app.list(net)
	app.serve(t)
	must(t, app.createGuard())
	publishOnANewDisk := func(body string) error {
		config := net.Members[0].Config
		config.DataDir = t.TempDir()
		node, kill := app.sidecar(t, config)
		defer kill()
		_, err := node.PublishDraft(ctx, larkcast.Draft{Producer: app.key, Seq: 1, Body: []byte(body)}, time.Minute)
		return err
	}
	must(t, publishOnANewDisk("first"))
	if app.createGuard() == nil {
		t.Error("a record was made twice")
	}
	err := publishOnANewDisk("second")
	if p, ok := errors.AsType[*httpapi.Problem](err); !ok || p.Code != "signed" || p.Refused != 1 || p.Highest != 1 {
		t.Errorf("signing a number again: %#v", err)
	}
}

func TestWrongSidecarSettingsAreRefused(t *testing.T) {
	t.Parallel()
	net := nodetest.New(t, 1)
	config, key := net.Members[0].Config, net.Network.Producers[0].String()
	for flags, want := range map[string]string{
		"--judge-blocks app.sock":                         "judge_blocks: ",
		"--judge-votes unix:a --judge-parallel=-1":        "judge_parallel is -1",
		"--signer unix:a --signer-keys " + key:            "give all three",
		"--signer unix:a --guards g --signer-keys " + key: "larkcast create-guard",

		"--signer 127.0.0.1:1 --guards g --signer-keys " + key:                     "trust_local_users",
		"--trust-local-users --signer 127.0.0.1:1 --guards g --signer-keys " + key: "larkcast create-guard",
	} {
		arguments := []string{"node", "--data", config.DataDir, "--network", config.NetworkFile, "--listen", config.Listen, "--no-port-mapping"}
		out, err := exec.CommandContext(nodetest.Context(t), "larkcast", append(arguments, strings.Fields(flags)...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s: %v: %s", flags, err, out)
		}
	}
}

func TestTheExampleSignerNeitherLeavesNorTakesAPartialSeed(t *testing.T) {
	seed := filepath.Join(newPython(t).dir, "other")
	if exec.Command("sh", "-c", `ulimit -f 0; python3 "$0" key "$1"`, pythonExample, seed).Run() == nil {
		t.Fatal("a seed was written where no byte fits")
	}
	if _, err := os.Stat(seed); err == nil {
		t.Error("the failed write has left a seed")
	}
	must(t, os.WriteFile(seed, nil, 0o600))
	if out, err := exec.Command("python3", pythonExample, "key", seed).CombinedOutput(); err == nil || !bytes.Contains(out, []byte("has 0 bytes")) {
		t.Errorf("an empty seed gives %q", out)
	}
}

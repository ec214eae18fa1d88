package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
)

const smallBlocks = `
nodes = 8
warmup = "2s"
duration = "8s"
drain = "10s"
blocks = {size = 20000, interval = "1s", producers = 2}
votes = {rate = 10, voters = 0.5}
`

func TestRunRefusesWhatItCannotDo(t *testing.T) {
	t.Parallel()
	plain := writeScenario(t, smallBlocks)
	span := func(hosts, index, start string) []string {
		return []string{plain, "--hosts", hosts, "--index", index, "--start", start, "--base-port", fmt.Sprint(nodetest.Port(t)), "--out", t.TempDir()}
	}
	for want, args := range map[string][]string{
		"larklab sim":            {writeScenario(t, smallBlocks+`event = [{at = "1s", do = "power_loss", share = 0.2}]`)},
		"[shared_link]":          {writeScenario(t, smallBlocks+`shared_link = {nodes = 4, mbit = 100, queue = "1s"}`)},
		"no-such.toml":           {"no-such.toml"},
		"--host-mtu":             {plain, "--host-mtu", "576"},
		"must be used together":  {plain, "--hosts", "127.0.0.1"},
		"--base-port":            {plain, "--base-port", "65535"},
		"--index must be from 0": span("127.0.0.1,127.0.0.2", "2", "1"),
		"are both 127.0.0.1":     span("127.0.0.1,127.0.0.1", "0", "1"),
		"neither Unix seconds":   span("127.0.0.1", "0", "noon"),
		"choose a later --start": span("127.0.0.1", "0", "1000000000"),
	} {
		scratch := t.TempDir()
		lab := newProgram(t, append([]string{"run", "--scratch", scratch}, args...)...).start(t)
		if lab.wantExit(t, exitCannotRun); !strings.Contains(lab.stderr.String(), want) || !isEmpty(t, scratch) {
			t.Errorf("%v said %q, want %q and nothing left behind", args, &lab.stderr, want)
		}
	}
}

// await polls, since another process gives no other sign. The test's own time limit ends a wait in vain.
func await(done func() bool) {
	for tick := time.Tick(20 * time.Millisecond); !done(); {
		<-tick
	}
}

func TestUpServesCurlAndLeavesNothingWhenKilled(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("needs curl")
	}
	scratch := shortTempDir(t)
	lab := newProgram(t, "up", "--nodes", "4", "--scratch", scratch)
	lab.Stdout = nil
	guide, err := lab.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	lab.start(t)
	var answers []string // to the first two commands: publish on one node, read on another
	for lines := bufio.NewScanner(guide); len(answers) < 2 && lines.Scan(); {
		if command := lines.Text(); strings.HasPrefix(command, "curl") {
			answer, err := exec.Command("sh", "-c", command).CombinedOutput()
			if err != nil {
				t.Fatalf("%s: %v: %s", command, err, answer)
			}
			answers = append(answers, string(answer))
		}
	}
	if len(answers) != 2 || !strings.Contains(answers[0], `"seq":1`) || answers[1] != "hello" {
		t.Errorf("curl got %q", answers)
	}

	sockets, _ := filepath.Glob(filepath.Join(scratch, "*", "node*", datadir.SocketFile))
	if len(sockets) != 4 {
		t.Fatalf("the nodes' sockets are %v", sockets)
	}
	var connections []net.Conn
	for _, socket := range sockets {
		conn, err := net.Dial("unix", socket)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		connections = append(connections, conn)
	}
	lab.kill(t)
	await(func() bool { return isEmpty(t, scratch) })
	for _, conn := range connections {
		await(func() bool { _, err := conn.Write([]byte("G")); return err != nil })
	}
}

const partition = `{at = "2s", for = "1s", do = "partition", share = 0.25}`

const everyEvent = `
churn = {per_hour = 900}
event = [
	{at = "0s", for = "2s", do = "mute", share = 0.125},
	{at = "0s", for = "2s", do = "corrupt", share = 0.125},
	{at = "0s", for = "3s", do = "degrade", share = 0.25, up_mbit = 5, loss = 0.02},
	{at = "0s", do = "slow_disk", share = 1, role = "producer", fsync_ms = 150},
	{at = "1s", for = "2s", do = "votes", rate = 30},
	{at = "1500ms", for = "1s", do = "kill", share = 0.125, disk = "old"},
	` + partition + `,
	{at = "3s", for = "1s", do = "kill", share = 0.125, disk = "empty"},
	{at = "4s", for = "1s", do = "pause", share = 0.125},
	{at = "4s", do = "join", share = 0.125},
]`

func decodeResult(t *testing.T, lab *program) (r struct {
	Blocks    int
	Latency   struct{ Samples int } `json:"latency_s"`
	Publishes check.Publishes
	Votes     struct {
		Pairs     int
		Delivered float64
		WorstNode float64 `json:"worst_node"`
	}
	Counters map[string]uint64
	Cost     check.Cost
	Drops    map[string]int64 `json:"link_drops"`
	Hosts    []check.Host
},
) {
	t.Helper()
	if err := json.Unmarshal(lab.stdout.Bytes(), &r); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestRunDoesEveryEvent(t *testing.T) {
	t.Parallel()
	scratch, out := shortTempDir(t), t.TempDir()
	lab := newProgram(t, "run", writeScenario(t, smallBlocks+everyEvent), "--json", "--scratch", scratch, "--out", out).start(t)
	lab.wantExit(t, 0)
	r := decodeResult(t, lab)
	if r.Publishes.Confirmed != 8 || r.Latency.Samples == 0 || r.Cost.CPUMsPerNodeBlock == 0 || r.Cost.RSSMBP95 == 0 || !isEmpty(t, scratch) {
		t.Errorf("got %+v", r)
	}
	// The partition falls on two joiners, and ends 1.7 s after they are started. On a busy machine they have sent nothing by then.
	if r.Drops["partition"] == 0 && partitionDropsAmongRunningNodes(t) == 0 {
		t.Error("a partition drops nothing")
	}
	parts, err := record.ReadDir(out)
	if err != nil {
		t.Fatal(err)
	}
	whole := parts[0]
	if steps(whole, plan.Kill) < 3 || steps(whole, plan.Start) < 4 || steps(whole, plan.Pause) != 1 {
		t.Errorf("%d kills, %d starts and %d pauses", steps(whole, plan.Kill), steps(whole, plan.Start), steps(whole, plan.Pause))
	}
	for _, n := range whole.Nodes {
		for _, p := range n.Publishes {
			if p.Slot > 2 && p.ConfirmedAt-p.At < 150*time.Millisecond {
				t.Errorf("slot %d was confirmed in %v, before the slow disk could have synced", p.Slot, p.ConfirmedAt-p.At)
			}
		}
	}
}

func partitionDropsAmongRunningNodes(t *testing.T) int64 {
	file := writeScenario(t, smallBlocks+"event = ["+partition+"]")
	lab := newProgram(t, "run", file, "--json", "--scratch", shortTempDir(t)).start(t)
	lab.wantExit(t, 0)
	return decodeResult(t, lab).Drops["partition"]
}

var storm = flag.Bool("storm", false, "run the vote storm on 48 processes, which needs 16 idle cores")

func TestAVoteStormOnRealProcessesWithDefaultBuffers(t *testing.T) {
	if !*storm {
		t.Skip("needs -storm")
	}
	lab := newProgram(t, "run", "../../scenarios/vote-storm.toml", "--nodes", "48", "--socket-buffer", "106496",
		"--json", "--scratch", shortTempDir(t)).start(t)
	lab.wantExit(t, 0)
	r := decodeResult(t, lab)
	t.Logf("votes %+v, %d kernel drops, hosts %+v", r.Votes, r.Counters["drop_kernel_receive"], r.Hosts)
	if r.Votes.Pairs == 0 || r.Votes.Delivered < 0.9999 || r.Votes.WorstNode < 0.999 {
		t.Error("too few votes were delivered")
	}
	if runtime.GOOS == "linux" && r.Counters["drop_kernel_receive"] == 0 {
		t.Error("no drop in the kernel was counted, so none was shown to be recovered")
	}
}

func TestRunOnFourMachinesOfWhichOneIsMissingAndOneCrashes(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("needs several loopback addresses")
	}
	// Machines share a fixed start, so nothing waits for processes that begin slowly.
	untilARoundHas(t, "its machines in time, and a block that was confirmed and timed", runOnFourMachines)
}

func runOnFourMachines(t *testing.T) (evidence bool) {
	file, scratch, out, port := writeScenario(t, smallBlocks), shortTempDir(t), t.TempDir(), nodetest.Port(t)
	machine := func(index int, start time.Time) *program {
		return newProgram(t, "run", file, "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4", "--index", fmt.Sprint(index),
			"--start", start.Format(time.RFC3339Nano), "--settle", "5s", "--base-port", fmt.Sprint(port),
			"--scratch", scratch, "--out", out).start(t)
	}
	start := time.Now()
	steady, crashing := []*program{machine(1, start), machine(2, start)}, machine(3, start)
	// Machine 3 writes a record with a hole at its end after 10 s, which is while it measures.
	await(func() bool { _, err := os.Stat(filepath.Join(out, "nodes-3.record.json.gz")); return err == nil })
	crashing.kill(t)
	for _, lab := range append(steady, machine(3, start)) {
		lab.wantExit(t, 0)
	}
	if !isEmpty(t, scratch) {
		t.Error("scratch data was left behind")
	}

	report := newProgram(t, "report", out, "--json").start(t)
	report.wantExit(t, 0)
	r := decodeResult(t, report)
	t.Logf("got %+v", r)
	cameLate := strings.Contains(steady[0].stderr.String(), "count as dead until now")
	if len(r.Hosts) != 4 || !r.Hosts[0].Missing || r.Hosts[1].Crashed && !cameLate || !r.Hosts[3].Crashed || r.Hosts[3].ClockRoot != 1 {
		t.Error("the machines are misreported")
	}
	return !cameLate && r.Publishes.Confirmed > 0 && r.Latency.Samples > 0
}

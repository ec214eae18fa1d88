package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/larkcast/larkcast"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"larkcast": main}) }

func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir: "testdata", RequireExplicitExec: true,
		Setup: func(e *testscript.Env) error {
			e.Setenv("LARKCAST_PORT_MAPPING", "false")
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			// capture NAME PATTERN sets a variable to the pattern's group in the last standard output.
			"capture": func(ts *testscript.TestScript, _ bool, args []string) {
				match := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
				if match == nil {
					ts.Fatalf("no match")
				}
				ts.Setenv(args[0], match[1])
			},
			// expand FROM TO copies a file with its variables filled in.
			"expand": func(ts *testscript.TestScript, _ bool, args []string) {
				ts.Check(os.WriteFile(ts.MkAbs(args[1]), []byte(os.Expand(ts.ReadFile(args[0]), ts.Getenv)), 0o600))
			},
			// windows FILE saves a file again as Notepad would.
			"windows": func(ts *testscript.TestScript, _ bool, args []string) {
				text := "\ufeff" + strings.ReplaceAll(ts.ReadFile(args[0]), "\n", "\r\n")
				ts.Check(os.WriteFile(ts.MkAbs(args[0]), []byte(text), 0o600))
			},
			// term stops the oldest background command with SIGTERM.
			"term": func(ts *testscript.TestScript, _ bool, _ []string) {
				ts.Check(ts.BackgroundCmds()[0].Process.Signal(syscall.SIGTERM))
			},
		},
	})
}

func TestStatusShowsCatchUpWithTheTimeLeft(t *testing.T) {
	var out strings.Builder
	if err := printStatus(&out, &larkcast.Status{
		Network: "a\x1b[2Jb", Notes: []larkcast.Note{{Text: "It is behind."}},
		CatchUp: larkcast.CatchUpStatus{BlocksDone: 300, BlocksLeft: 900, SecondsLeft: new(215.0)},
		Heads:   []larkcast.Head{{BlockID: larkcast.BlockID{Seq: 300}, First: 1, Known: 1200}},
	}); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		"It is behind.", "300 of 1200 blocks (25%), about 3m35s left", "blocks 1 to 300 (peers have up to 1200)", `"a\x1b[2Jb"`,
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in\n%s", want, &out)
		}
	}
}

func TestStatusShowsWhatTheAlertsRestOn(t *testing.T) {
	var out strings.Builder
	status := larkcast.Status{Disk: larkcast.DiskStatus{Bytes: 1e6, Limit: 2e6, DamagedBlocks: 3, FailedSaves: 4}}
	status.Traffic.LiveBoundBytes = 5e6
	if err := printStatus(&out, &status); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"1.0 MB of 2.0 MB", "3 blocks found damaged", "4 saves failed", "5.0 MB"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in\n%s", want, &out)
		}
	}
}

func FuzzParseConfig(f *testing.F) {
	example, err := os.ReadFile("../../deploy/larkcast.toml")
	if _, parseErr := parseConfig(example, "/etc"); err != nil || parseErr != nil {
		f.Fatal(err, parseErr)
	}
	f.Add(example)
	f.Add([]byte("UP_MBIT = 1\nbootstrap = ['a:1']\npprof = true\nlog_level = 'warn'"))
	f.Fuzz(func(t *testing.T, text []byte) {
		settings, err := parseConfig(text, "/etc")
		if path, _ := settings["data"].(string); err == nil && path != "" && path[0] != '/' && path[0] != '~' {
			t.Fatalf("the path %q depends on the working folder", path)
		}
	})
}

func TestANumberOutOfRangeIsWrongUsage(t *testing.T) {
	for _, arguments := range [][]string{{"publish", "--seq", "0", "-"}, {"publish", "--producer", strings.Repeat("0", 64), "-"}, {"follow", "--count", "0"}} {
		command := exec.Command("larkcast", append(arguments, "--data", t.TempDir())...)
		if out, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != exitUsage {
			t.Errorf("%q: %v: %s", arguments, command.ProcessState, out)
		}
	}
}

func TestTheAdviceOnAFirstTryBeforeTheHistoryNamesNoBlockZero(t *testing.T) {
	advice := withAdvice(&larkcast.AmbiguousError{Next: 4}, larkcast.BlockID{}).Error()
	if strings.Contains(advice, " 0") || !strings.Contains(advice, "look for it") || !strings.Contains(advice, "--seq 4") {
		t.Error(advice)
	}
}

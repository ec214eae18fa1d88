// Command record runs real nodes under load and random faults, records what their HTTP clients send and
// get back, and checks that against the promises. See docs/contributing/record.md.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

var (
	binaryFlag    = flag.String("larkcast", "", "the command to test")
	oldFlag       = flag.String("old", "", "the last release's command, from which the network is upgraded node by node")
	firstFlag     = flag.Uint64("first", 1, "the first seed")
	countFlag     = flag.Uint64("count", 1, "the number of seeds")
	parallelFlag  = flag.Int("parallel", 3, "how many seeds run at once")
	portFlag      = flag.Int("port", 26000, "the first node's UDP port, inside each run's own namespace")
	faultsFlag    = flag.Duration("faults", 45*time.Second, "how long the faults go on")
	appsFlag      = flag.Bool("apps", true, "add judges, a failing signer, topics, requests to peers and a surge of publishes")
	trustedFlag   = flag.Bool("trusted", false, "list five nodes as trusted, in place of the bootstrap line")
	firewallsFlag = flag.Bool("firewalls", false, "leave two nodes without UDP, and block that of others now and then")
	wideFlag      = flag.Bool("wide", false, "add blocks of 16 to 32 MiB, and sign all with header version 3")
	outFlag       = flag.String("out", os.TempDir(), "where the folders of failing runs are kept")
	checkFlag     = flag.String("check", "", "check this record.json again, and run nothing")
	insideFlag    = flag.String("inside", "", "internal: the run's folder, once in the namespaces")
)

// Exit codes.
const (
	passed = iota
	breached
	couldNotRun
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	switch {
	case *checkFlag != "":
		os.Exit(judge(*checkFlag))
	case *binaryFlag == "" || *countFlag < 1 || *parallelFlag < 1 || flag.NArg() > 0:
		flag.Usage()
		os.Exit(couldNotRun)
	case *insideFlag != "":
		path := filepath.Join(*insideFlag, "record.json")
		must(os.WriteFile(path, play(*insideFlag, *firstFlag), 0o600))
		os.Exit(judge(path))
	}
	os.Exit(sweep())
}

// must ends the program, as one that could not run.
func must(err error) {
	if err != nil {
		log.Print("could not run: ", err)
		os.Exit(couldNotRun)
	}
}

// sweep runs the seeds side by side, and returns the worst exit code.
func sweep() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	must(os.MkdirAll(*outFlag, 0o700))
	var wg sync.WaitGroup
	slots := make(chan struct{}, *parallelFlag)
	codes := make([]int, *countFlag)
	for i := range *countFlag {
		slots <- struct{}{}
		wg.Go(func() {
			codes[i] = enter(ctx, *firstFlag+i)
			<-slots
		})
	}
	wg.Wait()
	return slices.Max(codes)
}

// enter runs this program again for one seed, in new namespaces. Its processes and addresses end with them.
func enter(ctx context.Context, seed uint64) int {
	self, err := os.Executable()
	must(err)
	dir, err := os.MkdirTemp(*outFlag, fmt.Sprintf("record-%d-", seed))
	must(err)
	words := slices.Concat([]string{"--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc", self},
		os.Args[1:], []string{"-first", fmt.Sprint(seed), "-inside", dir})
	cmd := exec.CommandContext(ctx, "unshare", words...)
	verdict, err := cmd.CombinedOutput()
	if err == nil {
		fmt.Printf("== seed %d passed\n%s", seed, verdict)
		must(os.RemoveAll(dir))
		return passed
	}
	fmt.Printf("== seed %d FAILED (%v), kept in %s\n%s", seed, err, dir, verdict)
	if cmd.ProcessState.ExitCode() == breached {
		return breached
	}
	return couldNotRun
}

// judge checks a stored record, prints the first breaches of each rule, and returns the exit code.
func judge(path string) int {
	text, err := os.ReadFile(path)
	must(err)
	var r record
	must(json.Unmarshal(text, &r))
	v := check(&r)
	fmt.Printf("%s\n", encode(v.counts))
	if len(v.breaches) == 0 {
		return passed
	}
	for rule, details := range v.breaches {
		fmt.Printf("%s, %d times:\n", rule, len(details))
		for _, detail := range details[:min(4, len(details))] {
			fmt.Println("   ", detail)
		}
	}
	return breached
}

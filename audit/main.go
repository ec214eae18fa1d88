// Command audit checks Larkcast's promises from outside, with a client and a checker that share no code
// with the product. It needs Linux, iproute2 and util-linux. See docs/contributing/audit.md.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	seedFlag     = flag.Uint64("seed", 1, "picks the payloads, the victims and the faults")
	nodesFlag    = flag.Int("nodes", 18, "the number of nodes, 16 to 25")
	binaryFlag   = flag.String("larkcast", "", "the command to audit (default: build ./cmd/larkcast)")
	onlyFlag     = flag.String("only", "", "the scenes to run, separated by commas (default: all)")
	actsFlag     = flag.String("acts", "", "the acts to play, separated by commas (default: all)")
	releasedFlag = flag.String("released", "", "earlier releases' commands, separated by commas, to audit the upgrade from each")
	parallelFlag = flag.Int("parallel", max(1, runtime.NumCPU()/4), "how many large networks run at once, beside three times as many small ones")
	keepFlag     = flag.Bool("keep", false, "keep the record, the logs and the data folders")
	insideFlag   = flag.String("inside", "", "internal: the scratch folder, once in the namespaces")
)

// longestAct ends an act in which one failure has made every later wait run out. The others take up to 5 minutes.
const longestAct = 8 * time.Minute

func main() {
	flag.Parse()
	if *nodesFlag < 16 || *nodesFlag > 25 || *parallelFlag < 1 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	acts := chosenActs(*actsFlag, *onlyFlag)
	if *insideFlag == "" {
		os.Exit(audit(acts))
	}
	os.Exit(report(check(run(*insideFlag, acts[slices.IndexFunc(acts, func(a act) bool { return a.name == filepath.Base(*insideFlag) })]))))
}

// audit plays the acts side by side, and returns the worst exit code.
func audit(acts []act) (code int) {
	dir, err := os.MkdirTemp("", "larkcast-audit-")
	must(err)
	if *keepFlag {
		defer log.Print("kept ", dir)
	} else {
		defer os.RemoveAll(dir)
	}
	if *binaryFlag == "" {
		*binaryFlag = filepath.Join(dir, "larkcast")
		system("", "go", "build", "-o", *binaryFlag, "github.com/larkcast/larkcast/cmd/larkcast")
	}
	system("", "go", "build", "-o", filepath.Join(dir, "signer"), "github.com/larkcast/larkcast/audit/signer")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var (
		wg     sync.WaitGroup
		mu     sync.Mutex
		failed []string
	)
	heavy, light := make(chan act, len(acts)), make(chan act, len(acts))
	for _, a := range acts {
		if a.nodes == 0 {
			heavy <- a
		} else {
			light <- a
		}
	}
	close(heavy)
	close(light)
	for _, queue := range slices.Repeat([]chan act{heavy, light, light, light}, *parallelFlag) {
		wg.Go(func() {
			for a := range queue {
				verdict, actCode := enter(ctx, filepath.Join(dir, a.name))
				if !*keepFlag {
					must(os.RemoveAll(filepath.Join(dir, a.name))) // Together, the acts' folders take over 10 GB.
				}
				mu.Lock()
				fmt.Printf("== %s\n%s", a.name, verdict)
				code = max(code, actCode)
				if actCode > 0 {
					failed = append(failed, a.name)
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	if *releasedFlag == "" {
		fmt.Println("== the upgrade was skipped: it needs -released")
	}
	fmt.Println("==", []string{"passed", "FAILED", "could not run"}[code], strings.Join(failed, ","))
	return code
}

// enter runs this program again in new namespaces, to play the act that the folder is named after.
// When it ends, its processes, links and mounts go with them.
func enter(ctx context.Context, dir string) (verdict []byte, code int) {
	self, err := os.Executable()
	must(err)
	must(os.Mkdir(dir, 0o700))
	words := []string{"--net", "--mount", "--pid", "--kill-child", "--mount-proc"}
	if os.Getuid() != 0 {
		words = append(words, "--map-root-user")
	}
	inner := []string{"-inside", dir, "-larkcast", *binaryFlag}
	cmd := exec.CommandContext(ctx, "unshare", slices.Concat(words, []string{self}, os.Args[1:], inner)...)
	cmd.Stderr = os.Stderr
	verdict, err = cmd.Output()
	if _, missing := os.Stat(filepath.Join(dir, "record.json")); missing != nil {
		return fmt.Appendln(nil, "could not run:", err), 2
	}
	if err != nil {
		return verdict, 1
	}
	return verdict, 0
}

// run plays an act, and returns the record.
func run(dir string, a act) *record {
	if os.Getpid() != 1 {
		must(fmt.Errorf("-inside is only for the audit's own namespaces"))
	}
	c := &cluster{
		ctx: context.Background(), dir: dir, seed: *seedFlag,
		rng: rand.New(rand.NewPCG(*seedFlag, 0)), byKey: map[string]int{}, next: map[int]uint64{},
	}
	c.began, c.rec.Beta, c.rec.VoteIDs = time.Now(), beta, map[int][]string{}
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	log.SetPrefix(fmt.Sprintf("%-9s", a.name))
	played := make(chan struct{})
	go func() {
		c.perform(a)
		close(played)
	}()
	select {
	case <-played:
	case <-time.After(longestAct):
		c.expect(0, "the act ends in time", c.now(), longestAct)
	}

	c.mu.Lock() // for good: the record is final
	text, err := json.Marshal(c.rec)
	must(err)
	must(os.WriteFile(filepath.Join(dir, "record.json"), text, 0o600))
	log.Printf("%.1f s: done", c.now().Seconds())
	return &c.rec
}

// report prints the verdict, with the first few violations of each rule, and returns the exit code.
func report(v verdict) int {
	for _, kind := range slices.Sorted(maps.Keys(v.Checked)) {
		fmt.Printf("checked %8d %s\n", v.Checked[kind], kind)
	}
	counts := map[string]int{}
	for _, broken := range v.Violations {
		if counts[broken.Rule]++; counts[broken.Rule] <= 10 {
			fmt.Printf("promise %d, %s: %s\n", broken.Promise, broken.Rule, broken.Detail)
		}
	}
	if len(counts) > 0 {
		fmt.Println("FAILED:", counts)
		return 1
	}
	fmt.Println("passed: no violation")
	return 0
}

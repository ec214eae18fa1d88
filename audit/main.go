// Command audit checks Larkcast's promises from outside, with a client and a checker that share no code
// with the product. It needs Linux, iproute2 and util-linux. See docs/audit.md.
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
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	seedFlag   = flag.Uint64("seed", 1, "picks the payloads, the victims and the faults")
	nodesFlag  = flag.Int("nodes", 18, "the number of nodes, 15 to 25")
	binaryFlag = flag.String("larkcast", "", "the command to audit (default: build ./cmd/larkcast)")
	onlyFlag   = flag.String("only", "", "the fault scenes to run, separated by commas (default: all)")
	keepFlag   = flag.Bool("keep", false, "keep the record, the logs and the data folders")
	insideFlag = flag.String("inside", "", "internal: the scratch folder, once in the namespaces")
)

type scene struct {
	name string
	play func(*cluster)
}

// faults are the scenes that run under load, in an order that the seed picks.
var faults = []scene{
	{"chaos", (*cluster).chaos},
	{"witnesses", (*cluster).witnesses},
	{"blackout", (*cluster).blackout},
	{"partitions", (*cluster).partitions},
	{"conflict", (*cluster).conflict},
	{"consumer", (*cluster).consumer},
	{"damage", (*cluster).damage},
	{"full", (*cluster).fullDisks},
	{"slow", (*cluster).slowLink},
	{"unsent", (*cluster).unsent},
}

func main() {
	flag.Parse()
	if *nodesFlag < 15 || *nodesFlag > 25 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	if *onlyFlag != "" {
		names := strings.Split(*onlyFlag, ",")
		faults = slices.DeleteFunc(faults, func(s scene) bool { return !slices.Contains(names, s.name) })
		if len(faults) != len(names) {
			must(fmt.Errorf("-only %s names an unknown scene", *onlyFlag))
		}
	}
	if *insideFlag == "" {
		os.Exit(enter())
	}
	os.Exit(report(check(run(*insideFlag))))
}

// enter runs this program again in new namespaces. When it ends, its processes, links and mounts go with them.
func enter() int {
	self, err := os.Executable()
	must(err)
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
	words := []string{"--net", "--mount", "--pid", "--kill-child", "--mount-proc"}
	if os.Getuid() != 0 {
		words = append(words, "--map-root-user")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cmd := exec.CommandContext(ctx, "unshare", slices.Concat(words, []string{self}, os.Args[1:], []string{"-inside", dir, "-larkcast", *binaryFlag})...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	err = cmd.Run()
	if _, missing := os.Stat(filepath.Join(dir, "record.json")); missing != nil {
		log.Print("the audit could not run: ", err)
		return 2
	}
	return cmd.ProcessState.ExitCode()
}

// run plays all scenes, and returns the record.
func run(dir string) *record {
	if os.Getpid() != 1 {
		must(fmt.Errorf("-inside is only for the audit's own namespaces"))
	}
	c := &cluster{
		ctx: context.Background(), binary: *binaryFlag, dir: dir, seed: *seedFlag,
		rng: rand.New(rand.NewPCG(*seedFlag, 0)), byKey: map[string]int{}, next: map[int]uint64{},
	}
	c.began, c.rec.Beta = time.Now(), beta
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	play := func(scenes ...scene) {
		for _, s := range scenes {
			log.Printf("%.1f s: %s", c.now().Seconds(), s.name)
			s.play(c)
		}
	}
	c.build(*nodesFlag)
	play(scene{"boot", (*cluster).boot}, scene{"uploads", (*cluster).measureUploads})
	stopLoad := c.load()
	play(scene{"bad input", (*cluster).badInput}, scene{"bursts", (*cluster).bursts}, scene{"token", (*cluster).token})
	c.rng.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	for _, s := range faults {
		play(s, scene{"  settle", (*cluster).settle})
	}
	play(scene{"lists", (*cluster).changeLists})
	stopLoad()
	play(scene{"replay", (*cluster).finish})
	play(scene{"gap", (*cluster).gap}, scene{"founder", (*cluster).founder})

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

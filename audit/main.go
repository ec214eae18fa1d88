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
	seedFlag     = flag.Uint64("seed", 1, "picks the payloads, the victims and the faults")
	nodesFlag    = flag.Int("nodes", 18, "the number of nodes, 16 to 25")
	binaryFlag   = flag.String("larkcast", "", "the command to audit (default: build ./cmd/larkcast)")
	onlyFlag     = flag.String("only", "", "the fault scenes to run, separated by commas (default: all)")
	actsFlag     = flag.String("acts", "", "the acts to play, separated by commas (default: all)")
	releasedFlag = flag.String("released", "", "an earlier release's command, to audit the upgrade from it")
	keepFlag     = flag.Bool("keep", false, "keep the record, the logs and the data folders")
	insideFlag   = flag.String("inside", "", "internal: the scratch folder, once in the namespaces")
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
	{"remnant", (*cluster).remnant},
	{"restarts", (*cluster).restarts},
	{"joiners", (*cluster).joiners},
}

// acts each get a network and a record of their own.
var acts = []scene{
	{"faults", (*cluster).faultsAct},
	{"forks", (*cluster).forksAct},
	{"small", (*cluster).smallAct},
	{"manual", (*cluster).manualAct},
	{"folders", (*cluster).foldersAct},
	{"rolling", (*cluster).rollingAct},
}

// pick keeps the scenes that a list names, or all if it is empty.
func pick(scenes []scene, list string) []scene {
	if list == "" {
		return scenes
	}
	names := strings.Split(list, ",")
	scenes = slices.DeleteFunc(scenes, func(s scene) bool { return !slices.Contains(names, s.name) })
	if len(scenes) != len(names) {
		must(fmt.Errorf("%s has an unknown name", list))
	}
	return scenes
}

func main() {
	flag.Parse()
	if *nodesFlag < 16 || *nodesFlag > 25 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	faults, acts = pick(faults, *onlyFlag), pick(acts, *actsFlag)
	if *insideFlag == "" {
		os.Exit(audit())
	}
	os.Exit(report(check(run(*insideFlag, acts[0]))))
}

// audit plays the acts one after another, and returns the worst exit code.
func audit() (code int) {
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
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	for _, act := range acts {
		fmt.Println("==", act.name)
		if *releasedFlag == "" && (act.name == "folders" || act.name == "rolling") {
			fmt.Println("skipped: it needs -released")
			continue
		}
		code = max(code, enter(ctx, act, filepath.Join(dir, act.name)))
	}
	fmt.Println("==", []string{"passed", "FAILED", "could not run"}[code])
	return code
}

// enter runs this program again in new namespaces. When it ends, its processes, links and mounts go with them.
func enter(ctx context.Context, act scene, dir string) int {
	self, err := os.Executable()
	must(err)
	must(os.Mkdir(dir, 0o700))
	words := []string{"--net", "--mount", "--pid", "--kill-child", "--mount-proc"}
	if os.Getuid() != 0 {
		words = append(words, "--map-root-user")
	}
	inner := []string{"-inside", dir, "-larkcast", *binaryFlag, "-acts", act.name}
	cmd := exec.CommandContext(ctx, "unshare", slices.Concat(words, []string{self}, os.Args[1:], inner)...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	err = cmd.Run()
	if _, missing := os.Stat(filepath.Join(dir, "record.json")); missing != nil {
		log.Print("the audit could not run: ", err)
		return 2
	}
	if err != nil {
		return 1
	}
	return 0
}

// run plays an act, and returns the record.
func run(dir string, act scene) *record {
	if os.Getpid() != 1 {
		must(fmt.Errorf("-inside is only for the audit's own namespaces"))
	}
	c := &cluster{
		ctx: context.Background(), dir: dir, seed: *seedFlag,
		rng: rand.New(rand.NewPCG(*seedFlag, 0)), byKey: map[string]int{}, next: map[int]uint64{},
	}
	c.began, c.rec.Beta = time.Now(), beta
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	act.play(c)

	c.mu.Lock() // for good: the record is final
	text, err := json.Marshal(c.rec)
	must(err)
	must(os.WriteFile(filepath.Join(dir, "record.json"), text, 0o600))
	log.Printf("%.1f s: done", c.now().Seconds())
	return &c.rec
}

func (c *cluster) play(scenes ...scene) {
	for _, s := range scenes {
		log.Printf("%.1f s: %s", c.now().Seconds(), s.name)
		s.play(c)
	}
}

// faultsAct takes one network through the calm scenes and then all faults.
func (c *cluster) faultsAct() {
	c.build(*binaryFlag)
	c.play(scene{"boot", (*cluster).boot}, scene{"uploads", (*cluster).measureUploads})
	stopLoad := c.load()
	c.play(scene{"bad input", (*cluster).badInput}, scene{"bursts", (*cluster).bursts}, scene{"token", (*cluster).token})
	c.rng.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	for _, s := range faults {
		c.play(s, scene{"  settle", (*cluster).settle})
	}
	c.play(scene{"lists", (*cluster).changeLists})
	stopLoad()
	c.play(scene{"replay", (*cluster).finish}, scene{"gap", (*cluster).gap}, scene{"founder", (*cluster).founder})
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

// Command throughput measures how many bytes of blocks a relay carries, and what each megabyte costs its producer, the
// relay and a leaf. It runs real nodes of each given binary in turn, and reads every block back from every node.
//
//	go run ./bench/throughput -sizes 131072,1500000 -rounds 3 OLD NEW
//
// NEW@3 runs NEW with header_version = 3. The nodes run on the loopback of a new network namespace, so it needs Linux, unshare, taskset, ip and nft.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/larkcast/larkcast/bench/internal/rig"
)

var (
	sizes    = flag.String("sizes", "1500000", "bytes in a block, as a list")
	offer    = flag.Float64("offer", 0, "MB/s; with 0 a block is sent as soon as one of those in flight is saved everywhere")
	inFlight = flag.Int("in-flight", 0, "calls at a time; by default 12 MB of blocks, and from 3 to 64")
	leaves   = flag.Int("leaves", 3, "the relay forwards one copy for each")
	duration = flag.Duration("duration", 5*time.Second, "of the timed part")
	mostMB   = flag.Float64("most-mb", 2000, "the timed part ends sooner if each node has had so much")
	rounds   = flag.Int("rounds", 1, "runs of each binary")
	profiles = flag.String("profiles", "", "a folder for CPU profiles of the timed part")
	counters = flag.Bool("counters", false, "print each role's link, disk and counters after a run, to tell what limits the rate")
	memory   = flag.String("memory", "/dev/shm", "where all leaves but one store, so that they do not share the measured disk")
	cores    = map[role]*string{
		producer: flag.String("producer-cores", "0-3", ""),
		relay:    flag.String("relay-cores", "4-7", ""),
		leaf:     flag.String("leaf-cores", "8-19", ""),
	}
	inside = flag.Bool("inside", false, "set by the command itself, in its namespace")
)

func main() {
	if flag.Parse(); flag.NArg() == 0 {
		log.Fatal("name one larkcast binary or more")
	}
	if !*inside {
		line := []string{"unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc", rig.Must(os.Executable()), "-inside"}
		log.Fatal(syscall.Exec(rig.Must(exec.LookPath(line[0])), append(line, os.Args[1:]...), os.Environ()))
	}
	rig.Must(exec.Command("ip", "link", "set", "lo", "up").Output())
	fmt.Println("binary\tsize\tMB/s\tp50 ms\tp99 ms\trefused\tCPU ms/MB: producer, relay, leaf\tpeak MB")
	for text := range strings.SplitSeq(*sizes, ",") {
		size, results := rig.Must(strconv.Atoi(text)), map[string][]result{}
		for range *rounds {
			for _, binary := range flag.Args() {
				r := rig.Must(measure(binary, size))
				results[binary] = append(results[binary], r)
				fmt.Printf("%s\t%d\t%v\n", binary, size, r)
			}
		}
		for _, binary := range flag.Args() {
			if all := results[binary]; len(all) > 1 {
				slices.SortFunc(all, func(a, b result) int { return int(1000 * (a.rate - b.rate)) })
				fmt.Printf("%s\t%d\t%v\tthe median run\n", binary, size, all[len(all)/2])
			}
		}
	}
}

// result is of one run. CPU and memory are by role.
type result struct {
	rate     float64 // MB/s of blocks that every node has saved
	p50, p99 time.Duration
	refused  int64
	cpu      [roles]float64 // ms for each MB. On loopback a sender pays for the delivery too.
	peakMB   [roles]float64
}

func (r result) String() string {
	return fmt.Sprintf("%.0f\t%d\t%d\t%d\t%.2f\t%.0f", r.rate, r.p50.Milliseconds(), r.p99.Milliseconds(), r.refused, r.cpu, r.peakMB)
}

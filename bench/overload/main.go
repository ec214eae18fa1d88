// Command overload offers real nodes blocks at fixed rates, whatever they answer, and reports what they deliver.
// A refused block is not offered again. Votes flow meanwhile. It checks each node's streams against the answers.
//
//	go run ./bench/overload -size 1500000 -offer 50,100,200,400
//	go run ./bench/overload -size 2000 -producers 1024 -nodes 16 -offer 1000,2000,4000,8000
//	go run ./bench/overload -size 200 -producers 512 -nodes 8 -offer 1000 -beside 200 -duration 10m
//
// The nodes are processes of this program, so that one can hold many keys. To compare two commits, build it in each.
// It needs Linux and taskset, and strace for -sync. The bodies of old blocks are cut out of the nodes' files, so that a long run fits any disk.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"
)

var (
	size      = flag.Int("size", 1_500_000, "mean bytes in a block; they vary by a third, within 32 MiB")
	offers    = flag.String("offer", "100", "blocks a second, as a list; each rate gets a new network")
	producers = flag.Int("producers", 1, "keys, of which a few are far busier than the rest")
	nodes     = flag.Int("nodes", 4, "the keys are shared among them, 64 each at most, and the last one votes")
	voteRate  = flag.Int("votes", 500, "a second")
	duration  = flag.Duration("duration", 15*time.Second, "of the load; its first fifth, up to 5 s, is not counted")
	every     = flag.Duration("every", 0, "print a line this often")
	cores     = flag.String("cores", "0-3 4-7 8-11 12-15", "the nodes take these in turn")
	beside    = flag.Int("beside", 0, "callers that keep other networks full on the same cores, to tell the capacity at each moment")
	slowSync  = flag.Duration("sync", 0, "added to each sync of each node")
	stopped   = flag.Float64("slow", 0, "the share of the time for which the last node but one is stopped")
	parent    = flag.String("dir", "/dev/shm", "where the nodes store")
	firstPort = flag.Int("port", 22000, "")
	profiles  = flag.String("profiles", "", "a folder for each node's profiles and status, at the end or with -every for each line")
	counters  = flag.Bool("counters", false, "print the nodes' counters after each run, and with -every those of the node that is furthest behind")
	nodeIndex = flag.Int("node", -1, "set by the command itself, for a node")
)

func main() {
	if flag.Parse(); *nodeIndex >= 0 {
		log.Fatal(runNode(*nodeIndex, flag.Arg(0)))
	}
	failed := false
	for text := range strings.SplitSeq(*offers, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		if err != nil || rate <= 0 {
			log.Fatalf("-offer: %q is no rate", text)
		}
		if err := measure(rate); err != nil {
			fmt.Printf("offered %s: FAILED: %v\n", text, err)
			failed = true
		}
	}
	if failed {
		os.Exit(1)
	}
}

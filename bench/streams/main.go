// Command streams measures what streams between peers do to blocks and votes. It starts one process for each node, on
// loopback, behind the lab's shaper. One has a home link of 20 Mbit/s up and 50 down with a queue of 100 ms, 60 ms from the others.
//
// In each slot of 3 s that node and a fast one publish a block each, and both vote 20 times a second. The loads take turns:
// none, a download, an upload, and a flood in which every other node dials, sends, reads and stalls as much as it can.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkcast/larkcast"
)

// The nodes with a part of their own.
const cloud, far, home = 0, 1, 2

var (
	nodes  = flag.Int("nodes", 10, "how many")
	slots  = flag.Int("slots", 20, "measured for each load")
	size   = flag.Int("size", 1_500_000, "of a block")
	port   = flag.Int("port", 28500, "the first")
	others = flag.String("others", "", "processors for the nodes that make the loads, as taskset -c takes them, so that they take none from those that are measured")
	// These are for the nodes' processes.
	index = flag.Int("index", -1, "")
	dir   = flag.String("dir", "", "")
	began = flag.Int64("began", 0, "")
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func folder(node int) string { return filepath.Join(*dir, strconv.Itoa(node)) }
func networkFile() string    { return filepath.Join(*dir, "network.toml") }

// now is the clock that all processes share.
func now() time.Duration { return time.Since(time.Unix(0, *began)) }

func main() {
	if flag.Parse(); *index >= 0 {
		runNode()
		return
	}
	*dir, *began = must(os.MkdirTemp("", "streams")), time.Now().UnixNano()
	keys := fmt.Sprintf("['%s', '%s']", must(larkcast.Init(folder(cloud))), must(larkcast.Init(folder(home))))
	must(0, os.WriteFile(networkFile(), fmt.Appendf(nil, "name = 'streams'\nproducers = %s\nvoters = %[1]s\n", keys), 0o600))
	all, ctx := errgroup.WithContext(context.Background())
	for i := range *nodes {
		line := slices.Concat([]string{must(os.Executable())}, os.Args[1:], []string{"-index", strconv.Itoa(i), "-dir", *dir, "-began", fmt.Sprint(*began)})
		if *others != "" && i != cloud && i != home {
			line = append([]string{"taskset", "-c", *others}, line...)
		}
		node := exec.CommandContext(ctx, line[0], line[1:]...)
		node.Stdout, node.Stderr = os.Stdout, os.Stderr
		all.Go(node.Run)
	}
	err := all.Wait()
	must(0, os.RemoveAll(*dir))
	must(0, err)
}

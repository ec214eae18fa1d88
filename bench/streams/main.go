// Command streams measures what streams and topics do to blocks and votes. It starts one process for each node, on
// loopback, behind the lab's shaper. One has a home link of 20 Mbit/s up and 50 down with a queue of 100 ms, 60 ms from the others.
//
// In each slot of 3 s that node and a fast one publish a block each, and both vote 20 times a second. The loads take turns:
// none, a download, an upload, a flood in which every other node dials, sends, reads and stalls as much as it can,
// a topic at its limit, and a flood of a topic.
package main

import (
	"context"
	"flag"
	"os"
	"os/exec"

	"github.com/larkcast/larkcast/bench/internal/rig"
)

// The nodes with a part of their own.
const cloud, far, home = 0, 1, 2

var (
	nodes  = flag.Int("nodes", 10, "how many")
	slots  = flag.Int("slots", 20, "measured for each load")
	size   = flag.Int("size", 1_500_000, "of a block")
	others = flag.String("others", "", "processors for the nodes that make the loads, as taskset -c takes them, so that they take none from those that are measured")
)

func main() {
	if flag.Parse(); rig.Index() >= 0 {
		runNode()
		return
	}
	rig.Run(*nodes, []int{cloud, home}, func(ctx context.Context, node int, line []string) *exec.Cmd {
		if *others != "" && node != cloud && node != home {
			line = append([]string{"taskset", "-c", *others}, line...)
		}
		c := exec.CommandContext(ctx, line[0], line[1:]...)
		c.Stdout = os.Stdout
		return c
	})
}

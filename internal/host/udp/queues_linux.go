package udp

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/larkcast/larkcast/internal/host/beat"
)

// queuePeriod is how often the queues of the host are read. A reading each second takes 0.7% of a node's CPU.
const queuePeriod = 4 * time.Second

// hostQueues counts what the queueing disciplines of the host's interfaces drop, of any program's packets.
// The sender is not told when one cuts a run short, or drops a packet that it had accepted.
// Reading them can wait for a lock of the kernel, so a goroutine does it.
type hostQueues struct {
	drops   atomic.Uint64
	stop    context.CancelFunc
	running sync.WaitGroup
}

// queueID names the root queueing discipline of an interface, whose counters include its children's.
type queueID struct {
	link   int
	handle uint32
}

// watch counts from now on, in the caller's network namespace. Where netlink is forbidden it counts nothing.
func (q *hostQueues) watch() {
	ctx, stop := context.WithCancel(context.Background())
	q.stop = stop
	kernel, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return
	}
	last := readQueues(kernel)
	q.running.Go(func() {
		defer kernel.Close()
		for {
			select {
			case <-ctx.Done():
				return
			case <-beat.Next(queuePeriod):
			}
			if now := readQueues(kernel); now != nil {
				q.drops.Add(growth(last, now))
				last = now
			}
		}
	})
}

func (q *hostQueues) close() {
	q.stop()
	q.running.Wait()
}

// readQueues returns each queue's count of drops, or nil if they could not be read.
func readQueues(kernel *netlink.Handle) map[queueID]uint32 {
	queues, err := kernel.QdiscList(nil)
	if err != nil {
		return nil
	}
	drops := map[queueID]uint32{}
	for _, queue := range queues {
		if a := queue.Attrs(); a.Parent == netlink.HANDLE_ROOT && a.Statistics != nil && a.Statistics.Queue != nil {
			drops[queueID{a.LinkIndex, a.Handle}] = a.Statistics.Queue.Drops
		}
	}
	return drops
}

// growth returns the drops between two readings. A count that has fallen is that of a new queue.
func growth(last, now map[queueID]uint32) (sum uint64) {
	if last == nil {
		return 0
	}
	for id, drops := range now {
		if drops >= last[id] {
			drops -= last[id]
		}
		sum += uint64(drops)
	}
	return sum
}

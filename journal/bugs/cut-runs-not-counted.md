# What an interface's queue cuts off a run is not counted

**Found by** a test that failed once on a busy machine.

## How it showed

`TestWhatTheInterfacesQueueDropsIsCounted` had 3,147 drops and counted 3,107, where it allowed 34 fewer. It passed 60 more runs.

## Cause

A node hands the kernel a run of datagrams as one packet. A queue such as `tbf` with a small burst splits it, and reports success if any part fits. The node sends singly only once a whole packet is refused. The test took that to happen at once, but a writer that is descheduled for a millisecond lets the queue drain by a datagram, and so the next run is cut too. A writer that pauses on purpose shows it every time.

## Options

The test writes 200 stripes, 3 ms apart, into a `tbf` of 10 Mbit/s. Its inner queue drops at the tail, or at the head as CoDel does. Real, on Linux 7.3.

| option | drops counted, at the tail | at the head | verdict |
| --- | --- | --- | --- |
| As it was | 0 of about 2,600 | 0 of about 2,600 | |
| Send no runs | 2,572 of 2,572 | 0 of 2,578 | We had taken this for a cure. It also costs [a third more CPU](../socket.md). |
| Send no runs where the interface has such a queue | | | Not built: the same blind spot, and a list of queues' names to keep. |
| Read the queues' own counters over netlink | all | all | Chosen. |

## Fix

A goroutine reads the root queue of each interface once a second, and the growth is the drop cause `host_queue`. It is not on the event loop, since the read can wait for the kernel's routing lock.
Other programs share those counters, and a TCP flow under `fq_codel` makes drops as a matter of course. So the cause stands apart from `kernel_queue`, which is the node's own, and no alert or note goes by it.

## Test

`TestWhatAQueueCutsOffARunIsCounted`, for both kinds of queue.

## Cost

One netlink request a second, not measured, and the library `vishvananda/netlink`. The count is an upper bound on the node's own loss.
A queue outside the node's network namespace, such as on a container's host, is part of the network, and is not seen.

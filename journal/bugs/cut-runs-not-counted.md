# Open: what an interface's queue cuts off a run is not counted

**Found by** a test that failed once on a busy machine.

## How it showed

`TestWhatTheInterfacesQueueDropsIsCounted` had 3,147 drops and counted 3,107, where it allowed 34 fewer. It passed 60 more runs.

## Cause

A node hands the kernel a run of datagrams as one packet. A queue such as `tbf` with a small burst splits it, and reports success if any part fits. The node sends singly only once a whole packet is refused. The test took that to happen at once, but a writer that is descheduled for a millisecond lets the queue drain by a datagram, and so the next run is cut too. A writer that pauses on purpose shows it every time.

## Fix

None. The socket is told nothing, so the only cure is to send no runs at all, or to read the counters of the host's queues, which other programs share. Peers still see the loss, and repair it.

## Test

`TestWhatAQueueCutsOffARunIsCounted` is expected to fail. The old test now has a queue that cannot drain between two writes, and allows one run in place of two.

## Cost

None.

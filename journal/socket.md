# The socket

All figures are real, from one virtual machine (32 AMD EPYC cores, Linux) whose load average other jobs
kept between 45 and 120. They are CPU times, which that load inflates; compare them only with each other.

## The problem

A 1.5 MB block is about 1,700 datagrams in, in runs of one short manifest and 16 equal shreds, and the node
has 25 ms of CPU for all of it. Through the standard library, sending and reading those datagrams alone
took 9.7 to 11.1 ms (`BenchmarkBlock/singly` in `internal/udp` at commit `cf7c05c`, three runs).

## The choice: recvmmsg and sendmmsg with GSO and GRO, called directly

The same datagrams take 1.2 to 1.6 ms and allocate nothing (`BenchmarkBlock/batched`). A run leaves as one
message with an I/O vector for each datagram, so nothing is copied to join it. The manifest is shorter than
the shreds and comes first, and GSO allows only the last segment to be short, so a stripe is two messages
in one call.

Two libraries were set aside on their interfaces, without being benchmarked. WireGuard's `conn` binds a port
on every address, with one socket for each family, where the node has to honour `--listen HOST:PORT`.
`x/net`'s batch calls return a `net.Addr` for each message, and go through the scheduler-aware system call
that the next section measures. The price is about 300 lines with `unsafe`, for Linux only. Other systems
use the standard library, one datagram a call.

## In a whole node

24 `larkcast node` processes on loopback, four declared at 1 Gbit/s and twenty at 50 up and 200 down, with
`GOMAXPROCS=4`. One published ten 1.5 MB blocks half a second apart. The figures are means over the twenty,
from `/proc/PID/task/*/schedstat`, in three alternating runs. Each variant is a change of one or two lines.

| variant | CPU for each block, ms | context switches |
| --- | --- | --- |
| **GSO and GRO, raw system calls** | **29.3, 31.4, 33.4** | **451 to 602** |
| `Syscall6` for `RawSyscall6` | 43.7, 37.3, 40.5 | 996 to 1,056 |
| batches without GSO and GRO | 42.3, 43.5, 41.3 | 801 to 1,048 |

Telling the Go scheduler about each call costs nearly as much as giving up segmentation, and doubles the
context switches. The likely cause, from reading the runtime and not from a trace, is that entering a system
call wakes its monitor thread when the process was idle, which a node is between bursts. The descriptor never
blocks, so raw calls are safe.

Loopback flatters GRO, since runs stay whole there. Behind a real link only what the interface's driver joins
again arrives as a run, so a home node will lie between the first row and the last. That was not measured.

## Drops

`SO_MEMINFO` gives the kernel's drop count on demand. `SO_RXQ_OVFL` would add a control message to reads and
tell nothing until a later packet gets through. Both count a joined run as one packet.

A full send buffer is waited for, up to 10 ms, and then counted. The caller is the core's owner, so an
interface that is stuck must not stop the node. No test reaches this path, since loopback never fills.

## Drops on the way out

A sender could lose 37,000 datagrams with every counter at 0. When the interface's queue refuses a packet, Linux returns
success from a UDP send, unless the socket has `IP_RECVERR`. With it the call fails with `ENOBUFS`, and that is `kernel_queue`.
The option has two prices.

- Each ICMP error now fails the next call on the socket, whoever that is for, and its report takes room in the receive buffer
  until it is read. So a call that fails empties the queue of reports and is tried again, and a wait that ends with `EPOLLERR`
  empties it too. The reports are counted as `unreachable`.
- A token bucket cuts a run into datagrams, and reports success if any of them fitted. So after a refusal the socket sends
  singly for 10 s. The first run that overflows can still lose up to its length uncounted, and the test allows that.

The queue's own counters, which netlink gives, are for the whole interface and not for this socket. We first left them out for that.
They are now the separate cause `host_queue`, since [nothing else sees the silent drops](bugs/cut-runs-not-counted.md).

## A clock that counts a suspend

Go's monotonic clock is `CLOCK_MONOTONIC`, which stands still while the host sleeps. A node that woke took its peers' last answers
for fresh, and said that confirmed blocks did not exist. The core's clock and its timer are now `CLOCK_BOOTTIME`. Reading it
is a system call where Go's needs none, about 0.7% of a node's time. The test runs in a time namespace whose boot clock alone is
a year ahead.

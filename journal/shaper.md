# Shaping links for real processes

## The problem

The real lab needs the simulator's link model between processes, without root, and the kernels at hand
have no netem. Ten nodes share one or two cores, and the network between machines has a delay of its own
that a scenario does not ask for. A shaper that is late makes the protocol look slow, and nobody can tell.

## Options

| design | verdict |
| --- | --- |
| One relay process that runs the whole model | Not built. Every packet would cross the kernel twice, and it cannot span machines. |
| The sender holds each datagram until its arrival time | Built as a benchmark. Real transit adds to the modelled delay, the receiver cannot see that it did, and the downlink needs a second queue and timer at the receiver. |
| The sender stamps the arrival time and sends at once; the receiver holds | Chosen. |

`go test -bench . -benchtime 15x -cpu 2 ./journal/alternatives/shaper` sends 1,408 full datagrams over
loopback at 100 Mbit/s, and counts the CPU of both ends. These are real, from an AMD EPYC virtual machine
whose 32 cores were busy with other work. The ranges are of three runs, and of two after the socket became
one that the node's own loop waits on.

| design | CPU ms a block | after that change | late at p50 | late at p99 |
| --- | --- | --- | --- | --- |
| no link at all | 12.8 to 14.4 | 14.1 to 14.3 | | |
| stamped | 21.7 to 25.0 | 16.6 to 20.9 | 0.1 to 0.2 ms | 2.4 to 4.0 ms |
| stamped, packets of up to 60,000 bytes | 16.4 to 19.8 | 18.1 to 19.1 | 0.1 to 0.2 ms | 2.7 to 3.2 ms |
| held by the sender, with no downlink | 20.6 to 23.4 | 26.6 to 26.9 | 0.2 ms | 1.1 to 2.3 ms |

The guess was that stamping would be much cheaper, since a run leaves in one system call. At first it was
not: with a reader goroutine of its own, each datagram woke its receiver twice, once when it really came
and once when it was due. The sender's design was also a little more punctual. Stamping was kept for what
the benchmark does not show. In the shaper's tests, 40 ms of transit under a 50 ms link moves no delivery by
more than a millisecond, and 35 ms under an 11 ms link is reported as overdue and late. It became the
cheaper design too once the socket could go unread for half of the least modelled delay.

## What else was tried

Whole runs of `larkspur` at 30 nodes, side by side on a machine that was about 90% busy, before that change:

| change | CPU ms for each node and block |
| --- | --- |
| batches every 1 ms | 144, 175 |
| no batching | 156, 181 |
| batches every 4 ms | 144, 177 |
| timers rounded to whole milliseconds | 152, 175 |
| packets of up to 60,000 bytes | 144, 171 |

The two rounds differ more than the rows do, so none of these is a lever: at 500 votes a second most
datagrams come alone. In another round one processor for each node cost 152 ms against 185 and 191 with two,
and was later at p99 (38 ms against 25 and 14). Without votes the figure was 58 ms. Large packets stay as an
option for tunnels, whose cost is for each packet; that gain was not measured here.

## Knowing when the host is the limit

Lateness is exact, because the receiver knows when each datagram was due. Loss between machines is counted
from a serial number on each path, since totals of sent and received would count what goes to dead nodes.
The first version counted an overtaken packet as found even if it came before the first that was seen, and
a test with reordered transit reported a loss of -16. With 208 KB buffers, `vote-storm` at 48 nodes lost
0.76% of real packets, while the kernel counted 917 drops (a joined run counts once), and every vote was
delivered all the same. In a rehearsal, cutting one of four machines off for 16 s showed as 3.9%.

One overloaded run broke the rule that a block is not shown before it is saved. The likely cause was the
lab: a save is stamped when the node's loop hears of it, and the API may show the block as soon as the sync
returns. The time from a node's latest sync to that stamp is now measured, and counts in the checker's
tolerance, up to 500 ms. The violation has not been seen since, but it was never reproduced either.

## What the stamp costs in realism

Real packets reach the kernel's buffer before the modelled downlink has spread them out, so a small buffer
overflows sooner than on a real link. The datagrams in flight are in the receiver's resident memory, and the
shaper's CPU is in the node's. All three make the product look worse, not better.

It came back twice in `outages` on 40 real machines, at two fast nodes that were serving a healed
partition. A save was stamped when the core's owner heard of it, and those owners ran a second behind
the disk's worker. Widening the tolerance had been the wrong cure. A save now carries the time at which
its sync returned, and that lag no longer adds to the tolerance.

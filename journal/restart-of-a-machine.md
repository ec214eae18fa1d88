# When all the nodes of a machine restart

## The problem

In a rehearsal of the proof, two of 25 machines lost power for 5 s, and two others were cut off for 15 s. Each had 80 nodes on eight cores.
318 arrivals were late, and 47 restarted nodes lost up to a third of their votes. Their machines were 99% busy for 15 s.

A restarted node made about 750 handshakes, and most were not its idea. Some 500 old peers still had a session with it. Each sent something, got a Reset, and dialed.
The [simulated crowd of failures](crowds.md#a-crowd-of-failures) had two late arrivals, because it drew its nodes from all machines, and each found idle cores beside it.
With whole machines it has 44 or more: `larklab sim scenarios/machine-faults.toml --per-machine 20 --slowdown 0.85`.

## The roofline

A node has a tenth of a core. Live blocks and votes take about 40% of that, and a missed block about 0.6 s of it. So two missed blocks need 2 s, and the five of a cut-off node 5 s.
750 handshakes, with their pings and questions, took about 0.8 s of CPU, which is 13 s of what is left. They must either wait or become cheaper.

## What each change gains

Simulated as above, on seed 8201. Each row includes those before it. The simulator was not run without the first.

| change | late arrivals | block p95, s | votes at the worst node |
| --- | --- | --- | --- |
| **A node that lags sends fewer Resets** | 44 | 1.20 | 77% |
| **It sends one routine ping in each lag** | 50 | 1.01 | 86% |
| **A check for NAT asks eight peers,** and not each of the hundred that answer first | 29 | 0.94 | 99.5% |
| A roll call dials 64 at a time, not 256 | 10 | 0.95 | 99.3% |

The last row was not taken. With over 64 dead addresses, a start's wait for answers could end before it had called the live ones.

Real, one run each on seed 8101. **Only the second and third rows shared their machines,** and the speeds of the others differed by half.
The times are those in which the median node of each machine caught up.

| build | processors | restarted, s | cut off, s | late arrivals | nodes that lost over 1% of the votes |
| --- | --- | --- | --- | --- | --- |
| `f7e2ce67` | the newest kind | 10.2, 10.1 | 6.4, 5.7 | 318 | 47 |
| fewer Resets | an older kind | 7.2, 7.7 | 8.5, 8.5 | 153 | 27 |
| and fewer pings a sweep, and fewer dials | the same machines | 8.6, 7.7 | 8.3, 9.0 | 265 | 30 |
| the three changes, and [owed votes](votes-restart.md) | no AVX-512 | 10.8, 9.5 | 8.4, 7.3 | 387 | 2 |
| the same | the newest kind | 11.2 (profiled), 6.0 | 7.2, 4.9 | 209 | 3 |

The third row gained nothing, and made two nodes ready late: `alternatives/throttled-pings-and-roll-call.patch`.

## The wrong guess

We expected a start's bookkeeping, which walks a table of a thousand peers and which the simulator does not charge. The profile of the last row has all timers at 6%.
**X25519 was 40%, and half of that was waste.** The Noise library calls `curve25519.X25519`, which now builds a private key, and so derives its public key, for every exchange.
We should have profiled first.

The exchange now comes from CIRCL, with the same bytes on the wire. `BenchmarkHandshake`, for both ends, fell from 1,037, 899 and 916 µs to 466, 419 and 453, in turn on a busy machine.
Keeping the standard library's key objects would have removed the waste alone, but Noise passes keys as bytes, so that needs a cache of secrets.

## Not built

Resuming a session from a stored secret would need no key exchange at all. It gives up forward secrecy across a restart, and needs a new handshake beside the old one.

## The result

With all of these, [ten machines of 125 lost power](proof.md#the-causes-of-the-misses). Their median nodes caught up in 4.4 to 8.5 s, and promise 5 held. The cheaper exchange had no real run by itself.

Pacing routine pings by the queueing delay too might end the storm of pings on shared links with shallow queues. Its one simulation of 2,000 nodes was stopped unfinished, after 38 core-minutes, so we have no result.

## What is left

The exchange was [left out for a time](carried-over.md), and then taken. In turn with the release, the benchmark took 613, 705 and 713 µs against 1,628, 1,608 and 1,602. So the simulator charges 150 µs in place of 350.
What remains is three exchanges, a key and a signature at each end. With [thin tables](thin-tables.md) a node also has half as many peers to meet.

`machine-faults` at 500 nodes then had no late arrival on seeds 701 to 703, with a p95 of 0.70 to 0.79 s. At that size the code before had none either, on one seed with fewer votes. 1,000 nodes were not run.

`TestNodesThatShareASlowMachineAreInTimeAfterItsRestart` **still fails**: its last block comes after 13 s. It has 40 nodes, so all are neighbours and thin tables save nothing.
It failed with handshakes that cost nothing, too. We summed the simulator's charges on the slow machine, whose two cores have 20 s in the 10 s after the restart:

| work | at first, s | now, s |
| --- | --- | --- |
| Key exchanges | 3.2 | 1.3 |
| The packets of handshakes | 1.3 | 0.8 |
| Pings and pongs | 2.2 | 1.7 |
| Asking every peer for its heads, and answering | 1.6 | 1.9 |
| Measuring the link | over 0.1 | 0.7 |
| Blocks, and all that is smaller | 11.6 | 13.6 |

The restarted nodes need about 60 blocks and the others 20, at 0.2 s each: 16 s. That leaves 4 s for a start that takes over 6. A packet between machines costs this one 0.5 ms, over a quarter of
a key exchange. So the rest is in the number of packets: about ten for each peer, where four would do if the claims and the first heads went with the handshake. News that waits for four lags,
and rides on other datagrams, gave the third row. Not tried: heads in the handshake, fewer repeated polls in a start that lags, and no measuring of the link before the node has caught up.

With the simulator's later prices for datagrams, the last block came after 11.9 s. On the commit before that one, and on a later one, a block of a restarted producer on the slow machine
took 18 s to reach even the fast machine. That was not traced.

# Tests in virtual time, and CI's jobs side by side

All runs here were made by a model, on a shared machine of 32 cores at a load of 80 to 180.

## The problem

`.ci/run` took 23 to 28 minutes, one step after another, and had refused three of eight submissions for tests that failed by chance.
Every page in [bugs](bugs) about a test concerns real time, ports, processes or the kernel. Each fix had made a test slower or looser:
ten of the root's ran alone, and two published until a head start won its race.

## Virtual time

A prototype, made by models, had run 146 of the root's tests under `testing/synctest`. It told a bubble by its year. `nodetest.Virtual` is explicit instead:
it registers a network in memory under the test's context. The clock and `SendAside` moved onto `machine.Machine`.

| option | outcome |
| --- | --- |
| Tell a bubble by the clock | Left out: a guess, and it needed a type assertion in `node.go`. |
| A second constructor, `NewVirtual` | Left out unbuilt: `Running`, `NewFork`, `Silent`, `Address` and every helper would each need a twin. |
| `net.Pipe` for HTTP | Left out unbuilt: tests need a half close, and writes that return before the server reads. |
| One wrapper, and the helpers look the test up | Chosen. A script converted the bodies. |

The root's tests took 150 s on one core, and take 15 s on eight. `host/topics` and `host/streams` were in virtual time already.

What needed work by hand:

- Timers of one instant fire in any order, so the prototype's network could reorder batches. Each timer now delivers the oldest.
- A test of paused nodes needs to know how long a datagram waited. The socket in memory tells it, so that test now runs on any system.
- Time stops with the test, and `net/http` sleeps 500 ms before it closes some connections. That counted as a leak, so `Virtual` lets time pass at the end.
- A second `Close` waits on a `sync.Once`, which is no durable wait, so the clock stopped and the test hung. The test now joins its first `Close`.
- A vote and a restart fell in one instant, so the vote was not "before" it.
- A connection in memory has its buffers on the heap. The test of a stream's memory subtracts them.
- `nettest.TestConn` starts subtests, which a bubble forbids. It first stayed in the root, and timed out there under `-race`. It is now in `test/loopback`.

### A wrong guess: virtual time alone makes a head start certain

Three tests were made strict: the first block must use its hint, each of four blocks its pool, and seven blocks each kind of pool.

| links | hint, runs failed of 30 | pool, of 30 |
| --- | ---: | ---: |
| 10,000 Mbit/s, the default of `nodetest` | 11 | 24 |
| 100 Mbit/s | 0 | 0 |

Work takes no time in a bubble, and on the fast link a block takes next to none. So the order of goroutines is the likely cause; it was not traced.
The loose versions had passed, but only by their repeats.

Two tests of `cmd/larklab` still repeat a round that proves nothing. They are about processes, so virtual time cannot serve them.

## The script

No check was dropped. `generated` works in a copy, since others compile those files meanwhile.

| job | core-minutes | its longest chain |
| --- | ---: | --- |
| `race` | 68 | `bandwidth`, `store` and `providers` use 5 to 6.5 each, mostly on one core |
| `long` | over 84: `votes` 18, `push` 28, and `faults` was stopped at 38 | see below |
| `schedules`, `variants` | about 66, from samples | |
| `tests`, `chain`, `lint`, compiling | not measured; taken as 90 | |
| `real-time` | about 12 | `cometbft`: 183 to 251 s on four busy cores, and one test takes 124 s |

That suggested 13 minutes. The first whole run on 32 idle cores took 698 s, without the last job, which a failure skipped.
Random schedules run at a low priority, so that the long chains get a whole core from the start.

The longest chain was not where it was first sought. Forty tests of `faults` and `push` ran their subtests in parallel, but took turns with each other.
With `-long` those turns added up to over 1,716 s in `faults` and 863 s in `push`, at perhaps 0.4 of a core each. They are now parallel too. That gain was not timed.

Two waits were shortened. The NAT tests run side by side: 213 to 232 s before, 96 to 118 s after. Each raced child of `diskfaults` slept for a second at its exit: 274 s before, 56 s after.

Sharing cores would have added a failure by chance: a schedule counted as unfinished after 5 minutes on the wall, and a gathered one needs 30 s of a core.
The 5 minutes are now its share of the process's CPU time.

## Virtual time brought a failure by chance of its own

In that run the root's tests died under `-race`, with a segmentation fault inside the race detector. A `select` on a timer that is already due fires it on the caller's thread, and all timers of a
synctest bubble share one context of the detector. So two threads can use that context at once. It seems to be Go's issue 78156. Fifteen stress runs of each test had not shown it.

Eight goroutines that select on `time.After(0)` in one bubble crashed 10 runs of 10 with `-cpu 8`, and none of 10 with `-cpu 1`. A timer fires without preemption, so one processor rules it out.
The packages in virtual time that use synctest are now raced on one. The detector goes by the order of synchronization, and needs no parallelism. The cost is that a node then has one worker in most lanes: several are raced only by the tests in real time.

## Real time

`cmd/larklab` ran eight tests at once, whatever the machine, and so failed under `-race` on one core. One at a time they pass there, in 207 s.
One for each core was too many still: on four busy cores 1 round of 8 missed a confirmation, with the shaper a second late. It now runs one for every four cores.
A lab is judged by the wall clock, so a machine that stalls for seconds can still fail it.

## Rounds

In real time, on four cores that three to five of these loops shared:

| tests | rounds passed | with `-race` |
| --- | --- | --- |
| `cmd/larkcast` | 29 of 29 | 5 of 5 |
| `cmd/larklab` | 5 of 5 | 7 of 8 with one test a core; 4 of 4 with one for four cores |
| `cometbft` | 9 of 9 | |
| `test/nat` | 5 of 5 in turn; 4 of 4 side by side | |
| `test/record` | 9 of 9 | |
| `host/udp`, `host/driver`, `examples`, `serve`, `daemon`, `callback` | 14 of 14 each | 1 or 2 each, all passed |
| `bench/gossipsub` | 14 of 14 | |

That is short of the aim of 20 rounds of the whole part, and too few to show a failure that comes once in fifty.

In virtual time no run failed. Each test of the root ran 8 times with four threads, 4 times with one, twice through `test/jitter`, and once with `-race` on one thread.
Each of `httpapi`, `client` and `requests` ran 10 times with four threads, 4 times with one, and once with `-race` on one thread.

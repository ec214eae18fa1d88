# Explaining a slow node

A model built a chain on the HTTP API as a new user would. Its judge took 1.1 s, every block was late, and no note, log line or metric said why.
Each existing sign had a threshold above that: a judge counted as failing after 2 s, and a block as late after 1.5 s. A slow disk had its note already.

## Naming the callee

| option | outcome |
| --- | --- |
| Lower the 1.5 s of a late block, and go by its cause `deferred` | Not built. It would cover blocks alone, and cannot tell a slow judge from one that promptly says "not yet". |
| The mean time of a call | Not built. One call of 1.1 s in twenty has a mean of 55 ms, and still sets the 95th percentile. |
| Count the calls of over 100 ms, and note one in twenty within a minute | Chosen. 100 ms is when a push goes around a relay. |

The calls are timed where the node takes the application's functions, so Go and HTTP share one mechanism and the core knows nothing of it. A call costs two readings of the clock and two atomic additions.
The log line is the one that any lasting note gets, after 10 to 20 s.

A call is timed by the wall, so a node that waits for a processor can blame a quick judge. It then has `busy_cpu` too. A call that never returns is not counted: it is `judge_failing` or `signer_failed`.
Services and a Go program's pool are not timed. A slow service delays only its caller.

## When a block came

The first plan was to keep the figure that the histogram gets. But a worker syncs the block and wakes the readers, and the event loop hears of that afterwards. A waiting reader could have found no figure.

| option | outcome |
| --- | --- |
| Readers wait for the event loop | Not built. It adds a turn of the loop to each delivery, and most on the busy nodes that need the figure. |
| Store both times with the block | Not built. They would outlive a restart, but the record is written before the sync whose time matters, and its format would change. |
| Enter the estimate before the write. The loop or a reader, whichever is first, fixes the time | Chosen. Nobody waits, and all readers get the same figures. |

The last 8,192 blocks are remembered. The first version put the fields in `Event`, whose shape a test holds still for literals without field names. They are in `BlockStream.Arrival` and `Step`.

In virtual time the latency is within 20 ms of the truth, with a judge of 0 and of 1.1 s. Two runs of the clients' record, on real nodes under random faults, had 63,178 times of arrival.
None was before its block was sent, or after its event.

## Bans

The [first design](sidecar.md#bans-and-the-embedded-server) left it to the application to ban again after a restart. But a sidecar cannot do that before its node has sessions, and an operator's ban has no application behind it.
The file is read before the first packet. At first it was written before a ban took effect, so that an error meant no change, as for the members. A tester, another model, then got 507 and no ban on a full disk, which is when an operator may need one most. Now the ban takes effect first, and the error says that a restart may undo it.

| one ban, real, one run on a shared machine | in memory | on disk |
| --- | --- | --- |
| over HTTP | 0.07 ms | 0.7 ms |
| beside 4,095 others | 0.05 ms | 8.6 ms |

The whole file is rewritten, with the code of the other small files. A log would be quicker with thousands of bans, and would lose only the damaged line. It was not built: bans are rare, and a lost one costs no data.
For the same reason a damaged file does not stop the start.

The node's own bans for forgeries are not stored. They last about 2 s, and a new handshake clears them anyway.

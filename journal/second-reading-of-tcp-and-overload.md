# A second reading of the work on TCP, topics and overload

A model that wrote none of it read the changes since `54797c30`. Tests were compared function by function, so that moves and renames hid nothing.

## Faults

**Uploads shut out votes.** Bodies could pass a waiting upload into half its size, and one could take all of that. Behind a waiter of 32 MiB and a body of 16, a vote waited for 2 s in virtual time.
Each now gets half of what is left. Two real nodes had ten uploaders for 25 s, of which two cancelled and five sent 32 MiB. Before, 2 of 409 votes and 3 of 135 small blocks got 429. After, none of 417 and 136 did (one run each).
Six readers, three of them slow, got every block once and in order. The producer took 430 MB.

**A rejected block slowed the node's other keys.** A draft behind a late block waits for an empty uplink, and a block that every judge rejects stays late. One that a later block has overtaken now does not count.
Five nodes with 20 Mbit/s ran in virtual time, while another producer published five blocks a second. These are the mean times to confirm a block of 20 KB in ms, in five runs each.

| the other's blocks | no rejected block, old and new code | one rejected, old | one rejected, new |
| --- | --- | --- | --- |
| 300 KB | 39 to 134 | 91, 128, 217, 281, 671 | 39, 40, 41, 44, 145 |
| 420 KB | 46 to 149 | 208, 353, 546, 583, 835 | 34, 50, 55, 135, 146 |

The first draft after it still needs an empty uplink. And a late wide block no longer holds back another key once one of that key's blocks has been confirmed.

## Seen and left

- **Wide blocks lose under overload.** Offered more than the key's rate, those nodes took 3 of 55 uploads of 32 MiB and 77 of 95 of 8 MiB. Which limit refused them was not traced. None of 17 chunked ones got through, and three of those clients saw a broken pipe in place of the 429. It has since been [traced and fixed](uploads-over-the-rate.md).
- **A client that leaves while its upload waits** keeps its place for up to 6 s, since Go's server notices only when the body is read. This is from reading.
- **Relayed receipts reach more producers.** A reachable one that takes no TCP calls, and has two contacts for three confirmations, now believes a hostile contact once the other has relayed a receipt. The release stayed pending there.
  It needs `transport = "udp"`, `NoTCPListener` or a TCP port that is taken. Trusted nodes' signed receipts are still needed. The threat model had it, and the guarantees now do. This too is from reading.

## Nothing found

- **The window's pauses.** Their tests had no wall clock, so it stood still. They pass with one that runs. A new test sets it ahead, back and before 1970, and fails without the monotonic guard. Producers whose clocks differ from each other were not tried.
- **Slow syncs,** by reading. Only the choice of a segment and the raising of the budget's record changed. Blocks are listed after their sync as before.
- **The producer's feed of stripes,** by reading. Each run that leaves or is dropped feeds the next, and shedding drops those that wait.
- **Events that are encoded once.** The key has every field but the cursor.

## Changed tests

| change | verdict |
| --- | --- |
| `3094f` left the open schedules | **Weakened, and restored.** Its cause remains, and no test ran it. It is among the `closeCalls`. |
| The record excuses `vote_unheld` in a partition with a reader of other groups | **Too wide, and narrowed.** It held even where a reader of all groups was in touch with the voter. A doctored record shows that. Two real runs pass. |
| `closeCalls` | Each of these seeds had to be late, and now may be. No violation is newly excused. One that gets fixed goes unnoticed. |
| The record skips `votes_uncounted` for readers of groups | Right: they are promised no count. `votes_untold` and `votes_lost` hold for their groups. Nine nodes of twelve still have the count checked. |
| The record's excuses for TCP | They concern new faults only. One is wide: a node without UDP is owed no vote and no peer's heads for the whole fault, though it is on TCP within seconds. The two that never have UDP get no such excuse. |
| The record's `post_refused`, and its longer waits for bodies of 4 MiB and more | Right. Any other reader's stay counts the refusal, and no earlier body was so large. |
| The simulator's checker counts a node without UDP as slowed | It names a cause beside `Unreachable`, for a new kind of fault. |
| `TestRoutinePingsLeaveWithOtherDatagrams` sets the node's clock first | As strict: a real node carries pings only in a turn. The bounds are the same. |
| The test of a batch's charge has two stalled uploads | As strict: the third took no memory. |
| `TestUntracedSchedulesKeepEveryPromise` has four seeds | The same rule, and more cases. |
| `TestARelayWithManyHandoffsInFlightStillCasts`, the malformed vote, and the large votes of `edbatch` | They follow the new limits. The first is stricter. |
| With `-votes`, half of the schedules have large votes | A changed workload: sweeps see half as many small ones. The named seeds keep theirs. |
| The ban that cannot be saved, and the quotes of seals | The behaviour changed, and each asserts the new one. |
| The minority by the luck of memory has a random side | The first case is kept as a known bug. |
| Two tests of promptness have other lags | They follow the formula, with exact values. The bound on liars is the same. |
| The starved sole holder is cut off | As strict: it still demands that a block had one holder. |
| Posts ask for a subscriber, and the caller with a UDP peer's address has four nodes again | As strict. |
| The open schedules with firewalls | They excuse no wrong readiness any more, and now excuse lateness, for all six seeds alike. |
| 27 renamed tests | Only names differ. |

## Tests that fail by chance

The new and changed tests ran on a machine with a load of 50 to 200.

| package | runs | under `-race` |
| --- | --- | --- |
| the root | 144 | 14 |
| `httpapi`, `client`, `topics`, `streams`, `tcp` | 100 | 15 |
| `driver`, `portmap`, `shaper`, `store` | 30 | 30 |
| `stream` | 30 | 9 |
| `cometbft`, five of its nine | 17 | none |

One failed, once: `TestMessagesReachWhoeverSubscribesAmidRandomChanges`, and its seed then failed 8 times of 8. It stopped a topic's only subscriber, and expected a refusal from another node in the same instant.
No packet can have told that node. The test now lets one round trip pass, 0.2 ms. That seed passes, and so did 596 fresh ones. A second reader agrees: the wait is the least in which that node can know, and no assertion changed.

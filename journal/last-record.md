# The last check of a clients' record

A tester (a model) who wrote none of the code ran 123 networks of real processes at `240de43`. Of those, 97 had sentries, 105 standbys, 85 a firewall in place of NAT,
and 30 a rolling upgrade from `87fee5a`. Its checker caught all 17 breaches that it planted.

| what | count |
| --- | --- |
| faults | 3,290 |
| confirmed blocks | 25,649 |
| deliveries to streams and consumers | 1,130,565 |
| reads | 208,551 |
| deliveries of votes that were owed, and missed | 7,120,876 and 1,858 |

It found [one new bug](bugs/hangup-retry-second-block.md), which is fixed. These are the other flags, with the tester's verdicts.

| flag | runs | verdict |
| --- | --- | --- |
| A confirmed block left the chain, or its repeat failed. | 10 | One key was used on both sides of a partition. |
| A confirmed block left the chain. | 1 | [A longer failed branch](bugs/longer-failed-branch.md), before the upgrade. |
| A retry with neither number nor ID made a second block. | 10 | The new bug, or an answer that was sent and not read. The record cannot tell. |
| Votes were missed. | 10 | A sentry was cut off, or in one run the old release was stopping. |
| A block stayed pending. | 9 | [Validators are no replicas](bugs/validators-are-no-replicas.md). |
| A voter refused casts. | 1 | Not traced. It is like the known issue of a last sentry. |
| A block that all others rejected was confirmed. | 1 | With `confirmations = 1`, the primary was its standby's replica. The chain guide now warns of that. |
| A replacement was confirmed after a heal, though a later block had been confirmed on the original. No replay has it. | 1 | Not repeated, and not traced. The promises make an exception for replacements. |

It did not check latency, scale, upload, retention, power loss, disk faults, checkpoints, members or guards. The audit and the fault suite have those.

## What the testers of fixes found

Many fixes broke something else, so each went to a new tester. Four were undone for that: [fallback files for consumers](bugs/fallback-eats-reserve.md),
[validators as replicas](bugs/validators-are-no-replicas.md), [a tie that went to a replacement](bugs/replay-takes-stale-replacement.md), and [a rule for positions in holes](bugs/astray-in-a-gap-releases.md).

The choice of a version after a failover is the weakest part. A node cannot learn for sure which version another node has had confirmed, so each rule that
cured one case lost its mirror image. A header that names what it replaces, and receipts that travel with a block, would end that. Both change the protocol.

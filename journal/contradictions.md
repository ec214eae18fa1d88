# Where the manual contradicted itself

A reader (a model) found 22 pairs of statements in the manual of `f7e2ce67` that could not both be true. The stronger promise stands in each, unless it cannot be had.
Where the code still falls short of it, that is a [known issue](../docs/known-issues.md).

| | subject | outcome |
| --- | --- | --- |
| 1 | Every stream hands over a confirmed block. | Stands. Each way to miss one is a known issue, under "Lost blocks". |
| 2 | Any node tells a `conflict` for an expired branch. | A node that has never heard of the fork cannot. The silent case is a known issue. |
| 3 | Which of several positions counts. | The latest, everywhere. |
| 4 | A ready node has saved what its peers name. | Stands. A start now spares only a backlog that cannot have been confirmed. |
| 5 | One listed key makes no node unready, and stops nobody's votes. | Stands. A prolonged start is a known issue. This and 4 cannot both hold in full: a key can always make more backlog than a link carries. |
| 6 | Every drop is counted, and a restart loses no vote. | Stands. The exceptions are known issues, under "Lost votes". |
| 7 | Events of a `POST` carry a cursor. | Only with `cursors=true`, as released. The guide now says so. |
| 8 | `ErrBusy` takes nothing. | But for the votes that a cast reports as accepted, which cannot be called back. |
| 9 | A guard signs an earlier header again. | Its last 2,048. Its record is bounded. |
| 10 | A confirmation covers the predecessors. | The retained ones. Nobody keeps the others. |
| 11 | A producer syncs before any of a block leaves. | Cannot be had for a streamed publish, whose purpose is to send bytes before the block exists. Its header waits for the sync, and nobody saves or delivers bytes without one. |
| 12 | Reading an unlisted key's block. | `not_listed` beyond a removed key's end, and else not found, in HTTP and Go alike. |
| 13 | How long a stop waits for posts. | 10 s. |
| 14 | A repost spreads. | It now crosses nodes that have taken the message. |
| 15 | The disk limit is a ceiling. | Cannot be had for a block that fills a hole, since nothing above a hole can be pruned. Every page says so. |
| 16 | A block stays for an hour after its save. | It does, beyond an age of 90 minutes too, unless the disk is nearly full. |
| 17 | When a deferred vote is judged again. | After 50 ms in Go, and 50 ms or more through a sidecar. |
| 18 | Answers take 5% or 10% of the uplink. | Those are different budgets, and the protocol names both. |
| 19 | Under overload, accepted blocks stay on time. | Stands. Slow minorities are a known issue, under "Late". |
| 20 | A dual-stack bootstrap node has one entry or two. | One name is advised. Two work if it answers on both. |
| 21 | Port 7401. | The metrics, everywhere. |
| 22 | What a signer is asked to sign. | Both pages name all four kinds. |

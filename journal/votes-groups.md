# Sending each node only the votes that it reads

A model built and measured all of this, from another model's prototype. Figures are simulated unless they say real.

## The problem

Every node received and verified every vote, at about 10 µs each, though most nodes of a chain read none. At 5,000 a second on shared machines,
`vote-storm` among 2,000 nodes had a block p95 of 3.66 s and lost 8.9% of its votes.

## Options

The prototype's figures are real, on five cores of a busy Ice Lake host, with 128-byte votes from 5,000 keys.

| option | result |
| --- | --- |
| A rewrite of the path | A program that only receives, decrypts, hashes, verifies and prints took 8.3 to 8.7 µs a vote, beside nodes that took 11.5. So a quarter at most. |
| Bundles of votes as small blocks | Carrying the bytes alone took 91 to 142 ms a second, where the whole path took 66. |
| Relays verify only samples | A holder fell from 44–57 to 29–38 ms a second. With one forgery in 64, all ten readers banned the honest relay. [The patch](alternatives/votes-sampling-relays.patch). |
| Half-aggregated signatures | By proxy, 15% of the bytes and −1 to 9% of the CPU. It would break `VerifyVote`. |
| Numbers for each voter, in place of tallies | Computed: a gap shows only with the voter's next vote, and 4% would outlast the window. |
| **Groups, with some nodes that hold all** | Chosen. A node without a reader fell from 48 to 9 ms a second. |

The prototype's early forms failed in four ways, whose fixes we kept: starved crews drafted narrow nodes, votes that only a narrow node held were not recovered,
a node that became a holder dropped what it was recovering, and one node's miscount spread by hearsay. It left three faults.

## Fault 1: silent losses

It compared totals by group. Two sides of a partition that cast as many votes then see no loss.

| option | why, or why not |
| --- | --- |
| A census by voter and group | Exact counts. But with random first bytes that is a row for each vote: 21,000 a period in a storm. Not built. |
| Holders tell their census's digest, and one that lacks nothing settles it | A liar can repeat the digest. Not built. |
| A score: +1 for a holder that lacks nothing, −1 for one that does | Built. Each period is asked about for hours, so with one lossy holder in five the score reaches zero in the end. 1 of 11 readers got a false `unknown` in a minute. |
| **A hearing of distinct holders for each doubt** | Chosen. Drawn with replacement it still gave 2 of 11, as five draws met two holders and tied. Without replacement, none. |

The cost is that a reader of groups gets `unknown`, and a `lost` that can be too low, where a reader of all gets a count.
A node goes on noting every vote that comes while it is narrow, so nothing has to be counted again when it becomes a holder.
A narrow voter sends its own counts with its questions, since nobody polls it.

## Fault 2: the window of a late reader

A node that takes nothing cannot have the window at once. It is now owed that window, and in the test has all of it within a second. Plain streams get none of it that is over 1 s old.

## Fault 3: a relay that became unready

`vote-storm`, 300 nodes, `--per-machine 20 --slowdown 1.55`, one reader in ten, one seed, 15 s. Each row adds to the one before, and other work landed between the first two.

| build | block p95, s | delivered, % | VoteInterest a second | broken |
| --- | --- | --- | --- | --- |
| the prototype's rules | 1.12 | 99.966 | 5.4 | a cloud node is unready for 0.4 s |
| blame makes no holder | 1.12 | 99.992 | 5.5 | the same, for 0.6 s |
| acks tell the load, and holders come first as crews and delegates | 1.11 | 99.770 | 3.0 | votes lost |
| holders collect stranded votes | 1.07 | 99.9997 | 2.0 | none |

The unready node lagged so much that it judged its blocks by their age. Narrow voters learnt of the storm from the median of three polls, so for seconds they sent single votes to every cell.
That is our reading of the code: we made the changes of the third row together, and did not measure which ended it. No later run showed it.

The lost votes were all from the last second before the kill, and of narrow voters. A starved voter looks for a parcel after 4.5 s, too late to push it again, and only holders were fetched from.
Making such a voter a holder failed, since that has to be off in an overload. Its polls now show those votes.

Wrong guess: in a test with 2% loss, a holder that was blamed once made three narrow nodes hold, and verify four times their share.
Comparing seeds across the regrouping of the files showed that votes were given up in a map's order, which now reached the wire. They are sorted.

## What a reader of all pays

Real. [The benchmark](alternatives/votes-bench.patch) has two nodes cast 5,000 votes a second for 5,000 keys, beside a block of 1.5 MB every 3 s. It is in ms of CPU a second.

| 24 nodes on an idle AMD EPYC without IFMA, in turn | `977975b4` | now | ratio of medians |
| --- | --- | --- | --- |
| reads all | 81.4, 75.3, 80.0 | 60.7, 60.6, 61.7 | **0.76** |
| has no reader, and is narrow | 79.7, 72.1, 80.8 | 6.4, 6.7, 7.4 | **0.08** |
| vote p95, s | 0.07, 0.10, 0.08 | 0.24, 0.25, 0.24 | |

On a busy Xeon with IFMA, both builds ran in one network of 18, so that they shared the noise. That is still about 5%.

| change, each on top of the last | a reader, over the release's |
| --- | --- |
| groups alone | 1.05 |
| one batch in 120 ms, and not one for each run of 50 KB | 0.90 |
| base64 by a table, the date once a second, and no look at votes that every reader has had | 0.85, 0.91 |
| one batch in 240 ms | 0.89 and 1.02 of the row before |
| the same under a slight lag too, on saturated cores, where it had been 0.96 to 1.04 | **0.83, 0.83** |

The library's base64 took 3.2% of a node, 87% of that in its first two vector instructions, which follow an SSE one.
The longer wait costs a storm's votes 0.1 s at the median. Urgent votes do not wait. Nor do those that a witness is asked for, since an empty answer would bench a relay.

What is left, by `perf` with IFMA: verifying 43% (filling buckets 18, square roots 10), receiving votes 15 (their IDs 4), the stream 9, settling 7, system calls 7, the scheduler 4, the collector and page faults 5.
The rest of the verifier is arithmetic that larger batches no longer shrink. IDs on sixteen lanes might save 3%.

## Results

| run | block p95, s | vote p95, s | delivered, % | promises |
| --- | --- | --- | --- | --- |
| `vote-storm`, 2,000 nodes, short of CPU as above, one reader in ten | 1.27 | 3.1 | 99.9986 | kept |
| the same among 400, on another seed and the last build | 1.24 | 3.6 | 99.9999 | kept |
| the same among 400 that all read | 1.20 | 18.9 | 97.2, and none at the worst node | **5 broken** |
| `larkspur`'s links, 20,000 votes a second in 64 groups, two for each node; 200 and 600 nodes | 0.41, 0.42 | 0.36, 0.52 | 100 | kept |
| `hostile-third`, 300 nodes, one of 16 groups for each | 1.11 | 1.65 | 100 | kept |

The run of 2,000 is from before the wait for a batch grew from 120 to 240 ms, and is of one seed. Where all read, the machines lack the CPU to verify, as before.
We ended the storm among 2,000 nodes that all read after 7 of its 28 s, when the simulator had taken 34 GB. Nothing ran at 10,000 nodes.
A real network of 18, half of it `977975b4`, lost no vote, and all its nodes stayed holders.

## Casts that wait

The bound for a falling uplink protects callers that would not learn of a loss. A caller that waits does, so it is exempt while the uplink is not congested.
With it, the voter that is 300 ms from every relay and the only relay of 11 members refuse nothing.

## Two wrong answers

**Contacts that restart.** A voter and two contacts were cut off, vouched for each other, and the contacts restarted. The others were told of 0 to 10 of 200 lost votes.
An agreement had ended the recall for good. Now a peer's census that lacks votes of this node begins it again.
That needs one contact which ran during the cut. [A review](votes-groups-review.md) closed that gap.

**Reported, and then delivered.** A node with no room did not seek a slot, so it reported the loss at once, and fetched the votes when it had room: 395 reported and none lost.
A loss is now held until nobody can fetch its votes. That exposed a late vote taking the place of one counted in another slot, which a mask of slots now prevents.
Holding the losses from before a start as long was needless, and made a real test miss their report.

## What stands in the way

- Holders verify every vote, and are about three nodes in ten here. They bound a network at 24,000 votes a second.
- One contact of `977975b4` keeps a node a holder, so the gain comes at the end of an upgrade.

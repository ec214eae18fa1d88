# Getting ready by three quorums

It replaces the quorums and timers of [heads-table](heads-table.md). All figures are simulated.

## The problem

At `920cbc4` there were nine ways to get ready and twenty timers, and each sweep found the edge of another. Two of the ways were plainly wrong:
a node that had lost its store and kept `peers` got ready on one wiped bootstrap node's answer, and a network's only bootstrap node got ready on 5 s of silence. Both then signed old numbers.

Three of the seven failing seeds were worlds that no node can tell apart. In seed 30016601 the node was ready at the same nanosecond whether or not the only holder was
cut off, and the checker passed one world and failed the other. A block is confirmed by any few nodes and a start is cleared by any three, so the two sets need not meet.
The promise asked for something that cannot be known, and fixing seeds could not converge.

## Two designs

| design | reused numbers in 2,055 schedules | cost |
| --- | --- | --- |
| `920cbc4` | 9 | |
| A majority of five named witnesses confirms each block and clears each start ([patch](alternatives/majority-of-witnesses.patch)), checked by an exhaustive model | 7 | Twice the time to confirm. Every start and publish of an open network depends on five machines. |
| **Promise only what a node can know, and ask everybody** | not comparable: the excuse is now exact | A start takes 5 s when a known peer is silent. |

The majority closes the gap only while the witnesses keep their disks, and the schedules take disks from most nodes at once. So the promise changed, and the node was rebuilt to its letter:
a quorum, then 5 s for the others, then whatever is still being served. Numbers are protected separately, by [exclusive receipts](receipts.md) and [the guard](guard.md).

The two jobs that the old code mixed are now apart. The *quorum* only shows that the node is not alone. The *roll call*, which dials every address that the node has or is sent, is what finds blocks.

## What the sweeps found

The checker was rewritten at the same time, [from delivered messages](checker-from-messages.md). Against it the first build of the new start failed 62 of 1,000 schedules,
a later one 66 of 7,500 (of every kind), and then, counting only the wrong and the stuck, 22 of 12,500, and 57, 10, 8, 6 and 2 of 36,000, each time on new seeds. Each row is one mechanism that those failures changed.

| failure | change |
| --- | --- |
| A holder's address was in the `peers` file or in an answer, but the table had no room for it, so it was never asked. | The roll call dials them apart from the table, punchable ones too. |
| A node was suspended, and handled a queued datagram before its next tick told it so. | The first datagram notices a sleep. A jump of the wall clock counts, since the monotonic clock stops in a suspend. |
| After a sleep, the roll call took the answers from before it. | It begins afresh. |
| Two peers reported the same `through` and `top`, and different versions at the hole between them. | A head carries a fingerprint of the version at its edge. |
| A claim was waived as "not served" while live blocks filled a slow link. | That time does not count. |
| A key was listed while the node ran, and signed at once. | It needs a quorum of answers first. |
| A node wrote `peers` in its first second, and came back remembering one node. | It writes the file only once it has heard a quorum. |
| A reachable node must count itself, but its file did not say that it was reachable. | `0.0.0.0:0` in the file stands for the node. |
| A jump of the clock began the start again, which forgot the silent addresses of the first. This was 21 of the 57 failures in a sweep of 36,000. | The second start keeps them, and waits the whole 5 s. |
| Behind a one-way partition a node was told of an old block by its ref, and gave up asking for the header after 1 s. | A start asks for 5 s. |
| A start ended with the node behind, and it was ready a moment later, without a peer that had called meanwhile. | It goes on asking newcomers for the 5 s. |
| The pull asked 23 cut-off holders one after another, or waited for a top-up whose deadline came from round trips measured across a pause. The start took that for "not served". | A stuck block is asked of many at once, and a dripping push holds off nothing. |
| One of our own fixes gave each new header its own 5 s, so a liar's stream of headers kept a joiner unready for 20 s. | Not if its holders have served nothing: 6.1 s. |
| On waking, the overlay closed idle sessions with nodes behind NAT before the start had listed them. | The start lists them first. |
| A peer sent a producer its own header, and the start ended without the body. | The header counts as an announcement. |
| A head told a standby of its key's numbers, and the peer was gone before it could be asked for a header. | Every start names its signing keys, and the headers come ahead of the heads. |
| Sparing all claims of a greedy producer also spared one that was over its rate for a moment of the catch-up. | That is done only for the disk's share. |
| A holder's round trip had been measured across its pause, so a List was sent only twice in the 5 s, and both were lost. | A start repeats it within 0.9 s. |
| A node that was behind on an unlisted producer was ready for a second once that was listed. | It waits for an answer from after the change. |

After a partition heals, a node that signs must hear from the replicas on the other side before it does. Calling the contacts that went missing, ahead of the overlay's own
slow retries, is worth this by itself:

| a key moves just after a heal, 400 runs | numbers used twice, without the call | with it |
| --- | --- | --- |
| 7 nodes, beta 2 | 44 | 0 |
| 10 nodes, and 24 | no difference | |

In the larger networks some replica was always a live contact.

## Being behind is not a start

`920cbc4` had one state for both. One key over its rate made every honest node "behind", which lifted that key's limit so that they could catch up, and honest producers were refused meanwhile.
Now being behind is a lapse that ends with its cause and needs no new quorum, and a key that is over its limits never causes one.

The limit still has to leave room to catch up. We tried two rules:

| rule | result |
| --- | --- |
| Lift the limit for blocks that most peers hold | A greedy key reaches most peers at the limit's rate plus their own allowance, and each lifts the next one's limit. |
| **Credit the key with the time that this node really missed** | The greedy key saved 90 MB in the real test, where the limit allows that much. No node was unready, and honest publishes took 0.03 s at the median. |

## Wrong guesses

- We thought that nodes were ready early because they counted a majority of a new list of remembered peers while the disk had the old one, and required both. It changed no seed, and went.
- To tell an old block from a live one we first went by its age. Ages leave out downtime, and a producer pushes an old block again after a restart. The start now waits for whatever is named within its 5 s.
- A special state for a start on a full disk was not needed once a key over its share was spared like one over its rate.

## Where the checker was wrong

Three times we changed the checker and not the node. A block that no disk had at a start is a live one when it is published again. A head whose `top` is a bare header names no body.
And a ref that was queued for a sleeping node, from a peer that it could then not reach, shows neither key nor number: no node could avoid that number.

## What it costs

On `larkspur` at 1,000 nodes the p95 went from 0.391 to 0.392 s, and upload stayed at 1.41. The roll call opens more flows through a home router while a node joins:
the peak went from 185 to 317 at the median, and from 394 to 611 at most.

That was the simulator. On real machines with twenty nodes each, a join took 1,440 handshakes in place of 830, and the slowest machines could not keep up:
a start's own work made turns of over 3 s, which count as a sleep and begin the start again. Pacing the start by the node's lag was not enough: see [busy-starts](busy-starts.md).

## Killed in its first second

The outside audit started 13 real nodes and killed two of them a moment later. One came back beside the bootstrap node alone, got ready, and denied a confirmed block, in one run of six.
In a trace, a node was ready after 126 ms with one peer, and had 11 sessions 20 ms later. But its table took them only after 100 ms, its memory followed the table at the next tick, and nothing waited for the write.

Now a start ends only once the memory is on disk. A memory with room is revised 10 ms after any message of the overlay, and in a network of one neighbourhood it takes
the sessions without waiting for the table. The scene then passed 12 runs of 12. A node that has really met only its bootstrap node still remembers only that one, as the promise allows.

## Left as it is

- Small seed 95018170 fails with `conflict_untold`. A node that had lost its segment saved the other version of a number long after its stream had passed it, and named its neighbours but not that one.
- A listed key and a peer that serves its blocks just above 32 KiB a second can prolong a start, up to 256 MiB if another producer is active.
- Three timers besides those of the promise remain, and none makes a node ready: 10 s with no peer counts as a sleep, a checkpoint is held for 10 s, and a claim that is never served expires for the purpose of gaps.

## Addresses that a start never dialed

`crash-waves` at 400 nodes and `rolling-restarts` at 300 each had eight starts that were ready early, with no answer from a node in their `peers` file (simulated, one seed each).
The file holds up to 128 addresses and the store 64. The roll call got the file's through the list of lost peers, which keeps the last 128, so the longest-lived peers fell out.
The fault suite's networks are too small to fill that list. The first roll call now takes all of the last run's addresses directly. Later ones do not, since
a node that wakes days later would wait 5 s for peers that have long left.

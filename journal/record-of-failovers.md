# The clients' record of failovers

Streams now hand over [every version](every-version.md). This is a check of that on real processes, by a model that did not write the
code. It uses only what clients sent and got back. The findings are as they stood at `6ce6596c`. A [second check](#the-second-check) followed their fixes, and a [third](#the-third-check) followed that.

## What is promised

| to | promise | how the record is checked |
| --- | --- | --- |
| Publishers | An answer names the request's number and bytes, and only siblings that somebody sent. | Every answer |
| | A retry makes no second block. | Bytes whose tries all went to one disk have one number. |
| | Without a number, success names a block that this request made, and retained bytes with no ID are refused. | No two requests share a block. None succeeds with bytes that its node had streamed. |
| | Only `replace` signs a number that the node knows to be used. | Against what that node had streamed |
| | A key goes on, after `lost_block` too. | After the faults each running signer confirms a block within 45 s. |
| Readers | Every confirmed block comes, on whichever branch. | For each reader: 25 s after all nodes are ready again, and after one more block. With judges, only the latter. |
| | Every saved version comes. | Each reader has all that every new node streamed. |
| | A repeat is never a `block`, and has `possible`. An open stream does not repeat. | Every event |
| | Numbers rise by one. A conflict with a stable ID precedes each sibling. There is no false gap. | Every event |
| | Bytes, size and label are right. | Bodies over HTTP and the files of `follow --out` are hashed. |
| | A position or cursor resumes on any node, after any loss of a disk, and after an upgrade. | None is refused, and the rows above hold across resumes. |
| Consumers | They get and keep what they have not acknowledged, and release the rest. | As readers. Retention is tried only in the directed cases. |

## Method

Twelve nodes run in a network namespace that has only loopback: six relays, and three keys with a primary and a standby each, with no guard and two confirmations.
The keys aim at 20, 2.5 and 0.5 blocks a second, of 1 byte to 1.5 MB, and up to 60% of bodies repeat. Publishers use `seq`, IDs, bare retries and `wait=0`,
hang up early, and restore or replace lost blocks.

For 60 s (40 s in the first two runs) nodes are killed, paused, cut off, and restarted on old and empty disks. At a failover the primary is killed or paused, or goes on publishing: alone,
with two replicas on its side, or uncut. Or only its small packets get out before its disk is lost. A disk is lost only if other relays have streamed every confirmed block, so no loss has an excuse.

Five HTTP readers and two runs of `larkcast follow` store positions or cursors, crash, often between siblings, and move. Two consumers acknowledge at random, and each node has
one unbroken stream. At the end, 20 places that readers had stored are resumed on random nodes.

The command takes no signers or judges. So a standby either has a copy of `node.key`, or the command is built with a wrapper that sets `Config.Signers` and `Config.JudgeBlock`.

The check can fail. On `92772d5`, one run with 331 confirmed blocks and 15 forked numbers left 41 streams without a confirmed block, and two bare repeats were accepted.
Five breaches that were planted in a clean record were each caught.

## Counts

| network | runs with a copied key | with signers |
| --- | --- | --- |
| Plain | 9 | 7 |
| Sentries | 7 | 9 |
| Two relays reject a sixteenth of the blocks | | 7 |
| Half on `92772d5`; readers move from old nodes to new ones | 8 | 10 |
| The same, with sentries | 10 | |

Of these 67 runs, 45 were on `92225ed1` and 16 on `6ce6596c`. In six, nodes changed from one to the other as they restarted. Every run had forks.

| | |
| --- | --- |
| Failovers | 793 |
| Kills; restarts on an old disk; on an empty one | 270; 456; 526 |
| Other pauses; other cuts | 160; 189 |
| Confirmed blocks | 41,069 |
| Forked numbers; those confirmed more than once | 6,715; 3,038 |
| Answers of `lost_block`; confirmed replacements | 306; 609 |
| Resumes | 36,104 |
| `block`, `sibling` and `rejected` events | 2,031,826; 319,301; 1,913 |
| Repeats, all marked | 81,607 |
| Bodies hashed | 529,609 |

In the 39 runs without old nodes, no confirmed block was lost. In none of the 67 was a repeat unmarked, a number out of order, a byte wrong, or a key, node or consumer stuck.
Old nodes still accepted bare repeats, and in nine runs made a second block of a retry. On 18 occasions bytes got two numbers after their tries had gone to different disks, or after a restore. The check does not judge those.

## Findings

The fourth and seventh came from the random runs, and the others from directed cases. Blocks were aged by moving the clock of a stopped node's store.

1. **A sibling below a node's base is lost without a word.** Blocks 1 to 30 are 75 minutes old, so a new node begins at 31. Replacements of 10 and 30 are then confirmed.
   A reader at 30 on the new node gets no sibling, gap or note. Nor does one on a node that has pruned that far, or its consumer. `mayBeSibling` takes such a block only on a node that
   skipped blocks, as at a checkpoint, or that holds its number. The stated limit covers only a version that cannot be confirmed.
2. **A sibling that expires while its reader is away is lost without a word.** A reader stops at 10. Replacements of 5 and 9 are confirmed, and 100 minutes pass. The reader then gets 11, and no gap,
   though a peer still holds both for a consumer. Only the next number and a missing parent are ever sought. A replacement of 10 does come, since 11 names it.
3. **Over 16 versions of a number can be confirmed.** Each side of a cut confirms ten replacements. After it heals, each stream lacks four or five. The bound is stated, but each signer enforces it only on the versions that it knows.
4. **An upgrade does not always make up for what the old release passed over.** On an old node a reader crosses from a branch that is then lost, and gets conflicts for the confirmed blocks beside it. A new node sees no fork,
   and never hands them over, though the changelog promises every retained version. It happened in 9 of 28 mixed runs. Old cursors can carry a trail of up to 24 hashes, which would prove a recent crossing, and `OldList.Parse` drops it.
5. **A key that keeps publishing keeps its blocks held back.** A reader took 256 blocks that were lost. The key confirms one every 3 s in their place. The stream got none of 30 in 90 s, where the manual says 10 s.
   `beginWait` counts from the newest block, so each publish puts the deadline off.
6. **A sibling at the base refills a tight disk.** A consumer sleeps through 16 forks on a node with 8 MiB, and a peer keeps old blocks for another consumer. When it reads on, its node fetches again the 50 blocks that it has just pruned,
   and cannot save. The one run that waited recovered after five minutes. Without the forks, or without that peer, it ends in seconds. The likely cause is that `review` leases a sibling's pruned parent, and a lease covers all up to the base.
7. **An open stream repeats siblings,** marked, in 17 of 67 runs. One fork of 400 blocks gave up to 26 repeats. Its blocks arrive in scattered order, so they count as more than eight branches.
   `Reader.Owed` notes what the stream has handed over only once nothing is owed, which is the likely cause. Readers that crash and move got up to 587 repeats for 691 blocks, with no old node.

Once, a new validator behind an old sentry had the note `block_stranded`, in a network that was two minutes old. No confirmed block was missing. That record was not kept. Finding 12 is the likely cause.

## What held

| case | result |
| --- | --- |
| 16 versions of two numbers; a reader that moves after each event; a late joiner | All came, none twice. The 17th was refused. |
| Branches of 1,500 and 1,200 blocks | Merged in 8 s. A reader that crossed before that got 100 marked repeats. |
| 190 siblings while a node is down | It had all when it became ready. |
| Every cut, and a change of every character, of a lineage and a cursor | All 580 were refused. |
| A whole lineage beside another number or hash | Accepted, since its checksum does not cover them. Nothing after the position that it implied was skipped. |
| Positions of another network with the same key | Every block came. |
| Old acknowledgements after a reset under the same name and keys | Nothing unread was released. True ones then released all. |
| Cursors, positions and consumers of `92772d5` on both sides of a fork, and across it | All 55 blocks came, with up to 20 marked repeats. The old release gave 35. |
| `follow --consumer` through 60 forks and three prunings | All came, 3 twice, and all were released. |
| Siblings of early numbers while a consumer's disk is full | All came. |
| Nodes that began at a checkpoint above a fork | All came. |
| 38 rejected blocks in a row, and rejected siblings | All came once, on a late joiner too. |

## The second check

Another model, which had not written the code either, repeated the check on `00e82d40` and `8c0c4266`, with half of the random runs on each.
Three of the seven findings needed pruning, which the random runs were too short for. So it added runs with expiry.

In those the network heals after 20 s of faults. Every node is then killed, and its store's clock moves by 95 minutes, or by 75 on some. Nodes prune during 50 s of further faults.
Two relays keep everything for a consumer and never lose their disks. Any other relay that loses its disk starts at a checkpoint half of the time. Two more have 8 MiB and a consumer that sleeps
until its blocks have expired, as do two readers. The young blocks always fit. The check would excuse a sibling that expired before a reader had it, and never had to.

| | as before | with expiry |
| --- | --- | --- |
| Runs | 12, of which 4 with old nodes | 12 |
| Failovers | 146 | 153 |
| Confirmed blocks | 7,565 | 8,420 |
| Forked numbers | 1,185 | 388 |
| Resumes | 6,219 | 8,668 |
| Starts at a checkpoint | | 23 |
| Runs in which a reader ended without a confirmed block | 1, by finding 4 | 2, by finding 10 |
| Runs in which an open stream repeated | 0 | 11, by finding 11 |

No repeat was unmarked, no number out of order and no byte wrong. The first two runs with expiry also showed seven second blocks. That was the script's fault: it used its request names again after moving the clocks.
The first eight did not age the backups that old disks came from.

Of the earlier directed cases, 18 of 21 pass, among them those of findings 1, 2, 3, 5 and 7. Finding 4 remains, and is now [stated](../docs/protocol/positions.md#text).
Finding 6 remains, and no longer needs the peer's consumer.

### Further findings

8. **A sentry that is cut off still gives receipts for votes.** Of 28 casts that waited, the 15 made 3 to 10 s after the cut succeeded.
   The likely cause is that the sentry drops its last contact after 6 to 8 s and stays ready until 10 s, so `upstream.whole` takes it for the whole network.
9. **So does one that restarts.** All 20 casts that were waiting succeeded. The likely cause is that the new process does not record that the votes came from the validator.
10. **A sibling's parent keeps a tight disk full.** A consumer has acknowledged 1 to 60, but not a sibling of 5. All expire, and its node prunes 1 to 4. The consumer takes the sibling and acknowledges everything.
    Its stream has fetched block 4 again, and a block from below the base keeps all later ones. After 35 s the node was unready and lacked 14 new blocks. By the retention rules that lasts five minutes or more; we did not wait.
    In both random runs the stuck key had just one block below its base.
11. **An open stream repeats blocks when expired ones are fetched again.** It had taken 20 forks. Another stream then read from block 1, and the first got 14 marked repeats, 10 of them of young siblings.
    Random runs had up to 368, some of numbers that never forked. The cause is not confirmed.

The wider search has a cost. These are the times until a true gap, with eight nodes that all seek at once, from one run of each build on a busy machine.

| reader's node | `92225ed1` | `00e82d40` |
| --- | --- | --- |
| A relay | 2 to 3 s | 7 to 11 s |
| A relay, with one node down | 11 to 12 s | 14 to 16 s |
| Behind two sentries | 5 s | 21 s |
| Behind two sentries, with one node down | 24 s | 42 s |

### What held the second time

| case | result |
| --- | --- |
| Young siblings of expired numbers, on nodes that were down or are new | All came. |
| Expired siblings that one peer keeps: 6 behind the reader, 11 ahead of it, a branch of 20, and 2 on a node that joined later | All came to a stream that stayed open. A reader that reconnected after one block got all six conflicts and only one sibling. |
| 46 and 48 versions of two numbers, from three partitions | All came, on an empty disk too. |
| 603 expired blocks two hops away, with and without a sentry | All came, in 19 and 15 s. |
| A lost branch, a hole in the other, and an idle key | The reader got the blocks below the hole. A consumer got them after they had expired. |
| Replacing a held or a lost block whose predecessor has expired, from an empty disk, with and without a sentry | Confirmed, and streamed on every node. |
| Casts that wait behind two sentries | With one cut off, all 60 succeeded and arrived. With each cut off alone, none succeeded. Cut off together they vouch for each other, as the protocol says. |

We expected that counting only answers to polls would make strained nodes unready. One run of 40 s for each case showed little of that. Every block came in all of them.

| strain | readiness |
| --- | --- |
| Nearly four blocks of 2 MB a second, and two loud voters | Always ready |
| A relay and a sentry lose 40% of the datagrams sent to them. | Always ready |
| They are stopped for 190 ms in every 200. | Always ready |
| They are stopped for 1.5 s at a time, and run for 30 ms. | Behind and unready, as on `92225ed1`. Ready 3 s after it ended. |
| Votes overload their downlinks of 3 Mbit/s, with a queue of 1 s. | One was unready for 2 s. On `92225ed1` none was. |
| The same, with a queue of 4 s | Often unready, as on `92225ed1`. Ready 12 s after it ended. |

## The third check

The same scripts ran on `53006e44` with new seeds. All nine directed cases passed. The twelve random runs, four of them with expiry, had 147 failovers,
7,878 confirmed blocks, 1,241 forked numbers and 7,696 resumes. Three runs were flagged, and the product was at fault in each.

12. **An old sentry's receipt caused a false `block_stranded`** (seed 3002; fixed). The block was confirmed and had spread. Its number had two versions, and a receipt of `92772d5`
    has its base above the last fork. The validator took that for the start of its only peer's history. By the code, an overdue publish below it would also have ended as expired.
    Now a receipt's base counts for this only if the number before it is not held, or has a version past the window. We chose that over looking for a fork, which the sentry may know of first.
    With a real old sentry, one replacement and two more blocks gave the note before the change, and none after. A fork that is past the window but not yet pruned can still be mistaken.
13. **A node does not fetch an expired version of a number that it holds** (seeds 3003 and 3006; [fixed](expired-forks.md)). Four streams, on three nodes with an empty or old disk,
    got a replacement of block 1, a `conflict` with both hashes, and then block 2. The confirmed original had expired, but two peers kept it. The script said "late", but it had not come when
    the runs ended, 70 s or more later. Below its base a node asks only for numbers that it lacks, and `MissingNamed` leaves out named versions there.
    In a directed case on real processes, a read by hash there gave 503 and then 404, while a peer served the block. Our first attempts to reproduce it failed, since a node that lacks the number
    usually gets both versions at once. It must have the replacement first. We did not hurry a fix: fetching parents below the base is what filled disks in findings 6 and 10.

A fifth stream, in seed 3003, began on an empty disk and passed a confirmed, expired sibling of block 27 with no `conflict`. That one never came either. It matches the known issue of a node that never saved such a sibling.

## Not tried

Power loss, disk faults, link delay, NAT, removed keys, guards, Go's streams, retention in real time or of another length, and expiry beside old nodes.

## After the last fix

Twelve fresh runs and nine directed cases at `e7a9ceb`: 151 failovers, 160 old or empty disks, 6,641 confirmed blocks, 185 numbers confirmed twice, and 383,627 deliveries.
Eleven runs and all the cases were clean. In the twelfth, which had sentries and nodes of `92772d5`, five readers never got four confirmed blocks that an old node had only named in conflicts.
That looks like the stated limit on upgraded readers, and was not traced.

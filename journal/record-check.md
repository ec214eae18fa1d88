# A check of the clients' record that stays

[Earlier](record-of-failovers.md) [checks](last-record.md) of this kind were scripts that nobody committed, so each tester began again. This one is `test/record`, by a model that
did not write the product. [Its page](../docs/contributing/record.md) lists the promises, and the rule that checks each.

## Choices

| question | choice | why |
| --- | --- | --- |
| An act of the audit, or a program of its own? | Its own | The audit is one `main` package with fixed roles, so its plumbing cannot be imported, and its random act has 2 to 5 nodes. `nodetest` runs nodes inside the test's process, where none can be killed. The price is a second small HTTP client. |
| How to cut links? | nftables on the loopback of one namespace for each run | Nodes learn each other's addresses, so they would go around relays. It also gives one-way cuts and loss by size. |
| What excuses a missing block? | Nothing. The run declines to lose a disk that might hold a last promised copy. | Excuses that are worked out afterwards can hide a loss. |
| How to count copies? | From the faults for every confirmation, and by asking all nodes for one in five | A read by hash makes a node fetch the block, which would hide a failure to spread it. |

## Runs

Up to seven ran at once on five cores, on a busy machine. Each had 45 s of faults, but 25 s for seeds 1 to 3 and 70 s for 500 to 511.

| product | seeds | seeds upgraded from `92772d5` | flagged |
| --- | --- | --- | --- |
| `ba80127c` | 1 to 3 | | 3 |
| `66b839b4` | 10 to 17 | 20 to 23 | 11 |
| `e9379643` | 100 to 111 | 200 to 205 | |
| `3ce61fef`; impaired links from here on | 300 to 317 | | 313 |
| `fe0a383f` | 500 to 511 | 400 to 411 | |
| `2c3a9882` | 700 to 711 | 600 to 608 | |
| `3d960f2b` | 900 to 911 | 800 to 808 | |

These are the sums of the 114 runs after the first three.

| | |
| --- | --- |
| Starts, the first 12 of each run included; those on an old or empty disk | 4,364; 985 |
| Pauses; partitions; impaired links | 638; 453; 444 |
| Confirmed blocks; those surveyed; replacements | 78,292; 15,574; 77 |
| Forked numbers | 2,344 |
| Streams | 52,239 |
| `block` and `sibling` events; marked repeats | 2,933,641 and 80,734; 10,439 |
| Deliveries held to 10 s | 356,420 |
| First claims of readiness | 3,910 |
| Deliveries of votes that were owed; those lost | 4,831,787; 46 |
| Votes that a last process missed through faults, and had to count | 215,299 |

No confirmed block was missed, late or wrong, no repeat unmarked, no node ready early, stuck or crashed. The checker counts two excuses, for an old node's conflicts and for time without a census. Neither was used.

## Findings

1. **A node whose key also runs on another can miss votes** (seed 313; open). Peers keep one session for a key, so from 53.8 s on the node had the note `alone` about once a second, beside `duplicate_key`.
   It missed 64 votes that were cast within 0.1 s, 46 of them owed by the rule, and counted exactly 64. That was 2.5% of what its process was owed. Its block stream stalled for up to 2.2 s, and its twin's did not.
   The manual says never to run `node.key` twice. We left the rule as strict as it was, so about one run in a hundred may fail this way. For that reason CI does not run this check, only its unit test.
2. **The checker was wrong about a start** (seeds 3 and 11). Nodes counted 8 of 9 and 325 of 359 missed votes. The whole slot of 131 ms in which a node starts is counted as `vote_before_start`,
   which the rule leaves out since it also covers 5 s of older votes. The rule now leaves out that slot's votes too, and both records pass.

## The check can fail

The unit test doctors a sound record in 38 ways, and each is caught by its rule. Two runs had real nodes that were set up to break a promise.

| nodes | breaches |
| --- | --- |
| Took one confirmation where the checker asks for two | 84 of `few_copies` |
| Were forced ready at each start | 153 of `ready_early` |

## Weak spots

- Lost blocks are rare: under one confirmed replacement a run, even with links that drop large packets. No stream ever had a gap.
- A client cannot see a block's predecessor, so the copies of pending predecessors are not counted. A missing one shows only as a reader that never reaches the confirmed block.
- Readiness is held only to the heads of bootstrap nodes and sentries, and not to siblings.
- Consumers are checked for delivery and for acknowledgements that last. Nothing expires in a run, so what they keep is not tested.
- The signer's two nodes always run the new command, since no release can call a signer.

## After the changes to the push, the pull and the votes

At `4cf30852`, seeds 2000 to 2011 ran with new nodes alone, and 2100 to 2111 upgraded node by node from `92772d5`. All 24 passed, with 23,754 confirmed blocks, 652 forked numbers and 211 lost disks.
None of the 1,398,752 votes that were owed was lost. The audit found [an early start](bugs/only-bootstrap-node-ready-alone.md) on nearly the same code, which these runs cannot show: they always ask for confirmations.

## With a head start

Each key got a third publisher, which names spans or streams. It has random numbers of its own, so the other clients and the faults of a seed stay as they were.
A run has about 40 confirmed blocks with spans, 25 streamed ones and 60 abandoned drafts. Of seeds 3000 to 3005, five passed.

### Twins shut each other out

Seed 3003 was finding 1 again, and worse: a twin missed 596 of 4,832 votes, all counted, and got blocks 7 s late.
A twin learns from a Reset that it has lost a session. If its last handshake is a second old, it takes the session back at once. Otherwise it waits for a later ping, by when the other's second has passed too.
So one twin held each session for a few milliseconds at a time.

Nine real nodes ran for 72 s at about 300 votes a second, on a busy machine, and the twin started six times.

| option | votes that the first twin missed, of 23,000 | its statuses with `alone`, after each start |
| --- | --- | --- |
| before | 180, 1,215, 435, 210 | 4 to 61% |
| [jitter on the second](alternatives/renewal-jitter.patch), since we took it for two timers in step | 0, 180, 0 | 2 to 36% |
| **a session that is reset again waits 0.5 s** | 0 in five runs | 0 to 17% |

The price is that a peer which restarts twice within 3 s is called up to a ping later. Twins still get some blocks late, and the manual still says not to run them.

That was not all of it. Of seeds 3010 to 3015 (upgraded) and 3020 to 3034, with the wait, 3032 failed: a twin that was never alone missed 174 votes, all counted.
It had fetched each gap in the push within about a second, but not the last one before the load ended. Our guess is that in a lull each poll draws a Reset and a handshake, and the next goes to another peer.
[Polling that peer again](alternatives/poll-again-after-a-reset.patch) is built and left out. In 63 lulls on real nodes nothing was lost with it or without it, so it is unproven.

The cause is that a peer has one session for a key. These would end the contest, and none was built:

| option | why not |
| --- | --- |
| The first or the last run keeps all sessions | The other then gets nothing at all, and its readers and pending blocks stop. Today both get every block. |
| Each peer stays with one twin, by a hash | Each has about half of the peers, so one lacks its quorum. With one sentry or peer, one is shut out. |
| A session for each run | It would work, so this is not beyond a fix. But the table, referrals, introductions, dial-backs and reports of silence all name a node by 64 bits of its key, on the wire too. Receipts, quorums and bans would have to count the two as one, and peers of earlier releases would still keep only one. |

Their votes were [mended later](bugs/twins-shut-each-other-out.md). For the rest, the mistake is named instead. Among three and among nine real nodes, in two runs each, both twins had the note `duplicate_key` within 1.2 s of the second's start. It is logged within about 20 s, and the shipped alerts include it.

### Confirmation below a checkpoint

With three confirmations, 30 pending blocks lay on one node. Four emptied replicas and a standby began at a checkpoint above them. At the standby's first confirmation all nodes were cut off and asked for each block.

| nodes | predecessors with under three copies |
| --- | --- |
| `9ae489b2`, the standby behind sentries | all 30 |
| `f7aa4936`, with and without sentries, also with the holder at 8 Mbit/s | none; it took 1.2 to 16 s |
| The same, beside two replicas of `92772d5` with no checkpoint | none |
| The holder and two or four replicas are of `92772d5`, those replicas at the checkpoint | all 30 |
| The holder dies first | all 30, and the block is confirmed after 2.8 s |

The last two are among the guarantees' stated limits.

### The gauge

Two nodes had `htb` on the producer's uplink. These are the seconds to a confirmation.

| | the link's own time | `92772d5` | `9ae489b2` | `f7aa4936` |
| --- | --- | --- | --- | --- |
| 500 KB at 2 Mbit/s | 2.0 | 2.5 to 2.6 | 2.3 to 2.5 | 2.5 to 3.2 |
| 200 KB at 0.5 Mbit/s | 3.2 | 4.7 to 5.4 | 4.2 to 8.7 | 4.1 to 6.0 |
| the first 1.5 MB after that rose to 50 Mbit/s | 0.24 | 3.1 | 6.2, 6.6 | 9.9, 11.5 |

With a receiver of `92772d5` the last took 3.0 s. So the likely cause is the receiver's estimate: it is measured again after 480 KB, which take 7.7 s at that rate. This is open.
A producer at 30 Mbit/s that also cast 2,000 votes every 2.3 s refused and lost none among eight nodes, and its blocks of 1.5 MB took 0.5 to 0.8 s.

### Votes through pauses

Four of eight nodes were paused for 2 to 15 s at a time. One run had 600 votes a second. The other was offered 4,000 on one busy core, and its nodes said that they were starved.
No stream had a vote twice. Fifteen of the 16 nodes counted exactly what they missed, from 2 to 45,818 votes, once `votes_regained` is taken off. One starved voter counted 428 for 408.

## After the last fixes

At `6a5df6e3`, seeds 3100 to 3107 ran with new nodes alone, and 3108 to 3115 upgraded node by node from `92772d5`. All 16 passed, each run once.

| | |
| --- | --- |
| Confirmed blocks; those with spans; those streamed | 17,380; 527; 389 |
| Abandoned drafts; blocks that a node rebuilt with a head start | 864; 3,881 |
| Forked numbers; lost disks | 556; 183 |
| Deliveries held to 10 s | 92,890 |
| Deliveries of votes that were owed; those lost | 890,298; 0 |

## With judges, topics and streams

Another model that did not write the product added `-apps`, from the manual alone. Its rules catch 36 more doctored records. Real nodes that were started without their judges gave 35,251 of `unjudged` and 19,222 of `message_unjudged`.
There were 103 runs from `f7e2ce67` to `39c6d390`, 18 of them without `-apps`, on four cores of a busy machine. Twelve were flagged. One more run, of a build with `-race`, found no race.

| seeds | what happened | outcome |
| --- | --- | --- |
| 3301, 3303, 3324, 3326 | After a pause or a short partition only the server had ended the session. The caller kept using the dead connection, so its requests timed out for 30 s. | Fixed by `4ba52c4e`. After a pause of 10 s the next request takes 0.3 s. |
| 3326, run again for that fix | One node moved no stream data for 20 s, until its last cast. | See below. Fixed by `8a353d02`. |
| 3309 | A twin was `alone` for a moment, and found no provider. | Open. The rule stays as it is. |
| 3300 | Twins' requests failed. In 3301 they also lost two messages. | The manual allows both, so the new rules only count them: in later runs 1,043 requests and 66 deliveries. |
| 3310, 3311, 3312, 3316 | The checker took an upgraded twin's right answer for the old twin's. | Corrected. The four records pass. |
| 3323 | Two overlapping statuses were recorded in the wrong order, and looked like `forgot`. | The recorder no longer overlaps them. |

Our first guess at the stall in 3326 was a low estimate of the uplink. But the node had no cut, and in small trials the estimate was back within 8 s.
The clue was that the stall ended with the last cast. After an outage, a voter that casts in bursts counted as congested for as long as it cast, and held all its other data to twice the votes' rate.
These are the seconds to confirm 1.5 MB among eight nodes on loopback, from 3 s after the producer lost its outgoing packets. It cast 32 votes every 0.1 s.

| outage | `92772d5` | `ad3a6aff` | with `8a353d02` |
| --- | --- | --- | --- |
| 1 s | | 9.2, 12.0 | 2.0, then under 0.1 |
| 7 s | 0.1 to 0.2 | 9.6, 12.9 | 0.1 at most |

The rule `late` did not show that here, since the loud voter publishes few large blocks. That is a weak spot of this load.

The last nine runs, seeds 3380 to 3388, were of `39c6d390`, and the last three of those upgraded from `92772d5`. All passed.

| | |
| --- | --- |
| Confirmed blocks; forked numbers; lost disks | 4,973; 178; 59 |
| Publishes that got 429; `signer_failed`; `rejected` events | 144; 13; 632 |
| Deliveries of votes that were owed; those lost | 318,870; 0 |
| Deliveries of messages that were owed; those lost, all to or from a twin | 32,840; 7 |
| Requests to peers; those with 200; wrong answers | 5,998; 2,350; 0 |

A review then found that `votes_uncounted` took regained votes for counted losses, which could hide uncounted ones. The recorder now takes `votes_regained` off. Only seeds 3390 to 3392 have run that way, and they passed.

## On the final code

A model that wrote neither the product nor the check repeated it at `35d24c8e`, with `-apps`. Seeds 3500 to 3517 had new nodes alone, and 3520 to 3525 were upgraded node by node from `92772d5`.
All 24 passed, each run once. Four ran at a time, and briefly eight, on ten cores of a busy machine.
Every run had at least 448 confirmed blocks, 17 kills or stops, three partitions, a pause, an impaired link and a lost disk.

| | |
| --- | --- |
| Kills and stops; lost disks | 881; 184 |
| Pauses; partitions; impaired links | 110; 92; 117 |
| Confirmed blocks; those with spans; those streamed; replacements | 20,666; 768; 538; 21 |
| Forked numbers; abandoned drafts | 349; 1,299 |
| `block` events; deliveries held to 10 s | 892,167; 106,445 |
| Publishes that got 429; `signer_failed`; `rejected` events | 1,624; 84; 2,388 |
| Deliveries of votes that were owed; those lost | 1,237,756; 0 |
| Votes that a last process missed through faults, and had to count | 42,178 |
| Deliveries of messages that were owed; those lost, all to or from a twin | 79,525; 47 |
| Deliveries of messages amid faults, which are best effort; those missed | 153,190; 31 |
| Requests to peers; those with 200; wrong answers; twins' failures that were excused | 18,471; 7,595; 0; 247 |

Only the two excuses for twins were used. Nothing here shows that the twins' open findings are gone: they were too rare for 24 runs to tell.

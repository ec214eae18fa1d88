# Fresh schedules, and why each failure fails

A model ran these at `686afb74`, on seeds that had guided no change, and traced the failures. All figures are simulated.
The aim was at most 5 failures of 7,500. **It is missed: 15 failed.** The sweep before had 21, on other seeds, and that difference may be chance.

## The 7,500

| cause | seeds | how we know |
| --- | --- | --- |
| **A wrong answer, since fixed:** a node is ready a second too long. | 501101230f | [Its messages](bugs/cut-off-peer-hides-a-lag.md). |
| The checker asks a node to be ready in a minority. | 501000323, 501001933, 501003548, 501004535, 501400023h, 501200339vrl | All pass with [a corrected checker](#the-checker-after-a-brief-pause). |
| The checker allows the operator's 10 s once, and two losses need them in turn. | 501003915 | The second is four predecessors beside other versions. The node names it a second after the first is mended. The checker goes by numbers, and sees no hole. |
| A producer behind a hard NAT is cut off with one reachable node. | 501000950 | Its faults. This is deliberate. |
| A wiped node's only bootstrap node is paused. | 501100477f | One holder was sent its address once, while it was cut off, and none ever calls it. It has no peer for 17 s. |
| Lost blocks are published again during a start. | 501100539f | Three are signed 6 to 7 s into it, and come under 7% loss. It ends 0.7 s late. |
| A start fetches a block in 4 to 6 s, and one comes every 3 s. | 501600072fm | Its saves. It ends 1.3 s late. |
| A node with two peers that hear it awaits blocks from beyond a one-way partition. | 501004028 | It is unready for 0.2 s, as one lost Digest under 7% loss would make it. That is from its log and faults alone. |
| Of 43 nodes, 28 are suspended 60 ms after a publish. | 501500131s | Its faults alone. The mean is 5.13 for 5. |
| An only relay tops two members up with all spare stripes. | 501100315f | Each lacks about a hundred shreds, and is sent 2,000. The mean is 5.98 for 5. |

### The checker after a brief pause

A node may go on among outnumbered peers after a pause of under 15 s. The checker applies that for the rest of the node's life, also to a later start that follows a jump of the clock or a time alone.
The product cannot tell such a jump from a long sleep, and rightly wants a quorum. A patch ends the demand at the next such cause, and all six pass.

It asks less than before, and was taken in [only later](changed-checks.md#changed-with-the-rule), in a narrower form. With it and today's fix, eight of the 7,500 would fail, which still misses the aim.

### A fix that is not in

A relay tops up beyond beta sizes if twice the relays that it has seen would keep the mean. An only relay has no second half. `alternatives/top-ups-of-an-only-relay.patch` counts no more relays than the table has.
501100315f then passes, and 502000146vrlstxu falls from 8.49 to 6.95. Five other seeds with one relay do not improve. It also tightens the top-ups of every neighbourhood in which most relays have shown themselves, and we did not measure what that costs under loss.

## Features together

| flags | first seed | schedules | fail |
| --- | --- | --- | --- |
| `-votes -streamed -trusted -headers -firewalls` | 502000000 | 240 | 11 |
| the same with `-wide` | 502100000 | 120 | 3 |
| `-headers`, after the first fix below | 506000000 | 300 | 0 |
| `-bans` | 504000000 | 240 | 1, a producer with one relay |
| `-overload -kinds wrong,stuck` | 504100000 | 90 | 0 |
| `-run FeaturesMeet` | 505000000 | 60 | 0 |

| cause | seeds, with `vrlstxu` or `vrlstxuw` | how we know |
| --- | --- | --- |
| **A wrong answer, since fixed:** needless conflicts after a switch back to header version 2. | 502000014 | [Its page](bugs/switch-back-to-version-2-shows-a-fork.md). |
| **A wrong answer, open:** the same above a hole among blocks that are signed again. | 502100089 | See below. |
| Most relays are on TCP, or have only just come back. | 502000000, 502000018, 502000069, 502000115, 502000146, 502000188, 502100065. Also 401000042 and 401000077, from [the last sweep](seeds-that-moved.md#fresh-schedules). | The logs show from a third to all of the nodes on TCP at the publish. The checker's `few_relays` knows only of those that never have UDP. |
| The checker leaves relays that were once mute out of the mean. | 502000238 | Its faults alone. |
| A producer loses power after its hints, and publishes the same bytes 14 s later. | 502000064 | The record's hints. |
| Two nodes take a session from each other by TCP. | 502000013 | See below. |
| A wiped node and the holders meet only when UDP is back. | 502000084, 502100009 | A node with peers calls only bootstrap and trusted nodes by TCP. In the second all of those are dead, so the saves also wait 5 s for a seal, from the first answer. |
| A producer dies in mid-push, and two nodes that await its block then lose UDP. | 401000005, from the last sweep | No peer answers when the block is 8.5 s old, so they count as behind until TCP answers: for up to 1 s, in which they refuse casts. |

**A hole among blocks that are signed again.** A node held 9 to 23 and 29 of a history that had come back in another version. It can [retrace](sweeps-after-the-redesign.md#a-needless-conflict-after-a-switch-of-the-header-version) only unbroken runs, so 29 contradicted the reader, and 29 blocks came again.
Of 275 such holes in a test, 171 repeat from 1 to 24 blocks. Where the run below the hole already shows other lineages, a contradiction above it says nothing, and could be ignored. That would spare about three in five of the 171.
In the others the node sees just what a real fork shows. To ignore all of them would hold real siblings back for up to 15 minutes. Neither was built.

**Calls by TCP.** A trusted producer had no UDP, and an open TCP port. A session that it has called is indexed at the other end by the caller's address. So that peer takes the listed address for unconnected, and dials it.
Now the producer sees a caller, believes in no reach, and dials back a few seconds later. At one publish all four relays were callers. We first suspected the hints, and then the choice of delegates. A log of the handshakes showed it.
One end has to yield, and nothing yet tells a caller's listed address by its key. No fix was tried.

## The chain's delivery schedules

Seeds 503000000 to 503000999 ran with and without header switches, and 4 of those 2,000 runs failed. The last 400 seeds ran with the first fix above, and with most of the correction below.

| seeds | what it was |
| --- | --- |
| 503000502 | [A real fault](bugs/lost-block-of-a-left-branch-stops-the-key.md), since fixed. |
| 503000147, twice | The test's error. A producer rightly called a version lost, and the test looked at the other version of that number, which all held. |
| 503000353 | The same error for a reader's gap. The stream was owed the version that no disk had. |

The test now goes by versions where such a lacked one exists.

## The older seeds

All 57 that the known issues or their tests named were replayed. Those that fail are now grouped by cause in `TestOpenCauses`, with the ones that pass only by their timing.
That replaces four tests which grouped them by the sweep that had found them, and were satisfied if any one seed failed.

| were untraced | cause |
| --- | --- |
| 191200515vu, 191200846v | A one-way partition leaves a voter with one peer that hears it. The casts are refused from 1.5 s into it. |
| 191200245v | All clocks but three are 44 hours off, and the voter's is right. |
| 191100273f | A holder loses power in mid-block during a start, which then waits 5 s for the rest. |
| 191101354f | The only holder of a block corrupts it, while its later blocks come. It passed at `686afb74`, and failed again with the changes to the pull. |
| 191500041s | The producer restarts on an empty disk after its hints. |

The first two rows are from the times of the refusals, which the checker now prints, and the faults.
35044a, 81h, 139h, 99300450f and 99300897f pass, and must now go on passing.

These were seen in single real runs on busy machines. Such a run cannot be replayed, and none is traced:

- In the clients' record with seed 2202, 154 deliveries were late, the first few by 16 s. The seed passed when it was run again.
- An audit on overloaded cores [failed three acts](final-cases.md#the-audit), each of which passed alone.
- Voters refused a few casts among 50 nodes with blocks of 6 MB ([seed 9302](versions.md)), and twice in a storm of 10,000 nodes, whose [likely cause](votes-large.md#a-gatherers-handoffs) is gone.

## What joined the schedules

| feature | how | why so |
| --- | --- | --- |
| Bans | `-bans`: applications ban nodes that are mute, corrupt or beyond a partition, until that fault ends. | Such a ban takes no honest node out of reach, so all five promises hold with the checker unchanged. Bans of honest nodes in reach, and bans that outlive a restart, are in no schedule. |
| Pauses for laggards | `-overload`: a surge of blocks on slow processors. Producers paused in 3 of the first 10 seeds. | The checker takes overload for no excuse, so only wrong answers count. |
| Topics | Not added. | They run on goroutines outside the core, which the simulator does not have. |

**A node without UDP as `slowed`.** A second reader asked whether that was an excuse which the guarantees do not make. It decided no verdict: it only named the cause of a slot that was excused anyway.
But it named `capacity` where the cause was another, such as full disks. It is gone, and `TestALackOfUDPIsNoLackOfCapacity` holds both points.

## After the fixes of hangs

A model ran these on fresh seeds. The aim of at most five failures in both together **is missed**. No list of known seeds excused any of them.

### 7,500 plain ones, from 603000000

They ran on `7f699d64` with the first changes of [the waits](one-wait.md), before the fixes below. Nine failed, and six of those still do. None lost a block or answered wrongly.

| cause | seeds | how we know |
| --- | --- | --- |
| The checker blamed a true gap for the version that had been delivered. Since [corrected](changed-checks.md#changed-with-the-rule). | 603000252, 603003360 | The record's disks: the other version was on none. |
| [A start on a slow disk did not end.](bugs/headers-keep-the-memory-from-the-disk.md) Since fixed. | 603004577 | The start's state at each review. |
| `briefly-unready`, for 0.1 s after a heal that followed a pause of peers | 603002153, 603006590 | Their faults, and the first one's messages. |
| `unserved-block`: the only peer keeps naming blocks whose headers it does not give. | 603000466 | Its messages. |
| `one-relay` | 603003786 | Its faults. |
| `unknown-address`, on an old disk | 603004015 | Its faults and log. |
| `dead-branch`: a publish on a branch whose parent is lost gets that error, while the key goes on at its standby. No block is replaced, and the node's next three slots stay pending. | 603006693 | A log of the calls. The lab's application repeats that one publish 322,427 times, and never hands the node a later slot. So the fault is the lab's. |

The checker's standing excuses took 3.3% of 7.7 million arrivals and 10.8% of the slots, mostly for nodes out of reach.

### 450 with `-votes -streamed -trusted -headers -firewalls`, from 604000000

They ran on `5ce4f7e5`, and 16 failed. These causes are from their faults alone, but for 604000048, whose log we read.

| cause | seeds |
| --- | --- |
| `relays-on-tcp`: the mean is exceeded while many nodes lack UDP, or just after. | 604000076, 604000113, 604000137, 604000143, 604000166, 604000311, 604000337, 604000387, 604000392, 604000418, 604000421 |
| `udp-lost`: casts are refused within 4 s of the loss. | 604000033 |
| `wrong-clocks` | 604000103 |
| A node on TCP hears nobody while five of eight are paused, and then wants a quorum. | 604000048 |
| Not traced: a node is unready for 0.3 s, while most nodes lack UDP or after most have restarted. | 604000403, 604000448 |

Of 325 earlier ones from 602000000, with the simulator's former TCP, 10 failed, most of them after a loss of UDP.

### The older seeds

`168`, `91200031vrlstxu` and `91200058vrlstxu` pass, but only by their timing: [their causes](bugs/hints-on-a-full-disk.md#the-other-five-schedules-open) are open, like those of `91200073vrlstxu` and `91200078vrlstxu`.
`91200057vrlstxu` kept the producer's bound, and failed as `relays-on-tcp`. `3331vrlc` was the checker's error after a leap of the clock, and passes. `3023vrlc` is `wrong-clocks`.

# The audit: what a check from outside found

The lab's client and checker grew up beside the product, so they could share its blind spots. `audit/`
was written from the promises and the manual, before reading the product's code or tests. Its scenes for
founders and slow links came afterwards. [docs/audit.md](../docs/contributing/audit.md) lists what it checks.

Each node has a network namespace, because on loopback neither a one-way partition nor a node's bytes can
be had without the product's help. The nodes' own byte counts matched the kernel's to
within 700 bytes a node and block, but for the case under "Where the audit itself was wrong". In the general scenes (kills, disks, partitions, damage, conflict,
retirement, votes) no run found a fault of the product. These did.

## A founder that lost its disk signed number 1 again

With one producer that is also the only bootstrap node, as in the manual's own example, that node with an
empty disk took itself for a new network after 200 ms. Its peers called after 0.5 to 1.1 s. By then it had
published number 1 and confirmed it with no witness. Seen on real processes, with 2, 6 and 8 nodes.

| option | outcome |
| --- | --- |
| A mark that the key was never used | Not built: a backup made just after `init` would bring the mark back. |
| Always wait 5 s | Right, but every one-node demo and test would pay for it. |
| Wait 5 s unless the port was picked at this start | **Chosen.** Nobody can call a port that did not exist. |

We also added a wait after the first caller, so that one peer would not pass for the whole network. Its test
passed without it, since peers tell how many nodes they know of, and we took it out again.

**Limit.** A sole bootstrap node that loses its disk while nobody can reach it still founds a new network.
It cannot tell that from a first start. Two bootstrap nodes close the hole.

## Live blocks were late on a slow node that was catching up

An emptied node behind 15 Mbit/s took 3.5 s, over 10 s and 9.0 s for three blocks of 1.5 MB (real). Its
link dropped up to 17,000 packets a second and carried 1,500. The simulator reproduced it on 16 nodes.

**First: blocks published together.** The time to the last block, simulated, on three seeds:

| change, each added to the last | one of 1.5 MB | four of 1.5 MB | one of 12 MB |
| --- | --- | --- | --- |
| none | 2.9 to 5.0 s | 7.3 to 23 s | 9.9 to 10.7 s |
| Catch-up also yields in the pauses between pulls | 2.5 to 2.8 s | 6.7 to 11.2 s | 9.8 to 10.4 s |
| Blocks take turns to pull: each had asked for the whole downlink | same | 4.8 to 5.6 s | same |
| Catch-up keeps a tenth, not a quarter | 2.5 to 2.7 s | 4.8 to 5.7 s | 8.0 s |

The tenth cost a long catch-up 2% (5 min 53 s became 6 min 0 s after 59 minutes away), and the long test of
two hours away then failed: it passes with only seconds to spare. So the tenth, and yielding in pauses, now
apply only once a push has taken 1 s. That test takes 9 min 0 s, against 9 min 2 s before.

**Second: a steady load.** A real run still showed 10.0 s. With six blocks a second filling over half the
link, the simulator left some live block unfetched until the run's end on 6 of 8 seeds. We guessed four
causes, and none of the cures removed it: the oldest block pulls first, the smallest is fetched first,
shorter pulls, larger windows for live blocks. One trace then showed it. Blocks from the 10 s before the
restart counted as live, took all 24 MB of live transfers, and kept those places when they had aged.

| change, each added to the last | seeds of 8 with a block over 10 s | p95 |
| --- | --- | --- |
| none | 6 | 2.1 s to never |
| A transfer's kind follows the block's present age | 3 | 2.1 to 8.9 s |
| A block from before the node's start is history | 2 | 1.9 to 2.8 s |
| An overflowing node does not ask for a larger push | 1, at 10.1 s | 2.4 to 4.8 s |

The last also cut the dropped packets by about a third. On 300 simulated nodes without votes it left larkspur
and home-only as they were, and moved bad-links' p95 from 0.437 to 0.449 s on one seed.

**Limit.** The sixth of those seeds still misses the promise by 0.1 s; the regression test runs the first
two. Blocks in flight together are each pushed at the receiver's whole rate, and a new node's burst of
1.5 MB is not scaled to its link.

## Where the audit itself was wrong

| report | cause | change |
| --- | --- | --- |
| Votes refused by a healthy voter | The scene had left it running with no other node up. | That time is recorded as an outage. |
| One or two link measurements of 452 KB were counted but not on the wire, in 3 runs | Most likely they left between the reading of the node and that of the kernel. Running totals of 54 nodes showed no lasting difference and no drop. | Chaining the readings did not cure it. They are now repeated until the node is quiet round them. The limit is unchanged. |
| An invented block and a false conflict | The producer's own application rightly saw a block that never got out. | Allowed for that case, and on that node only. |
| 22,000 votes at once were all taken | The limit refills while they are signed. | The scene lowers the limit. |

## Tests that were changed after they had failed or been written

Several of the changes came before the first commit, so only the present form could be judged.

| test | finding |
| --- | --- |
| Real against stand-in cryptography | Stricter: whole records must be equal. It no longer asks for a clean run or latency samples, which is fair with every node corrupt. Guards show that blocks were confirmed and forgeries caught. |
| `MinDelayTo` | Another function, with an exact value as before. |
| NAT nodes are not named, on 80 nodes | A narrower claim. On 20, 40 and 60 nodes they are named, by the documented rule for undecided nodes, and the test's name says so. It holds on seven seeds. |
| A node that ends up behind NAT | Weaker, for the reason given: not paused, it keeps its claim on one seed of three. |
| Overlay networks of 80, not 100 | Less coverage, with the same assertions. The package passes with 100 on two seeds. |
| `FuzzOpen` | It did not check that no message comes out. **Tightened.** |
| The checker's four corrected readings | Each excuses what no node could avoid. The reused-number reading has no test of its own. The rotten copy is no source for the whole run, even before it rotted, which is slightly lenient. |
| The first block waits 1 s in the exactly-once test | Fair, since repair is off. It also passes with no wait. |
| Inflated heights | The comparison with a calm run covered replays only. **Tightened:** at most 1.2 times the calm upload; measured 2.02 against 1.86. |

## A second look at the checks that changed

| change | as strict as before? |
| --- | --- |
| The lone voter's time is an outage | Nearly. It lasts to the scene's end, so it also covers the seconds in which the others start. The refusal that is due there has its own probe. |
| Byte counts read while the node is quiet | Yes. The limit stands, no byte falls between two spans, and a node that is never quiet is judged on its last reading. |
| The stranded block | Yes for the block, which only its producer may show. The conflict is allowed to any application that saw the block there, also after it has moved to another node. |
| The lowered vote limit | Yes for backpressure. The default limit is not tested from outside, and neither is how far a node overshoots. |
| A real save is stamped with the latest sync | Stricter for a block shown before its sync, since the core's lag no longer widens the tolerance. Looser for latency and the 10 s, which now end at the disk and leave that lag out. A save with no sync would get an earlier sync's time; only the fault suite catches that, as before. |
| A sole test node restarts on a new port | The assertions are the same, but those tests no longer bind the old port again or wait 5 s. The root, `httpapi` and `cmd/larkcast` tests also pass with the change undone. `chain`'s founder test and the audit cover the wait. |
| Push cases behind `-long` | Yes in CI, which runs them unchanged; they pass. Plain `go test ./...` is weaker: it has lost the tests of swallowing delegates and of inflated heights altogether. |

The audit counted a small block as 65,536 bytes. It now counts 64,000, as the product and the lab do.

Its upload bounds leave out what a node calls control traffic, and in a network only seconds old that is most
of the bytes round a small block. With it, seed 21's mean for 1,200 bytes was 7.2 times 64,000.

## The runs after the last fixes

Real processes, each run once. The last three ran side by side on 32 cores, at a load of about 27. The two
commits have the same code.

| commit | run | outcome |
| --- | --- | --- |
| dbdcaad | `go run ./audit -seed 21` | passed: 791 confirmed blocks, 462,027 votes owed |
| b18bd11 | the README's commands for one node, in a fresh clone | worked; they leave `demo/`, with its key, untracked and not ignored |
| b18bd11 | `go run ./audit -seed 22` | passed: 884 blocks, 466,434 votes |
| b18bd11 | `go run ./audit -seed 23 -nodes 25` | passed: 1,002 blocks, 663,959 votes |
| b18bd11 | `go test ./cmd/larklab -run TestCrashes -v -crashes -crash-seed 4` | **failed**, and is open |

> seed 4 broke promise 2: node 0 on "any" started at 117.507 s and was ready at 118.761 s without block 110
> of node 8 (published at 113.801 s)

That was the only violation. Both applications' logs held every confirmed block once and in order.

**The likely cause is a blind spot of the lab, but it is not proven:** the test keeps no record. Node 0 was
killed at 113.939 s. A node that dies between writing a block and reporting it holds a block that the record
lacks. The inventory after a restart is meant to fill that in, but it hashes the whole history and records
nothing if the node dies meanwhile. Node 0's next two lives lasted 1.7 s and 2.3 s.

One more run, alone and with added logging, was made to test this. It had no violation, which clears nothing.
Node 0 saved that very block at 113.927 s, 12 ms before the planned kill. Three saves in that run were known
only from an inventory, and node 0 finished 49 inventories for its 50 restarts and the end.

Neither the check nor the product was changed. An inventory that first reads the blocks with no reported
save, and records each at once, would tell the two causes apart without excusing anything. The cause was
later [reproduced and removed](checker.md#a-complete-record-of-saves).

A change to how a lone node calls its bootstrap nodes landed after those runs. At 6d4cc6b, which has it,
`go run ./audit -seed 22` passed and the README's commands worked. The other runs were not repeated.

## After the release: lost disks, restarts and the upgrade

The new scenes need networks of their own, so the audit became six acts, each with its own record. Deep conflicts are not in
the main act, because a replay on a node that is still catching up may rightly pass a number before its rival has come.

**Do the scenes see anything?** Two acts were run on the first release (cab4a23), which has the faults that they look for.

| scene | on the release |
| --- | --- |
| All disks lost, on 1, 2 and 3 nodes; three of five lost | Fails: each confirmed at once. |
| A rival 70 blocks and 20 conflicts down | Fails: 11 probes found a version missing after 30 s, and 34 times an application was never told. |
| A join while one is down, first form | **Passed**, so it showed nothing. The absent node was still in the table. |
| The same, once the survivors have restarted or dropped it | Fails in all three added cases. |

The scenes for restarts under votes and for six joiners were not run on the release. The vote that it delivered twice needs a clock
that is set back, which the audit cannot do.

**Found, and open: an upgraded node forgets who its absent member was.** The release ran a producer and one other node. The producer
was upgraded, the other stayed down, and a third joined. Block 2 was confirmed with one copy of the two that are due. The release
stored a count and no keys, so the joiner takes the absent node's place. Guessing the members from the old addresses was
considered and not built: it would stall for good a small network that changes its ports as it upgrades. The release has the same
fault, the changelog says how to avoid it, and the scene stays as it is and fails.

**Where the audit was wrong.**

| report | cause | change |
| --- | --- | --- |
| None, but the founder's scene took 110 s | It reused keys on empty disks, which now wait for a mark, and it checked only the number in the answer. A pending publish has one too. | It marks the keys as the manual says, and requires the confirmation. |
| 572 refusals in the first rolling upgrade, before any node was upgraded | The bursts repeat block 1 with the bytes of the upload scene, which this act leaves out. | The act publishes that block first. |

**Every run.** Real processes, with two to five acts side by side on 8 cores. "The known one" is the probe above.

| commit | seed | acts | outcome |
| --- | --- | --- | --- |
| 9e25482 | 31 | the audit as it was | passed, with the empty founder's scene |
| 9e25482 | 31 | the new acts, and the three new fault scenes | passed, but for the audit's mistake in `rolling` |
| 5877301 | 32 | all, then the added joins | passed |
| 5877301 | 32 | `folders`, with mixed pairs and the absent member added | **failed**: the known one |
| 9c0d3c7 | 33, 34 | all | **failed**: the known one, and nothing else |
| 2bd78ce | 35, 36 | all | **failed**: the known one, and nothing else |
| 56091d4 | 37 | all | **failed**: the known one, and nothing else |
| de30047 | 41, 42 | all, one after another | **failed**: the known one, and nothing else |

At 2bd78ce the two seeds checked 4,103 confirmed blocks and 2.69 million owed votes. Six joiners were ready in 4.1 to 8.0 s, and ten
had 45 MB each from one holder in 4.4 and 5.3 s. At 725940c the README's commands worked in a fresh clone, `go install` and `larklab run` included.

A model that had written none of the code ran seeds 41 and 42 at de30047, once each and with nothing changed. Each took
11 minutes on 8 cores, and together they checked 4,147 confirmed blocks and 2.73 million owed votes.

## After the promises changed

`confirmations` replaced birth marks and guessed sizes, and the wire got a new version. So the scenes for marks, `lost_disk`, counted
members, mixed pairs and the rolling upgrade went, and the known failure with them. The new scenes were written from the promises and the
manual. The code was read twice afterwards, to explain a result: the rate limits and the wait of a publish.

The one long act became five, and acts run side by side. That took a run from twelve minutes to about five, with more scenes.

**Do the new scenes see anything?** They were run on the release c1295a6, given as both `-larkcast` and `-released`.

| scene | on the release |
| --- | --- |
| `stale` | Fails when one of the two is the bootstrap node. |
| `behind`, `segment`, `greedy` | Fail. |
| `own-damage`, first two forms | **Passed**, so they showed nothing. They damaged the last block, and published at once. |
| `own-damage` below the last block, 6 s after the start | Fails. |
| `healing`, under load | **Passed** 6 of 6. The emptied producer took 2.2 to 3.4 s to get ready, and had found the holders by then. |
| `quiet-healing`, with no load | Fails 3 of 8, each ready in 0.2 s. |
| `paused` | Passes. SIGSTOP does not stop the monotonic clock, and the release's fault needs that. |

The other new scenes were not run on it, or gave no usable result.

**Found.**

| finding | outcome |
| --- | --- |
| A publish that was taken just before its predecessor was found lost answered `pending` to every repeat, with no `lost` field. | Fixed: the wait ends with `lost_block`. |
| The manual gave the limits "a few seconds of burst". At 1 MB/s nodes take 40 MiB at once, which is 42 s. | The manual states it. |

**Where the audit was wrong.**

| report | cause | change |
| --- | --- | --- |
| A greedy producer got 46 MiB saved in 25 s at 1 MB/s, with no note | The burst above. The disk share bound before the rate did. | The bound uses the stated burst, and that case has twice the room. |
| A relay at its limit did not note `cannot_save` | In a shorter act the history was below the limit. | The scene publishes 30 MB first. `producer_over_share` counts too, since a share now binds before the limit. |
| A node with a checkpoint started at another cursor | A checkpoint's text remembers earlier blocks, and the start's does not. | Both are spelt out as positions, and compared with their hashes. |
| Three false conflicts | They had `possible` set, below a real fork, and the application had only its last position. The manual says so. | Allowed with that flag and below a real fork only. |
| A block was confirmed after every segment had been deleted | The nodes had its predecessor in memory and saved it again. In 36 of 36 tries both survived a crash at the answer. | That crash is the check. A case 35 s later covers the block that is really gone. |

Three emptied nodes that reach only each other can no longer tell that from a new network, and no promise says that they can. `remnant` has lost
its demand that they refuse. `most-lost` demands that they confirm nothing, and that a number used again ends as a conflict everywhere.

**Every whole run.** Real processes, on 32 shared cores at a load of 20 to 80.

| seed | outcome |
| --- | --- |
| 1 | **failed**: both findings, and the first four mistakes |
| 2 | **failed**: the repeated publish |
| 3 | **failed**: the fifth mistake |
| 4 | **failed**: a number signed twice in `quiet-healing`. The scene's own count then went wrong, and the act was stopped at 8 minutes. The other twelve acts passed. |

**A confirmed number was signed twice as a partition healed.** The emptied producer was ready after 114 ms, with its three holders up and in reach, and
had another block 2 confirmed. Repeated, it happened in 3 of 30 tries, and never under load. Three ready peers were a quorum with no wait for further
contacts. Most likely nobody named the holders yet, after 40 s apart. In all it was 4 of 42. A producer that remembers nobody now waits 4 s for
callers, and 72 of 72 tries were then right. A whole run has six quiet tries, so it would miss such a rate about every other time.

Seed 5, with that fix and at a load of up to 90, **failed** twice, both by the audit's mistake:

| report | cause | change |
| --- | --- | --- |
| A node lacked a block at its confirmation | `greedy` has four other nodes, and the check named three of them. | Any three must hold it then, and the honest ones later. The scene passed when run again. |
| Voters refused 24 of 3,022 votes | Two had restarted beside a partition, and waited over 5 s for silent peers, as the manual says. The check allowed a start 5 s, which nothing promises. | A voter may be not ready until its first vote, for 30 s at most. That is looser. From that vote on the start excuses nothing, which is stricter. That run's records pass. |

## Seed 6 at e1dea9e: failed, with no wrong answer

A model that had written none of the code ran `go run ./audit -seed 6 -released OLD_BINARY -keep` once, with c1295a6 as the release.
Real processes, on 32 shared cores at a load of about 14. Twelve of the 13 acts passed, and `links` **failed**. The run checked 5,841
confirmed blocks, 240,320 deliveries and 1.28 million owed votes. No whole run has passed since the promises changed.

Both reports are of one node, the voter that `behind` holds at 1 Mbit/s from 71.7 to 92.4 s. It had caught up, and was ready, at 104.9 s.

| report | what the record shows |
| --- | --- |
| `late`: six blocks, published 0.8 to 2.3 s after the link was restored, were delivered after 10.2 to 11.7 s | The node served five of them within 5 s of their publish. Nobody read the sixth. The stream keeps order, so it waited for older blocks. |
| `votes_refused`: 145 of 11,048 | All are that node's 503 while it was behind, which the promise requires. |

**The audit's part.** Its page gives a node 30 s after an outage. The checker gives that only to blocks that were published before
the outage ended, and gives refused votes 5 s. It also times the delivery, where the promise is about having the block.

**The product's part, which is open.** About 24 MB took 12.5 s on a link with no limit. The stream stood still from 96 to 100 s.
A block from 84.9 s was delivered 12.5 s after the slow link's excuse had ended. The record does not say when it was saved.
The machine was not the cause: the other nodes delivered that time's blocks within 0.04 s. The cause was not traced then: see [the likely one](bugs/recovered-downlink-unmeasured.md).

Nothing was changed, and the act was not run again. Six runs of `-only quiet-healing`, seeds 1 to 6 side by side at the same commit, passed:
36 of 36 emptied producers picked the right number, after 4.1 to 4.3 s.

## Small networks, and the exact wording on readiness

The old checker assumes that a number is used twice only where a scene arranges it. On 2 to 5 nodes with lost disks and a shared signer the promises
allow that often, so the 40 small networks got a record and a checker of their own. A model that had written none of the fixes wrote them.

**What can be known from outside.** The promises judge readiness by the messages that were delivered, and those are encrypted.

| option | outcome |
| --- | --- |
| Allow every reused number after a lost disk | Not built: it would pass the faults that the new wording is meant to end. |
| Judge only the numbers that are signed | Too few cases: a node that is ready too early is seen only if a client asks in that moment. |
| Look at each status ten times a second, and bound each fault from inside and outside | **Chosen.** "Surely in reach" owes the holder's head, and "possibly in reach" allows a quorum. A run has about 2,000 owed heads, and excuses about 10. |

The store's memory of peers cannot be seen, so where a store was kept the checker lets it hold any node that could have answered. That is lenient.

**Does it see anything?** Seven bugs were planted in two builds, and each build ran eight of the networks.

| planted | rule | networks of 8 that found it |
| --- | --- | --- |
| A possible retry makes a new block | `retry_duplicated` | 8 |
| Receipts for any version, and no rival fails a publish | `confirmed_twice` | 6 |
| A bootstrap node needs no answer; half of those remembered is enough (two bugs) | `no_quorum` | 2 |
| One receipt too few | `few_copies` | 8 |
| A possible retry gets the old number | `swallowed` | 8 |
| Ready at the first quorum of answers | `ready_early` | 7 |

Two of eight was thin, so each node now gets up to five faults a round and not two, in half of the networks from the first second on.

**Found.** Real processes, on 32 shared cores at a load of 25 to 265.

| finding | seen at | afterwards |
| --- | --- | --- |
| Two nodes killed in their first second came back alone, and one was ready and denied a confirmed block. It probably remembered only the other. | 868cfd9 | Not seen in the later runs. The cause was not proven. |
| A node that restarted beside a producer over its share was not ready in 30 s. | 868cfd9, 9a945cf, 14ef1ed | Open. It comes and goes: two runs of the scene at 1e73e16 passed, which clears nothing. |
| After 20 s at 1 Mbit/s a node still took its downlink for 0.9 Mbit/s 18 s later, and a block of 1.4 MB took 11.6 s. | 868cfd9 | Not seen in the later runs. Not known to be fixed. |
| With a signer on two nodes, new bytes were refused as `ambiguous`, naming a block with other bytes. About 1 in 50,000 requests. | 5d726b6, 20bb835 | Fixed by 16fa7c4. |
| After one client's `wait=0`, another's publish of the same bytes got 200 for the first one's block. | 5c5690f, 9a945cf | Fixed by 88dac51. |
| A voter whose uplink fell to 2 Mbit/s accepted votes that reached nobody: 63% of them, and after the first fix 44% on an overloaded host. | 5c5690f, 20bb835 | Open under overload. Seeds 2, 4 and 5 lost none. |
| The large side of a partition answered 404 for a block of a key that it had deleted from its file. | 5c5690f to 20bb835 | Fixed by a7e899a. |
| An application on positions was never told of three confirmed rivals, since both branches ended in the same bytes. | 13ec270 | Open. Cursors now hold headers, and positions do not. |

The reported mean latency was within 0.02 s of the audit's in all five cases of the first run, on time and 3 to 4 s late.

**Expectations that were replaced.**

| scene | was | is |
| --- | --- | --- |
| `retry` | A bare retry stands for the pending block, and `larkcast publish` of the same bytes exits 3. | Both are refused with both numbers, and make no block. The old answers are required of a retry with an ID. |
| `damage` | A node whose heads and `peers` file are both damaged starts. | It must refuse and name the file, and catch up once that is removed. Two other nodes have one of the two damaged, and must start. |
| Refused votes | A voter that woke has 5 s to get ready. | It has 10 s, or until its first vote: the promise lets it wait 5 s after its quorum. That is looser in time, and stricter after that vote. |

**Where the new scenes were wrong.**

| report | cause | change |
| --- | --- | --- |
| A guard's refusal was answered 500 `internal` | The command has no guard, so the API has no code for one. Only the audit's own daemon gets there. | The refusal's text is checked. |
| No note of damaged heads | The start that refused had mended the file. | The note is required of the node whose `peers` file is damaged. |
| A node ended by SIGHUP | The kernel sends that to an orphaned process group that has a stopped member. | Each node has its own session. |
| Two nodes confirmed nothing behind a partition | They were cut off a second after their start, and had never met. | The scenes `removed` and `twins` wait until all nodes have met. |

**Every whole run,** with both releases from the second on.

| commit | seed | outcome |
| --- | --- | --- |
| 868cfd9 | 101 | The audit as it was. **Failed**: the first three findings, and the old `retry`. |
| 9a945cf | 2 | **Failed**: three findings, the old `damage`, and two slow replays and a slow client at a load of 211. It was stopped at 9 minutes, so an act now ends at 8. |
| 20bb835 | 3 | **Failed**: three findings and two mistakes. At a load of 265 also 123 deliveries after 10 s, five lost votes at one node, and the slow client. |
| 13ec270 | 4 | **Failed**: the last finding, and the nodes that had never met. It took 4 min 34 s. |
| 14ef1ed | 5 | **Failed**, with no wrong answer: the second finding, the old limit on a voter that woke, and 15 replays in `crashes` that were moving steadily and had 89% or more at 30 s, at a load of about 95. The record of `storm` passes the new limit. All 40 small networks passed, with 58,615 publish requests. |

## Seed 7 at b017d2b: failed, with needless conflict events

A model that had written none of the code ran `go run ./audit -seed 7 -parallel 6 -released OLD1,OLD2` once, with c1295a6 and 920cbc4 as the
releases. Real processes, on 32 shared cores at a load of 12 to 91. It took 4 min 44 s. Nothing was changed, and no scene was run again.

Of 61 acts 59 passed, all 40 small networks among them. `links` and `manual` **failed**. No loss, stall or lateness was reported.

| checked | small networks | other acts |
| --- | --- | --- |
| Publish requests | 51,024 | 8,454 |
| Confirmations, or confirmed blocks | 31,455 | 5,580 |
| Deliveries | 286,221 | 229,118 |
| Votes owed to a default stream | 7,274 | 1,280,995 |
| Probes | 2,945 | 8,798 |

The small networks were allowed 127 excuses: 90 numbers confirmed twice with no common replica, 30 blocks whose holders all lost their disks,
6 starts with a holder out of reach, and one retry on another branch.

**The product's wrong answer, which is open: 186 times `false_conflict` in `links`.** In the scene `unsent` node 5 lost its disk while it sent
block 6, so no other node had the body. Its next publish got `lost_block`, and it replaced the block at 112.8 s. Seven applications took only the
replacement. Once they had block 7, each new stream gave them a `conflict` for block 6, with `possible` set and the one hash that they had taken.
All seven keep positions, and the two that move every second got it 95 and 86 times. No application on a cursor got it.

`lateConflict` names a replacement to every place whose remembered hashes do not reach back to it, and does not look at the lineage.
[The manual](../docs/delivery.md#conflicts) describes such an event, so one could call the checker too strict. We count it against the product: promise 2 says that a header whose body nobody
can supply is no conflict. No block was lost, repeated or out of order. In the five earlier records of `links` the number was used again without
`replace`, so they never came this way, and a later pass of the scene clears nothing unless it does.

**The audit's own error: two probes in `manual`.** It looks for `"hash":"…","size":6` in the output of two examples. Since 53865e8 `lineage` stands
between those fields, as the API's page shows. Both examples ended well, with the right hash and size. The expected text is still to be mended.

**Earlier findings.** None came again. Each had shown in only some runs, so one pass does not prove a fix.

| finding | in this run |
| --- | --- |
| A stale node is ready and denies a block | The stale nodes got ready only after 12.6 s, when the others were back. |
| A start beside a greedy producer takes 30 s | It took 0.72 and 0.11 s. |
| The downlink stays slow after a slow spell | The node was ready again about 3 s after its link was restored, and no later block took over 2.9 s. |
| A loud voter's votes reach nobody | All 43,200 accepted at 10 Mbit/s and all 12,615 at 2 Mbit/s reached every node. The overload under which it failed was not there. |
| Positions miss a fork whose branches end in the same bytes | No `conflict_untold`. No scene arranges such a fork, so only chance would show it. |

**Promises that the audit does not check,** beyond those that its page already named. They are now listed there.

| promise | what is missing |
| --- | --- |
| 2 | A third of the nodes accept work and do none. A slow link completes blocks at nearly its rate. |
| 2 | A quorum needs distinct subnets: each node has a /24 of its own. A start spares one producer's large backlog, or holders that serve too slowly. |
| 4 | The bound for the whole run, and the cap on catch-up with its fair shares. Bytes are counted only for six blocks on a quiet network, so the scenes with joiners check that they are served, and no budget. |

Both failures were then fixed. A replacement is no longer named to a position whose lineage leads back to it, and the probe looks for the hash and the size apart.

## Seed 7 again, at d7ba025: failed

That run's code, b017d2b, also had the work on overload. This one is without it, and with the two fixes. It ran once, beside the race tests. Again 59 of 61 acts passed, with all 40 small networks.

- `false_conflict` fell from 186 to 2, both for one application that moves between nodes. Not traced. Perhaps its new node did not yet hold the block of its position, so the lineage led nowhere.
- The stale node came back: nine probes of `numbers` failed. It probably remembered only the bootstrap node when it was killed, which makes those two a quorum by the letter.

## Seed 11 at 39c5b8a: no violation, in two parts

A model that had written none of the product ran `go run ./audit -seed 11 -parallel 6 -released OLD1,OLD2`, with c1295a6 and 920cbc4 as the releases.
Real processes, on 32 shared cores at a load of 14 to 59. This code has the waiting casts, the gatherers, the vector verifier (AVX-512 IFMA), the reused block memory and our own erasure coder.

**The first part ended when the host's disk filled up,** after two and a half minutes. By then 23 acts had passed and no probe had failed. The first wrong probe was a
`507 disk_full` in `greedy`, a second before the audit's own `mkdir` got "no space left on device". The acts under way went on to report refused publishes, nodes that ended or did not start,
and one that was not ready. All of that came after the disk was full, and none of those acts gave a verdict. The audit had a part in it: it held every act's folder until the end, 9.4 GB by then.
It now removes each as its act ends, unless `-keep` is given.

**The second part** played the 38 acts without a verdict, once, with the same seed and commit. All passed, `greedy` among them.

| checked, in both parts | 40 small networks | 21 other acts |
| --- | --- | --- |
| Publish requests | 56,276 | 8,602 |
| Confirmations, or confirmed blocks | 33,281 | 5,682 |
| Deliveries | 300,726 | 230,383 |
| Votes owed to a default stream | 7,464 | 1,248,231 |
| Probes | 3,125 | 8,779 |

The small networks were allowed 140 excuses: 96 numbers confirmed twice with no common replica, 29 blocks whose holders all lost their disks, and 15 starts with a holder out of reach.
A loud voter had 44,900 votes accepted at 10 Mbit/s and 14,559 at 2 Mbit/s, and all reached every node. So did all in a run of that scene with the library's verifier.
Neither failure of seed 7 came again. Whether `unsent` went by way of a replacement was not looked at, so its pass may clear nothing.

**Two new scenes,** run apart from the above. Each passes at 39c5b8a and fails on the release 920cbc4.

| scene | at 39c5b8a | at 920cbc4 |
| --- | --- | --- |
| `same-ending`: a fork whose branches end in the same bytes | Named to cursors and positions on all five nodes | Named to positions on none |
| `cut-voter`: casts at a node that cannot send | It took 91 votes, refused after 2.01 s at most, and had the note `votes_unspread` | It took 9,200, refused none, and had no such note |

**Changed tests, checked by planting bugs.**

| test | verdict |
| --- | --- |
| `TestWantsThatGoUnansweredDoNotUseUpTheRateOfFetching` | As strict as before: over half of the want must be charged, and at most a sixth afterwards. It catches no charge and no refund, but not half a refund, which the budget's refill hides. |
| `TestProcessorsFollowTheLoad` | Stricter on the lower threshold. It catches the old one, and no gap between the two. As before, an upper threshold of 90% passes. No promise depends on it. |
| `plantEagerReceipts` | Only the planted bug changed, to match a refusal that now has two headers. Both of its tests still need the same rule broken, and pass. |
| `TestALargeNetwork` | Looser in one respect. It required that every contact was heard within 27 s, and now that two deaths are noticed within 27 s. It catches ignored reports of silence, and keepalives that come late. But with `watchesAlone` always false, it and all other tests of `overlay` pass, so the manual's ping after 24 s of silence is not tested there. No promise names that time. |

## The last runs

All with seed 1 and the three earlier releases. At `236a374`, 62 of 63 acts passed: in `links`, voters refused 78 of 10,951 votes, for [a downlink that was measured too late](bugs/recovered-downlink-unmeasured.md).
At `f2b11ae`, 62 passed: `n5c0b3` got [`busy` after a pause](bugs/busy-after-a-pause.md). At `65a50bc` all passed.

These two had each shown in only some earlier runs, so that pass does not prove them gone:

- `numbers`: a node that was killed in its first second came back beside one other stale node, got ready, and answered 404 for a confirmed block.
- `links`: an application on positions was twice told of a conflict over a replaced block whose original nobody has.

## With siblings

Seed 1, with the upgrade from `92772d5`: 51 of 59 acts passed. The audit read a sibling's body from the wrong file, and four probes asserted old answers.
The example chain failed once, before it took rejected blocks. One fault was the stream's: with no fork, a reader that moved to a node behind a partition got
the history again after 10 s, in 416 marked repeats and 875 false conflicts. At `181c448` those eight acts passed.

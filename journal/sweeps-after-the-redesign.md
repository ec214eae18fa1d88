# The fault suite after the push, the pull and the tables were rebuilt

All figures are simulated. A developer (a model) ran the suite and traced its failures by their records and messages.

## What failed

At `d4720439` the 1,800 small schedules passed, and so did 685 of the 686 variants. `-long`, on that commit for the push and on `88b1c4d6` for the faults, showed five failures.
After the fixes below, the variants pass, and so do the small schedules but 2028.
None lost data, and nothing panicked.

Fresh seeds were swept afterwards, at `b1ed9d1a`. None of their failures is traced, and none loses data.

| schedules | fail | at `6a3d2fb8`, before the work on speed |
| --- | --- | --- |
| 3,000 small ones, from 270110000 | 1: a late confirmation (270110742) | not run |
| 500 at full size, from 270120000 | 9: four late starts, three late blocks, a late confirmation and a relays' mean | 8, of which 7 are the same seeds |

So the redesign has left these failures as they were. The two new ones are 270120099f, late by 0.016 s, and 270120464f, with a mean of 3.09 where 3 is allowed.

## Regressions

The first two were bisected to `a9829e52`. Each of its five changes was then switched off by itself.

| test | before | failed with | cause | now |
| --- | --- | --- | --- | --- |
| `OverloadReachesTheCaller…`, the slowest block of two seeds | 2.4 s (first seed) | 13.6 and 14.5 s, for 4.5 | A wide push may take all of the downlink from the pull. The rule added up all pushes, and under overload ordinary blocks never end, so repair stopped. It now goes by the largest block. | 2.4 and 2.7 s |
| `APolicerWhoseBurstIsUnderAStripe…`, 20 nodes | 4.7 s | 10.5 s | The rule that a partial holder is not asked for gaps had been deleted, as it moved nothing in [its ablation](wide-catch-up.md). This test was not part of that. | 4.7 s |
| `NodesLearnTheirUplinks…` | passed | a gigabit taken for 4 Gbit/s | It takes three of four trains to lower a rate, and few peers are fast enough to refute 4 Gbit/s. One did, and was outvoted by those that could not tell. One is now enough, down to 1 Gbit/s, while no train has shown half of the rate. | passes |
| `LargeStreamedBlocks…/4` | passed | a node on DSL took 12.0 s | **Not traced.** It has passed since the first two fixes. | passes |

Believing only 1 Gbit/s would have mended the third too. But `wide-chain` at 120 nodes then had a p95 of 0.638 and 0.866 s on two seeds, for 0.613 and 0.743. The fix leaves those two as they were.

**A wrong guess.** I also put back the other deleted rule, by which a busy holder that answers promptly keeps its window, since 25000314fs passed with it. With the other fixes that seed fails again, so nothing shows that this rule helps.

Six seeds that had to pass are open now. Each is an old cause, and each passed on some build of the same hour.

| seed | late block | cause |
| --- | --- | --- |
| 25000314fs | 10.4 s | 19 of 25 nodes come back empty, and get 14 blocks from the other six at one in 0.7 s. |
| 17790fb | 12.0 s | The producer has 20 Mbit/s and 8% loss, and the other holders are mute. Its uplink is full for 10 s, mostly with newer pushes. It passes without the rule on gaps. |
| 99300677f | 11.0 s | A downlink of 2.6 Mbit/s is full throughout. It needs 5.1 s for a block, and this one waits 5.9 s for two others. |
| 77300016f, 77300033f | 12.1 and 10.2 s | Downlinks of 2 Mbit/s, where an earlier block goes first, [as before](wide-catch-up.md). I read only their faults and saves. |
| 2028 | none | A start is 0.2 s late. One claim stays open while a holder is mute, as in its [earlier trace](slack-in-the-schedules.md#traced-and-left-open). |

## Late confirmations

These were the nine [untraced](bugs/untraced-fresh-schedules.md) ones, and 41063.

| cause | seeds | state |
| --- | --- | --- |
| A producer behind a hard NAT is cut off with one reachable node, so all other receipts are relayed. | 191001275, 191003648, 191200531v, 41063 | Known and deliberate: that relay could invent them. |
| Every node has lost a run of the key's blocks, and the producer seeks each at each contact. | 191001426, 191002782; also 9017t, and 9017x by its faults | **fixed** |
| The key's other node replaces nine lost blocks, at a rate limit of one in 2 s. | 191400022h | The checker counts only a node's own backlog. It was left as it is. |
| They pass, and were not traced. | 191000197, 191100789f, 191400032h | |

The search for lost blocks had three faults.

| change | seed | from the replacement to the confirmation, without it | with all three |
| --- | --- | --- | --- |
| All searches shared 100 questions a second, and 58 blocks at 50 contacts are 2,900. Those that a node's own confirmation waits for now keep four open with each peer. | 191001426 | 29.7 s (before all three) | 3.7 s |
| A pause had inflated a peer's round trip to 3 s, and then it died. Four tries now take 5 s at most. | 191002782 | 10.4 s (without the next one too) | 5.5 s |
| Each four searches waited for the dead peer anew. Its silence now stands for all that had begun. | 191002782 | 8.0 s | 5.5 s |

## A needless conflict after a switch of the header version

In 42010fx and 41123x every node loses a run of blocks, within which the header version had changed. The producer signs the same bytes again, and nothing tells it which version each had.
So they get other lineages. The reader's anchors contradict them, which is a fork as far as any node can tell, and the blocks below come again with `possible` and a conflict each.
Nothing is lost or unmarked. The checker allows those repeats, since it counts two headers of one body as a fork, but not their conflicts. It was left as it is, and the bug is listed.

Taking the version of the neighbours would not help, since in 42010fx it changed inside the run. A short lineage that leaves out the parent's tail would be the same in both versions.
But it lowers the work for a collision from 2^96 to about 2^64, and salted anchors use the long one. Neither was built.

**Fixed later, at the reader.** "As far as any node can tell" was wrong: the node holds the bodies' hashes, so it can work out the lineages that they would have had in each sequence of versions (`position/retrace.go`).

| step | `BytesThatAreSignedAgainInAnotherHeaderVersionAreNoFork`, 14 cases |
| --- | --- |
| before | 14 have a conflict |
| Bodies that give the anchors count as taken. | 2 have: the old branch's anchors thin out as the reader goes on, until three switches fall between two |
| The branch also gets the new names, once they reach its end. | none, and both seeds pass |

Trying *n* sequences against 4 bytes makes a false fit *n* times as likely, and that would hide a block. So a fit only suspends the contradiction, and proves nothing until the next name fits too.
The search is exponential in the switches, and is cut at about 2^18 hashes between two anchors. It runs only where version 3 is in use, and a name is contradicted.
400 random trees of each shape with version 3 still miss no block. With a hole among the blocks that were signed again, the marked repeats can still come.

## A greedy producer's burst: the cause, and a fix that is not in

This is the commonest failure at full size: a start waits for blocks of a producer on 20 Mbit/s that has signed far more than it can send. Of 20 such seeds from earlier sweeps, 16 still fail, and earlier traces put 14 of those down to such a backlog. I read five of them again.

A draft waits while earlier blocks need the uplink for over 1 s. But that debt is cut to what stands in the queue for pushes. When a push finds no relays, the queue is empty and the debt is forgiven, though the block must still leave in answers to pulls.
In 191600040fm seven blocks were signed in 2.3 s. The later pushes then took four fifths of the uplink, and the fifth arrived after 18 s.

| change | of the 14, fail |
| --- | --- |
| none | 14 |
| A draft waits while its key has a late block and answers queue (`drafts-wait-for-repair`) | 12 |
| One copy of each block is never forgiven | 12 |
| Both | 9 |
| A node that is cut off waits too | 11 |
| Nothing is forgiven. That would cap every producer at two fifths of its uplink. | 6 |
| **Nothing is forgiven while a block is late** (`late-blocks-keep-their-debt`) | 7 |
| That, and the first | 6 |
| Nothing is forgiven, a node that is cut off waits, and the first | 3 |

The one in bold should cost a healthy producer nothing. It is not in, because the tests of overload and slow links were not run on it, and it was chosen on these same seeds. It needs those tests and a fresh sweep at full size. [It went in later](late-arrivals.md#a-producer-signs-more-than-it-can-send), with more.

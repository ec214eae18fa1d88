# A key that leaves is open, and then sealed

Models made the prototype, the tests and the measurements. Figures are simulated unless they say otherwise.

## The problem

Nothing in a block proves when it was signed, so nodes [asked their peers](changes-of-producers.md) where a removed key's history ends: majorities, witnesses, juries and hearings.
Each rule closed one case and bred the next. Eleven known issues came from that vote, and in four of them peers could make a node take forged blocks on any later day.
A new node also never heard of a key that had been deleted from the file, and was ready without its blocks, with no note.

## Options

| option | result |
| --- | --- |
| A signed time in the header | Argued only. The removed key signs the time, so it back-dates. It needs a new header, and a slow clock would make joiners skip live blocks. |
| Epochs | Argued only. They would tell a node of a list that it missed, which a named end does too. |
| An exact end, required | An application that sets the members does not know a leaver's last block. |
| Open for one retention, then only what a hash names | **Chosen.** It needs no new header, and no new message but the trusted nodes' word. |
| That, and peers have no say on room either | Built by the prototype. It failed 93 of 300 schedules of changes of producers on disks up to 84% full, 21 with twice the room, and none with three times. The release failed none. |

The code for a key's end went from 858 lines to 614, and the store's table of deadlines added 227. The trusted nodes' word is another 507.

## What the prototype got wrong

| mistake | what happens now |
| --- | --- |
| A header that moved a sealed key's base was kept as the latest, and the latest header names a block. So most peers could still hand over a forged one. | Such a header is kept only where the lists name the ends, and then the latest names nothing. `ABaseThatThievesMoveLetsInNoBlock…` |
| The walk down the headers had one page and one timer for all peers, so a thief could take every turn. | Each peer has its own, and its Lists are repeated. 600 sealed blocks take a joiner 1.5 s, and 1.8 s if a fifth of the Headers are lost. |
| The walk remembered every link, however long the archive. | It keeps 16,384 and every 1,024th above them, and walks down from those again. A history of 18,000 comes whole. |
| A mistyped end, or a late sibling, was left out silently. | `block_excluded` names it, with the lineage that the remedy needs. |
| Behind sentries every header counted as proven, so a seal had no effect there unless the sentry had it too. | Only expired blocks are exempt. |
| Deadlines were kept for 4,096 keys without blocks, and written a moment after the lists. | The store has a table of eight bytes a key, and it is synced before a change of the lists returns. |

All were found by reading it, not by a failing run.

The table has one total of the time spent in starts, so a pause rewrites no entry. Every change of the heads carries it. An earlier release leaves it out,
which tells the next start that a downgrade has come between: the table is then filled again from the removals that the earlier release keeps.

A seal with no end was not planned. An operator who has just lost a key should not have to find its last block first.

## The trusted nodes' word

| option | why not |
| --- | --- |
| Ask about a key when a peer shows its blocks | A joiner would miss a key in a part of the digest that it does not split, and no running node would hear of a seal. |
| Every node polls all five | Each trusted node would have a session with all 10,000 nodes, where it is sized for 4,000. |
| Poll the two kept ones, and ask all when either's own list changes | If the other three seal a key, nobody hears of it. |
| Poll the two, which tell a sum of what *they* take to be agreed | **Chosen.** One honest kept node is enough, and a hostile one causes a round at doubling intervals, of up to five minutes. |

- A trusted node passes on only the entries of its own lists. With an echo, five nodes would keep a seal alive that all five operators had withdrawn.
- Their word only ever shortens a key's open time. Lengthening it would feed back among themselves by a round trip each poll. A node that has sealed a key early gets its blocks by the ends that they hold.
- A joiner takes no block of an open key until the missing answers can change nothing. The first version went on waiting while enough nodes were sending pages to make a majority, so one hostile node could hold a start for good once two others were down. Now most must have been heard lately.
- The first run adopted nothing: each state was appended before its revision was set.
- With 2,000 former keys a joiner was ready after 8.2 s. The pages come one at a time, within the asker's budget.

## What is worse

- A holder that returns after the 90 minutes was heard once by the jury. Now its block has to be named.
- Without trusted nodes, a node that missed a key's return got its blocks by a restart. Now they have to be named, or the key listed for a moment.
- Without trusted nodes, one accomplice can feed a joiner or a long-stopped node for its own 90 minutes. It took three, and had a ceiling. The key's rate and the pool for late blocks still bound it.
- A sealed key's expired block is a gap below a hole, or if only a contact's contact has it.
- A joiner gets its gap for blocks that a release before the seventh has evicted only once those would have expired. [At first it got none](bugs/joiner-waits-for-evicted-blocks.md).

`missedlist_test.go` shows the note and both remedies for the first two. [The arguments](assumptions.md#keys-that-leave) say why, and a second reader [measured two other rules](assumptions.md#what-trusted-nodes-could-do-for-keys).

On real processes, with either build as the majority, a returner and a joiner of the other build got a removed key's blocks, and one folder went back and forth between the builds with `kill -9`.

## Room on the disk: four failed attempts

Four known issues are about room. Each has a change of one line that makes its test pass, and each change loses more than it saves.
They ran against the tests of shares in the store and the chain, and 30 schedules of changes of producers.

| patch | passes | what then fails |
| --- | --- | --- |
| `room-no-borrowing` | `EachOfFourKeysCanFillItsPart` | Among 100,000 listed keys, a key cannot save one block. A modest key is refused beside greedy ones. 69 of 400 runs of the store's model refuse a block that was owed room. |
| `room-no-majority` | `MostPeersCannotGiveOneKeyTheWholeRoom` | After a second key is added, a node takes 30 of the first key's 35 confirmed blocks. 1 of the 30 schedules fails, and 120 runs of the model. `shares-without-peers` is the whole of that idea: 93 of 300. |
| `room-no-late-blocks` | `LateBlocksTakeNothingFromTheOnlyProducer` | What a partition confirmed after the removal is refused, and a joiner lacks a confirmed sibling. 188 runs of the model fail. |
| `room-no-pool` | `LateBlocksThatLargerPoolsHaveConfirmedReachASmallNode` | Ten removed keys leave the only producer 1 block of its 53. 100 runs of the model fail. |

A fifth attempt counts [the late blocks that most peers hold](alternatives/late-blocks-that-most-hold.patch) as confirmed, whatever their room. The fourth test passes. But unconfirmed ones then take 28% of a small node in place of an eighth,
and keep out confirmed blocks from before the removal (`TestUnconfirmedLateBlocksKeepOutNoneFromBeforeTheRemoval`). To drop late blocks first when room is short was not built: the node may have given receipts for them.

A key that is sealed adds no late blocks, so the third no longer applies to a stolen key. Trusted nodes were not tried for room: their disks are likely to be the largest, and a larger peer's share says nothing of this node's.

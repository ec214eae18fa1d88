# Schedules that remove a stolen key

## The problem

Testers (models) found ten ways in which `dfdd41a6` loses a removed key's blocks or takes a thief's. Its schedules had found none: they sealed a key only at its last block, and never beside a checkpoint or a judge.

## Options

| option | why, or why not |
| --- | --- |
| More steps in the schedules of changing members | They would move every old seed, and their tight disks decide most outcomes. |
| Seals in the lab's simulator | It has all five promises, but a seed takes seconds, and its checker knows no thief. |
| A schedule of its own in the chain's test world | Chosen. A seed takes 0.2 s of CPU. That world has no push and no votes, so it checks the first three promises, and of the fourth only that a calm network falls quiet. |

## What a seed draws

Twelve nodes, with or without five trusted ones, a validator behind a sentry, and judges. The key's history has rejected and corrected labels, and may end in a rejected block or in one that never spread.
A thief extends or forks it, before and after the removal, through an accomplice. The key becomes former, is retired, is sealed at its last or an earlier block, or first with no end, in every list or only on the trusted nodes. The seal may be withdrawn.
Faults are kills, power cuts, pauses, cuts, full disks, and empty, old and checkpointed ones. A third of the runs outlast the retention.

## Results on `dfdd41a6`

311 of the first 400 seeds fail.

| first failure | seeds |
| --- | --- |
| Headers are fetched without end | 224 |
| A block is saved past a seal | 32 |
| A confirmed block never comes, and no gap names it | 30 |
| A new node is ready without a confirmed block | 25 |

The first checker was wrong once: it wanted a rejected last block at a node with a judge, where `rejected` is promised only once an accepted block follows.
It was wrong twice more, as the first fixes showed. It counted headers, also of keys that were not sealed, and now counts a sealed key's questions, of which a node that lacks part of a history may ask each peer two in 20 s.
And a reader's time now counts from its last gap, since each takes a search.
Searches for readers, and their Lists below the base, are now left out of that count, which fails only if four spells of 20 s in a row are noisy. A gap for a block of which only the header is left takes a minute, a second one behind a sentry, and such searches take turns. So a reader has 140 s from the last gap of any reader.

## Results after the fixes

With that checker, 28 of the first 40 seeds fail on `dfdd41a6`. Of about 1,950 fresh ones (5001 to 5400, 9001 to 9600, and most of 20001 to 21000), two fail, and none saves a block past a seal.
Seed 20937 is the known issue of a corrected label that expires while a node is away, which needs no seal. In seed 20998 a node asks 39 times in 20 s, after the retention. That one is not traced.

## Promises 4 and 5, and returns

Each calm spell now also checks these, as far as a world without pushes between nodes and without votes has them.

| promise | check |
| --- | --- |
| 4 | Honest nodes send at most beta + 2 sizes of a block for each start of a node, a thief's too. Small blocks count with their own size, and there is no allowance. |
| 5 | A node that has the seal counts each pushed block of the thief as dropped. |
| 5 | A node that refuses a confirmed block beyond the end names it in its status, if several peers hold it as the last. |

With trusted nodes, a sealed key whose owner is left may now be listed again and removed, while one node is down. That step comes last, so earlier seeds keep their faults. About one seed in 25 has it.

A first sweep, of most of 780001 to 782000, found [two faults of a checkpoint just before a seal](bugs/checkpoint-just-before-a-seal.md). With those mended, 2 of the 2,000 seeds from 782001 fail: 782931 and 783128.
In both, a node starts on an old disk that has only the rejected label of a block whose [correction has expired](bugs/expired-correction-gives-no-gap.md). None saves a block past a seal.

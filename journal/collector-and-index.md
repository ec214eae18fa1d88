# Why small blocks cost more with every minute

Over ten minutes of small blocks [the rate fell to 82%](laggards.md#the-result), which we had put down to the collector. It was, and a longer run would have collapsed.
Models measured and fixed this. The code is `daemon/memory.go`.

## The cause

Three real nodes with a core each reach in two minutes the index that sixteen reached in ten: `bench/overload -size 500 -producers 192 -nodes 3 -offer 4000 -every 30s -profiles DIR`. One run of each build, one after the other, on a busy machine:

| blocks held, about | before: collector's share of CPU | ms for a block | after: share | ms for a block |
| --- | --- | --- | --- | --- |
| 100,000 | 11% | 0.33 | 11% | 0.28 |
| 300,000 | 14% | 0.38 | 13% | 0.31 |
| 450,000 | 32% | 0.52 | 14% | 0.35 |
| 600,000 | **52%** | **1.15** | 14% | 0.32 |
| 850,000 | | | 14% | 0.33 |

Before, the rate went from 2,743 blocks a second to 717 in under six minutes, and nodes went unready. After, it was 3,247 at first and 2,694 after six and a half.

The command keeps the runtime within 400 MiB, or an eighth to a quarter above what is in use. That was made for bodies, which the collector need not look into. The index is all pointers, and each collection follows every one.
The runtime also counts its own tables and half-used pages against the limit. So the collector took half of the CPU with under 300 MB in use, where we had expected 120 MB of room.

**A wrong guess: a walk over all blocks.** No such function showed in the profile of the sixth minute.

## The fix

The limit is now at least what is in use and 750 bytes for each held block. A collection's cost and the garbage between two then grow together. That passes the old limit only from about 70,000 blocks on.

Both builds side by side on the same three cores, with `-size 200 -offer 2600`, for ten minutes. The fix is their only difference:

| | first minute | ninth | tenth | all | MB at most |
| --- | --- | --- | --- | --- | --- |
| before: ms of CPU for a block | 0.319 | 1.071 | 0.946 | 0.460 | 502 |
| after | 0.318 | 0.398 | 0.339 | 0.335 | 1,150 |
| before: blocks a second | 1,503 | 417 | 462 | 991, or 66% of the first | |
| after | 1,488 | 1,212 | 1,450 | 1,435, or 96% | |

The two share their cores, so the rates say less than the CPU does.

**It is paid for with memory:** a node grows by 1.4 KB for each retained block, and held 1.5 GB with 1.1 million. `GOMEMLIMIT` gives the old trade back. A smaller allowance was not measured.

## Sixteen nodes

With the fix, 16 nodes and 1,024 keys on three cores of a busy machine, the generator on a fourth, blocks of 200 bytes, and 1,100 offered for ten minutes. One run:

| blocks a second: first minute; worst; last; all | ms for a block: first; worst; last | unready; votes lost | MB: first and last minute |
| --- | --- | --- | --- |
| 489; 419; 528; 466 | 0.38; 0.45; 0.35 | never; none | 128, 386 |

So the rate is level within the machine's noise. But this run ends before the old limit would have mattered, and does not show the fix.
**It misses 90% of the capacity.** Runs of 20 s afterwards carried 499 of 500, 588 of 600 and 642 of 700, so the long one had 73% of the best, and 76% in its first minute.
That loss is there from the start, so it is not the index. Refusing 630 calls a second is part of it, and the machine's load may be too. We did not separate them.

## What still grows

In units of the first half minute's whole CPU, scaled by the time for signatures, from 110,000 blocks to 840,000:

| | first | last |
| --- | --- | --- |
| the collector, whose pointers now miss the cache | 11% | 18% |
| the trees of the book of answers | 3.7% | 6.7% |
| binary searches of a key's history | 1.4% | 2.8% |

Most of that rise is over after two minutes. The generator's refused calls also grow as the rate falls, and they cost CPU too.

- [A search that begins at the top](alternatives/search-from-the-top.patch) could gain 2% at most. It took 670 and 338 ns against 497 and 980, which is noise, and was dropped.
- **The index was not shrunk.** A block takes 256 bytes of header, 112 of entry, and about 90 in lists and maps. The header's fields add up to 251, so no order helps. The entry would have to lose 16 bytes to reach the next size, for 3% of the whole.
  A real gain needs headers that stay on the disk, or are rebuilt from their neighbours. But the whole chain holds pointers to them, so that was no change for a last day. `AThousandBlocksASecondFitTheStatedMemory` marks it.

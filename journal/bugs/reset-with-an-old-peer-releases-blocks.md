# A peer with the old history let an old acknowledgement release new blocks

**Found by** reading the stated limits (a model), and reproduced in a test of the store.

## How it showed

A network is reset under its old name. A full node gets an acknowledgement from before the reset, and asks its peers for a header that matches it. One that kept the old history has it, and the node dropped ten unread blocks.

## Cause

A matching header shows that the position is genuine, not that the node's blocks are its ancestors.

## Fix

No block is younger than its descendant. A header now vouches only for the blocks that were published no later than itself, by the age that the peer gives. Both times count downtime, which the comparison with the acknowledgement had left out too.

## Test

`TestAPeerThatKeepsTheHistoryFromBeforeAResetMakesNoOldPositionReleaseNewBlocks`.

## A younger branch

Ages do not tell a younger branch from descendants. So a full node now follows each of the reader's branches down through its peers' headers, 24 at a time, from the lowest block that the position names.
That needs no room on the disk. Blocks that a branch reaches are released with proof, and those beside it stay. Nothing goes unproven while the walk advances.
`TestAFullNodeFollowsAYoungerBranchDownAndKeepsTheBlocksBesideIt` lost two unread blocks without it.

## Why the rest is beyond a fix

**Still open** if no peer has shown the headers in between, and the reader's branch is the younger one, or the peer has only its last header, with no age (`TestAPositionFarAheadOnAYoungerBranchReleasesNothingOnAFullNode`).

Take two runs. In both a node holds blocks 1 to 10, which fill its disk, and is away beyond the retention while a reader goes on to 100 elsewhere. In the second, that reader's 9 and 10 are other versions. The headers from 11 on have expired everywhere, and a lineage is a hash, so the node sees the same in both. If it keeps the blocks, it stays full in the first run, which is plain use: an application that acknowledges on every node and reads from one. If it drops them, it loses two in the second.

That argument left out a node that had walked a branch down, and restarted after the headers had expired. It forgot what it had found, and dropped all ten blocks.
A walk that has met a held block beside its branch is now stored with the consumer, by the next pruning or stop (`TestAFullStoreRemembersWhereItsReadersBranchParts`).
That takes one more snapshot of the consumers, with one header for each such branch. If it fails, later snapshots leave it out, so that it keeps no acknowledgement off a full disk.

## Cost

A peer that gives too high an age keeps a full node's blocks until the next acknowledgement. A walk that breaks off keeps them for a minute longer.
A node whose blocks lie beside the reader's branch stays full until the reader has taken them.

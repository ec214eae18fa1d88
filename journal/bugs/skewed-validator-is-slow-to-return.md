# A validator with a wrong clock was slow to sign again

**Found by** a tester, a model: with a clock 8 s off it missed up to 14 commits after a restart or a pause.

## Trace

With blocks of a second it missed at most 4. With a `timeout_commit` of 150 ms it missed up to 23, so the loss is a time and not a number of blocks.
Such a node gets all votes from its peers, and dropped those that came during block sync or two heights early. No broadcast vote showed that it lagged, so it waited for its commit's timeout and then for a stall of 1 s before it asked.

## Fix

- Passed votes wait for any later height, also during block sync, with one copy of each.
- A node also asks when most peers tell of two more blocks, once at each height. The list of 256 votes is too short for many validators.
- A `late` vote no longer counts as hearing its validator. That comes from reading: a node that is owed votes fetches them for 20 s, and would stop asking its peers for them.

Commits missed, with four validators and a full node on busy cores, and a build whose `time.Now` is shifted. Each cell has one run with 8 s ahead, and one with 8 s behind.

| after | `977975b4` | fixed | CometBFT's own layer |
| --- | --- | --- | --- |
| a pause of 10 s | 10, 10 | 2, 2 | 4, 4 |
| a pause of 4 s | 5, 16 | 2, 1 | 1, 1 |
| a restart | 12, 21 | 15, 15 | 5, 9 |
| a kill | 9, 23 | 13, 14 | 9, 9 |

The second rule alone gave 3, 3, 10 and 3 in one run, and with the first 3, 0, 12 and 14.

The restarts are CometBFT's: its block sync waits 3 s for peers, and the node left it after 4.0 to 4.1 s on both layers. Its own layer took 66 s for 100 blocks and Larkcast 38 s, so those seconds hold fewer commits there. With a right clock the node missed 11 and 10.

## Test

`TestPassedVotesWaitOnceEachWhileTheNodeSyncs`, `TestANodeThatHearsNoVotesCatchesUpOnItsPeersWord` and `TestAValidatorWhoseVotesComeLateIsUnheard`.

## Cost

If most of a node's peers lie, it makes one needless request at each height.

# A node that was level withholds what it took in a cut, until it has caught up

**Fixed** by [stamps](../cometbft-stamps.md), after the attempt below. **Found by** an independent tester (a model), on real processes. [The fix for repeats after a pause](reoffers-commit-twice.md) caused it.

## How it showed

A full node kept up with the chain, and needed 0.9 s for each block of 1 s. It was cut off for 45 s, and accepted six transactions.
Those of 2, 10, 18 and 26 s into the cut were not committed 50 s after its end, when the node was still 38 blocks behind. Those of 34 and 42 s came at once, and so passed them.
That happened in three runs of three. A restart would lose them, since a mempool is not saved.

All six came within 2 s before that fix, or with a fast application, and within 13 s on CometBFT's own layer.

The end of a pause does the same. In one run such a node took a transaction just as it woke from 140 s, and that was not committed 60 s later.

## Cause

In `given.left`, a node that kept up makes all wait that its mempool had when its last peer left. That rested on two wrong guesses.
One was that peers leave after 7 s of a cut: they stayed for 26 to 34 s. The other was that such a node is soon level again: with a tenth of its time to spare, it needs about nine times as long as it was away.

## Attempt

The branch was dropped, so that these transactions go at once as posts, as those of a node that lagged do. Each case ran once, with the node above.

| case | as it is | without the branch |
| --- | --- | --- |
| The cut of 45 s | four of six withheld | all within 2 s |
| A pause of 140 s, 0.3 s after it took two. The caches held 50, and overflowed. | both once | **both twice**, at heights 17 and 155 |

Peers check a post against only two minutes of blocks, and those of `f7e2ce67` against none. `TestWhatANodeThatLagsOffersToItsNextPeer/after_a_sudden_pause` failed too.
A node with a fast application repeated nothing after that pause. The change trades a delay for a wrong answer, so it was not kept.

Not tried: to hold only what came within 2 s of a peer's last word, or to hold only after a silence of over two minutes. Both still rely on the mark, the first when a cut goes one way.

## Test

`TestANodeThatWasLevelOffersWhatItTookInACutBeforeItHasCaughtUp` failed before. It passed with the attempt too.

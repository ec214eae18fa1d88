# Two nodes that lag withhold what they took in a cut

**Fixed** by [stamps](../cometbft-stamps.md), after the attempt below. **Found by** an independent tester (a model), on real processes. [The fix for repeats after a pause](reoffers-commit-twice.md) widened it.

## How it showed

Two full nodes needed 1.5 s for each block of 1 s, so they never caught up. They were cut off for 20 s, and each accepted a transaction after 15.
Neither was in a validator's mempool 60 s after the cut, with all peers back. A restart would lose them, since a mempool is not saved.

| the tester's runs that withheld them | before that fix | after it |
| --- | --- | --- |
| cut off together | 2 of 3 | 2 of 2 |
| cut from each other too | 0 of 2 | 3 of 3 |

They came after 3 s on `f7e2ce67` and 9 s on CometBFT's own layer, in one run each. With only one such node it took 1 to 2 s.
In one later run of each row, the first withheld them and the second did not.

## Cause

`peers.heard` takes a peer for a carrier, or way to the chain, once it has told a height as great as the node's own, though it may lag as much.
While a node has a carrier, its whole mempool waits at each new peer until it has that peer's blocks. Each of the two takes the other for its carrier.

## Attempt

A peer over two heights below the chain's votes was no carrier, and ceased to be one. Each case ran once.

| case | as it is | with the attempt |
| --- | --- | --- |
| Cut off together | both withheld | both withheld |
| A node that lags, behind a sentry that lags, takes two. They are committed, the caches of 50 overflow, and its second sentry starts. | both once | **both again**, 11 blocks later |

A peer that lags does carry transactions while it has a way to the chain, and its height does not tell whether it has. Nor do votes come during a cut, so the two probably reach the last height that they heard of, and count again.
The change was not kept.

Not tried: to send all that waits as posts. That relies on the mark, which [failed after a long pause](level-node-withholds-after-a-cut.md#attempt).
A fix of both bugs probably needs a new message: the node tells its height with each transaction, and the peer checks it against all blocks since.

## Test

`TestANodeThatLagsOffersWhatOnlyAPeerThatLagsHasHad` failed before. It passed with the attempt too, so the fix was also run on real processes.

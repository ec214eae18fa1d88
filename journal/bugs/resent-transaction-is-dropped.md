# A failed transaction that was sent again got code 0 and was never committed

**Found by** an independent tester (a model), on real processes. The cause was never released.

## How it showed

The user sent it again within two minutes, through a node that lagged, or after validators with `discard_abci_responses` had restarted. CometBFT's own layer commits it in 1 s.

## Cause

To stop the topic's repeats, a node dropped committed transactions from any peer below their block. After a start it dropped all that it did not know to have failed.

## Fix

Both rules are deleted. A mempool marks what came by the topic, and only that is checked: see [the decision](../cometbft-repeats.md).

## Test

`TestAFailedTransactionCanBeSentAgainThroughAPeerThatLags` and `TestPeersAreToldWhichTransactionsCameByTheTopic`, which failed before. In both of the tester's cases it is committed in 1 s.

## Cost

A post takes two more bytes between mempools, and 26 more in memory.

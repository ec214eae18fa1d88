# Failed transactions are committed twice after a height of several rounds

**Fixed.** **Found by** an independent tester (a model), on real processes. It was in no release.

## How it showed

Seven nodes each took about 20 nonces a second, and a failing transaction after every fifth. Two of four validators and a full node were cut off three times for 12 s, so the chain stood still.
Of 9,068 transactions, 904 were committed again. The first block of each was decided in round 1. The cache and `CheckTx` stop those that succeed.

## Cause

A [stamp](../cometbft-stamps.md) took a height's block for made once a third of the power had voted for it, prevotes included.
One side of the cut prevoted for a block of round 0, and stamped all that came in the cut with that height. Round 1 made another block, which had those transactions. Their other copies then passed for resends.

## Fix

Only precommits count. A third of the power that has precommitted a block is locked on it, and still precedes any user's knowledge of its result.

| one real run each | with prevotes | precommits only |
| --- | --- | --- |
| Committed twice, in the scene above | 904 of 9,068 | 0 of 9,144 |
| Sent again through a slow node at once after the failure, and committed | not run | 16 of 16 |

## Test

`AThirdOfThePowerShowsHowFarTheChainHasCome` now has a prevote.

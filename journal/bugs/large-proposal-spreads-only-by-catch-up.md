# A proposal over 16 MiB spread only by catch-up

**Found by** an independent tester (a model).

## How it showed

It was a stated limit, though CometBFT's default `max_bytes` is 21 MiB.

## Cause

A proposal was one Larkcast block.

## Fix

Such a proposal goes as several blocks with the same label. Each has the signed proposal and some parts with their proofs, so none needs another.

## Test

`TestAProposalThatIsLargerThanABlockComesInShares`. `TestWhatIsTooLargeToBroadcastComesByCatchUp` keeps its workload and its check, with proposers that do not split.

## Cost

Such a block is now kept in Larkcast's store too. A node still asks a peer after a second without progress, so on a slow network parts come both ways.
In one run of four processes on four overloaded cores, four blocks of 20 MiB took 12 s, and 18 s without the fix.

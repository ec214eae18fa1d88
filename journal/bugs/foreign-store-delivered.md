# Another network's store was served as this network's

**Found by** the tester of the operator's tools (a model).

## How it showed

Only `store/` was restored, from a test network's backup. The node was ready with no note, and served that network's blocks.

## Cause

The network's name is kept beside the store, and no stored signature was checked at a start.

## Fix

The start verifies one header of each segment, and up to 16 latest headers that have no block, against the network's name. It refuses if one fails.

## Test

`TestAStoreOfAnotherNetworkIsRefused`.

## Other options, and wrong guesses

Each producer's latest header, as first proposed, would take a signature check for each of up to 200,000 producers, and miss old foreign segments beside new ones.

## Cost

One signature check for each segment at a start.

# A bare retry made a second block after a checkpoint

**Found by** a tester (a model), with the case `retry-after-a-checkpoint-doubles`.

## How it showed

After a lost disk and a start at a checkpoint, block 1's bytes became block 6.

## Cause

Only retries by ID were refused for history that the node had not seen.

## Fix

Requests with neither number nor ID are refused too, while the node has skipped blocks of the key. The CometBFT connector and the example validator took every `ambiguous` for success, and now use `next` if it names no block.

## Test

`TestABarePublishIsRefusedAboveSkippedBlocksButNotAboveExpiredOnes`, and for the two clients `TestAProposalIsPublishedAboveACheckpoint` and `TestAValidatorProposesAboveACheckpoint`.

## Other options, and what is left

Just dropping the test for an ID would also refuse a standby's first publishes on any chain older than the retention, since the record of requests cannot tell expired history from skipped. Not built.

## Cost

For an hour after a checkpoint a publish needs `seq` or an ID.

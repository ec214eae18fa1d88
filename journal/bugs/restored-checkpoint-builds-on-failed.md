# A validator at a checkpoint built on its failed block below it

**Found by** the tester of the operator's tools (a model).

## How it showed

An old primary behind a sentry was started at a checkpoint that named the standby's confirmed block. It still held its own failed version, and built on that.

## Cause

The checkpoint kept the confirmed version from being fetched, and behind sentries the node did not poll.

## Fix

[The poll through sentries](sentry-votes-for-failed-version.md), which had landed by the time of the report.

## Test

`TestAPrimaryAtACheckpointDoesNotBuildOnItsFailedBlockBelowIt`.

## Cost

None.

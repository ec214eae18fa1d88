# A validator got a gap for blocks that only its sentry lacked

**Found by** the tester of the core (a model).

## How it showed

A validator behind sentries that began from a checkpoint reported a gap for blocks that the network held. The script was lost, and the test shows it again.

## Cause

The validator can ask only its sentries, and they answered from their own disks.

## Fix

Its Lists carry a new flag, `search`. The sentry then seeks the range as for a stream of its own, and answers once it has a block or a gap.

## Test

`TestASentryAsksItsPeersBeforeItsValidatorGetsAGap`.

## Cost

A spare flag bit of List. An older sentry ignores it, so upgrade sentries first.

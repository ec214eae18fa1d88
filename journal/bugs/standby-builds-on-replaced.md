# A standby built on the replaced version

**Found by** the tester of the Go API (a model).

## How it showed

A standby fetched a replacement before the block that it replaced. Its next block named the rejected one, and was never confirmed.

## Cause

The link went to the version that was saved last, which is the replacement only on the node that signed both.

## Fix

The signed `Replaces` flag decides. Between two replacements nothing signed does, so the younger by its age stands: ages travel with headers, and the order of saving does not.

## Test

`TestAKeyBuildsOnAReplacementInWhateverOrderItWasSaved`.

## Cost

None.

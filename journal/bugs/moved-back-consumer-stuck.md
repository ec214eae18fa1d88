# A true position in a hole could not be proven on a full store

**Found by** the tester of the last fixes to the store (a model).

## How it showed

A full node came back from a long outage, and its client acknowledged a block that it had read elsewhere. The old blocks stayed until the successor was held, and that had no room until they went.

## Cause

[A rule for positions in holes](astray-in-a-gap-releases.md).

## Fix

That rule is undone.

## Test

The tester's script. The rule's own test is marked, so CI fails if the rule returns.

## Other options, and wrong guesses

A variant in which new blocks wait too also failed 6 times of 7 before the rule. There the full node may be unable to move its base, which would make it [a consumer ahead of its store](ack-after-restore-keeps-disk-full.md). Nobody traced it.

## Cost

A wrong position in a hole releases blocks.

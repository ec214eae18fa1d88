# A key that was listed after a lost disk built on a replaced block

**Found by** the tester of the core (a model).

## How it showed

Block 100 was replaced, and the replacement confirmed. The node lost its disk, started, was given its members and published. Block 101 named the original, and every node delivered that.

## Cause

A start waits for a key's own blocks. The question that stands in for a start when a key is listed later waited only for the highest header, which is the first version that some peer saved.

## Fix

That question also stays open while a peer may have something that the node lacks, for 5 s, and while the key's own blocks are being served.

## Test

`TestAKeyThatIsListedAfterALostDiskBuildsOnItsReplacement`.

## Cost

A key that is listed late, or moves to a standby, publishes once its history has been fetched.

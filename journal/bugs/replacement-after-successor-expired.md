# A replacement that comes after its successor has expired stays pending

**Found by** a tester of the fixes to numbers (a model).

## How it showed

Peers rejected block 1 and saved block 2. The application published nothing for 90 minutes, and then replaced block 1. That publish was neither confirmed nor refused. The next block of the key was confirmed.

## Cause

When block 2 expired, the history of the peers began at 3. They take no block below that, so they give no receipt.

## Fix

None. The replacement is signed and saved by then, so no error of today would be true: each says either that nothing was published or that there is a rival. "Pending" is true, but has no end.

## Test

`TestARejectedBlockThatIsReplacedAfterItsSuccessorHasExpiredGetsAnAnswer` is expected to fail.

## Other options, and wrong guesses

I weighed two fixes, and built neither. Refusing a replacement whose successor is older than the window would refuse it to a producer that was cut off for that long, whose peers have never seen the successor and still need the number. Asking the peers for their bases before signing leaves the case in which they prune between the answer and the push.

## Cost

None.

## How it ended

The producer reads its peers' bases from their heads, and [ends the publish with `expired`](../every-version.md). The test passes.

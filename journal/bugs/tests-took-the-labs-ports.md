# Other tests took a lab's ports

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

`TestRunDoesEveryEvent` failed once in six runs, when a node's UDP port was taken.

## Cause

Tests drew ports up to 19,999, and labs from 16,384. Four more tests each chose theirs in another way.

## Fix

All take theirs from `nodetest.Port`, in lots below the labs' range.

## Test

`TestOtherTestsKeepOffTheLabsPorts` pins the two ranges. The collision itself was found by reading, and not reproduced.

## Cost

None.

The first lots had 7 ports, and one test needs 9. Twenty runs on busy cores showed that, once.

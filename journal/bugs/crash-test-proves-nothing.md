# TestCrashes had no block in its freeze on an overloaded machine

**Found by** a run of CI.

## How it showed

With `-race`, at a load of 80 to 90 on 32 cores, about one run in ten confirmed no block in the 2 s that the test looks at, and skipped 18 of its 30 slots. No promise was broken.

## Cause

A raced process then needs 2 to 3 s to start. The producer that is killed at 0.02 s is usually ready by 1.9 s. If it is later, the freeze at 1.9 s and the kills at 2.6 and 3.8 s leave no majority of the six, and it rightly waits until 6 s. The other producer lacks its three replicas. So the test assumed a speed.

## Fix

Every round is checked as before. One that confirmed too little to be evidence is followed by another, up to five. A broken promise in any round fails the test, and so does the lack of a round with the old amount of evidence.

## Test

`TestCrashes`.

## Other options, and wrong guesses

Longer gaps between the kills would have changed the workload. Counting accepted blocks in place of confirmed ones would have been weaker.

## Cost

None.

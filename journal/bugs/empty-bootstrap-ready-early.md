# An empty bootstrap node was ready before the holders had called

**Found by** the study of the checker's excuses (a model).

## How it showed

In a simulated schedule the only bootstrap node came back empty, and was ready in 0.3 s, 19 blocks short. The checker excused it as `could_not_know`.

## Cause

A start ends early once every node that it knows of has answered. A node that remembers nobody knows only of its first caller, which may be as empty.

## Fix

Such a node waits the whole 5 s after its quorum, unless it is no bootstrap node and ready peers make that quorum. A node with no bootstrap address and no caller does not wait.

## Test

`TestANodeThatRemembersNobodyGivesOthersTheTimeToCall`. The later start moved two tests of `former_test.go` off lucky timing, and their set-up was mended: one needs sessions to be opened after a heal, and one a last block that is under a second old. Their limits are unchanged.

## Other options, and wrong guesses

Making only the bootstrap node wait is not enough: an empty joiner gets ready by its answer. A holder that calls later than 5 s after the quorum is still missed.

## Cost

A new network cannot be told from one that lost its disks, so its first start waits too. With five nodes on loopback, in three runs each, a new network was ready after 5.4 s (before: 1.2 s), and a wiped bootstrap node after 5.2 s (0.1 s). A restart (0.1 s), a join (1.1 s) and a restart of all (0.3 s) took as long as before.

The first form of the fix also made each restart of a network of one take 5 s, which the case `torn-tails` showed. A sole bootstrap node that has kept its store and has no caller no longer waits (`TestANetworkOfOneWaitsForCallersOnlyOnAnEmptyDisk`).

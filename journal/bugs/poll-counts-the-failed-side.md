# A poll was decided by the side on which the block had failed

**Found by** the tester of fresh fixes (a model).

## How it showed

A primary and two neighbours were cut off, and then reached one node of the other side. The primary was told of its rival, and built on its own block by two votes to one.

## Cause

Any one answer ended a poll after 3 s, though most contacts were silent. A sentry broke a tie by the hash.

## Fix

Most peers must have answered. If they disagree and the silent ones could turn it, the poll waits 10 s. A sentry answers a tie with no choice. And a block that this run has seen fail gives way to any rival that a peer stands by.

## Test

`TestAMinorityOnTheFailedSideDoesNotEndAPoll` and `TestAPrimaryDoesNotBuildOnItsFailedBlockThoughMostPeersSavedThatFirst`.

## Other options, and wrong guesses

Neither rule is enough alone. A third node with the key knows nothing of the failure. And when the partition lasted, the silent contacts were dropped, and the failed side was a majority again.

## Cost

A key with a contested block publishes nothing while most of its contacts are silent, until they are dropped or the operator forces it.

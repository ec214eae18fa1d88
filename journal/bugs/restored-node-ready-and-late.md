# A restored node was ready while it lacked a quarter of a key's blocks

**Found by** an independent tester (a model), on real processes.

## How it showed

With three producers and a tight disk, a node was restored from a day-old backup. It was ready after 0.6 s at number 74 of 100, and had the rest 3 s later.

## Cause

The backup's expired blocks filled the key's share, and a start spares a key that is over its share. The pruning came 2 s later.

## Fix

In a start, a refusal counts against the key only after a pruning that has gone by the peers' answers.

## Test

`TestExpiredBlocksOfABackupDoNotMakeAStartSpareTheirProducer` failed before, and the tester's script now holds in three runs of three.
`TestAStartSparesAKeyThatIsStillOverItsShareAfterAPruning` holds what must not change.

## Cost

A start beside a key that is really over its share takes about 3 s longer.

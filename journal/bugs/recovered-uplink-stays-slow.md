# An uplink that had recovered was not measured again

**Found by** an independent tester (a model), on real nodes.

## How it showed

After several falls to 1 Mbit/s, a producer kept to that rate for 40 to 55 s on a link of 100.

## Cause

Trains have an allowance of 8 MB, which the falls had spent. A full link then waited for the scheduled train, up to five minutes.

## Fix

With no allowance left, a full link pays for a short train with each 800 KB of data. The last megabyte of the allowance is kept for trains that may find more: those that follow a full link or a faster train.

## Test

`TestAFullUplinkFindsItsRecoveryThoughTrainsHaveSpentTheirAllowance` failed without the fix, and so did the long fall of `TestThePromisesHoldAgainTenSecondsAfterALinkFaultEnds`.

## What failed

With the paid train alone, one real run of four had blocks of 13.6 s. A rise from 1 to 100 Mbit/s takes about five trains, and traces of the other runs showed the allowance empty.

## Cost

Trains can take a sixteenth of a link that stays full.

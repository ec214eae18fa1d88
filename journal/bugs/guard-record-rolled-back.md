# A guard whose record was rolled back signed a number twice

**Found by** an independent tester (a model), by reading. **Open for a guard that is opened afterwards, or that has not read the newer record.**

## How it showed

A backup of the record was copied over it. The guard then signed another block 2.

## Cause

The guard read the record for each signature, and remembered nothing itself.

## Fix

An open guard goes by the furthest record that it has read or written, and its next signature writes that back.
At first it forgot what it had read for a refusal, as an independent tester (a model) showed with a standby. `TestAGuardRemembersWhatItHasReadOfAnothersSignatures` has that.

## Test

`TestAnOpenGuardMendsARecordThatIsRolledBack`. `TestAGuardThatOpensARolledBackRecordSignsNoNumberAgain` is expected to fail.

## Why the rest is beyond a fix

Take a snapshot of the machine after block 1. In one run it stops there. In the other it signs block 2, stops, and is rolled back. It then starts with the same bytes on every disk,
and is asked for the same block 2. It must sign in the first run, so it does in the second. Only state outside the snapshot tells them apart. The node's peers are such state, and it does ask them.

A file's time of birth would show a restore by copying, but no snapshot. A record that was moved to another disk is a copy too, and must sign, so the same two runs apply.

A node that has been taken over can also call any header a replacement. An operator's replacement is the same request, and must pass.

## Cost

Up to 100 KB of memory for each network.

# A block that stayed deferred stopped a standby

**Found by** the tester of signers and judges (a model).

## How it showed

Once a key had one block that the judges kept deferring, every publish on its standby got `busy`, even after that block had been replaced. Nor could the standby replace it while the primary was up.

## Cause

My fix of `publish-after-rival-orphans-confirmed.md` waits for every block of the key that a peer offers, and a deferred one is never fetched. And a standby's own deferral did not count as an objection, as its rejection does.

## Fix

The key does not wait for deferred blocks. A deferral of 10 s counts like a rejection.

## Test

`TestAStandbyGoesOnPastABlockThatStaysDeferred`.

## Cost

None.

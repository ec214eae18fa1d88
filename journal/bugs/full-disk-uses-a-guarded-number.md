# A publish that did not fit used up its number in the guard

**Found by** a tester (a model), with the acceptance script `full-disk-uses-up-a-guarded-number`.

**How it showed.** After 507 `disk_full`, every other body for that number got 409 `signed`.

**Cause.** The header was signed before the store was asked for room.

**Fix.** Before a signer is called, the store runs the check that a save would. A refusal counts as a failed save, for pruning and readiness.

**Cost.** One look at the disk's free space for each such block, off the event loop. On a store that is nearly full it waits for the save under way.

**Left.** A disk can still fill or fail between the check and the save. The error then says that the number is signed. Replacing it unasked would defeat the guard, since another node may have had the same header signed.

**Test.** `TestGuard_FullDiskUsesNoNumber`.

# A restart let a removed key add more blocks

**Found by** earlier work, which stated it as a limit; judged a bug by the reviewer of the record (a model).

## How it showed

A key limited to one block a second was removed, and the honest nodes restarted a minute later. With three accomplices it then added 30 blocks, where about 10 were left to it. It could also do so after its deadline.

## Cause

The deadline and the ceiling of a removal were in memory. A start took every removal to be new.

## Fix

`heads.log` keeps both for each former producer. Listing the key again clears them.

## Test

`TestARestartDoesNotRenewWhatARemovedKeyMayAdd`. `TestAKeyThatIsListedAgainIsNotHeldToItsFirstRemoval` guards the other side. Shown in virtual time only.

## Other options, and wrong guesses

A wall time in `members` would let a wrong clock exclude a confirmed block. The store's clock cannot.

## Cost

One sync for each change of the list, and about 130 bytes for each former producer. A node that crashes within a second of the removal still begins anew, once. Any crash can add up to 5 minutes to the deadline, as it does to retention, and nothing to the ceiling. That is open, and `TestACrashDoesNotReopenARemovedKeysDeadline` shows it. What the key may add the first time stays: see [the opposite bug](removed-producers-block-excluded.md).

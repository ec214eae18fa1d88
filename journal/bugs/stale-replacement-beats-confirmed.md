# An earlier replacement displaced a confirmed block

**Found by** the tester of the core (a model).

## How it showed

A primary replaced its block 2 while it was cut off, and died. A standby knew of neither version, and its own block 2 was confirmed. When the primary came back, the standby's repeat got `rival`, and block 3 named the replacement.

## Cause

A header says that it is a replacement, but not of what. So it beat every original, even one that did not exist when it was signed.

## Fix

On a node that has made one of the two, an original that was published later stands: on the standby if it is confirmed or built on, and on the primary if its replacement is neither, and [a poll](failed-original-beats-confirmed-replacement.md) shows that most peers saved the original first.

**Still open:** a third node with the key builds on the replacement, and so does a primary behind sentries, which answer for the replacement (a later tester showed that on real processes, 3 times of 3). And replicas give receipts for a replacement, so a primary that has it confirmed before it has saved the other block builds on it too.

## Test

`TestAStandbyKeepsItsConfirmedBlockAgainstAnEarlierReplacement`, `TestAPrimaryGivesUpAReplacementThatALaterBlockHasOvertaken`. `TestAThirdNodeKeepsAConfirmedBlockAgainstAnEarlierReplacement` is expected to fail.

## Other options, and wrong guesses

Every node could compare the ages. But a block that is pushed late counts as new, so a replica could take a replaced block for the later one, and refuse the true replacement for good. A third node that went by ages would drop a confirmed replacement in the same way.

The whole fix is a header that names what it replaces. Nodes of `87fee5a` could not check its signature, and the store's records would change. I did not build that.

## Cost

None.

## How it ended

[A key no longer chooses](../every-version.md), and streams hand over both blocks. The tests ask for that, and pass.

# A key that was retired at its failed block lost the confirmed one

**Found by** the tester of sentries and streams (a model).

## How it showed

After a failover the old primary's `heads` named its own failed block. Retired at that hash, the key's confirmed block never reached a joiner, and no conflict named it.

## Cause

At the number where a key is retired, a node took no version but the one that the file names.

## Fix

Once it holds that one, it takes another on the same witnesses as at any lower number, and streams report the conflict. A node whose own block has lost to a rival names that rival in `heads`.

## Test

`TestAJoinerGetsTheConfirmedBlockOfAKeyThatIsRetiredAtItsRival`.

## Other options, and wrong guesses

Mending `heads` alone is not enough: nodes that were cut off with the old primary still name the failed block, and so does that node after a further restart. Naming whichever version a node did not make would be wrong on the new primary.

## Cost

None.

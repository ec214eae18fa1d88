# An old list sealed a returned key for good

**Found by** a tester (a model), on real nodes, while it tried to break a fix. `dfdd41a6` does not have it.

## How it showed

A key was sealed at block 5, listed again, had blocks 6 to 10 confirmed, and left unsealed. A node that had been down started with the file that had the seal, and got the newest 5 s later. It was ready without those blocks, with no gap and the note `block_excluded`.

## Cause

A seal now outlasts its entries. Trusted nodes [lifted one](missed-return-keeps-a-seal.md) only if the node had heard most of them state it. This node had not, so its seal looked like one that only its own operator gave.

## Fix

A trusted node that has a seal states it until the key is a producer again, and takes nothing beyond it. So the node also drops a seal that its own lists no longer have if most trusted nodes state none, and hold a block above or beside its highest end.
Only answers since the node's last change of lists count, and it asks them all for those. With older ones, a node that was cut off while a seal came and its entries went lifted that seal for a thief's block.

A denial also counts only from a node that was listed when the seal came. A tester (a model) found that trusted nodes which were added after a seal's entry had gone lifted it for a thief's block (`added-trusted-nodes-lift-a-seal`).
The stored state now has four bytes of each key that was listed then (`TestSealStaysAgainstTrustedNodesThatWereListedAfterIt`).

| option | verdict |
| --- | --- |
| Lift every seal that most trusted nodes deny | It opens a key for no gain. |
| Have trusted nodes remember and state each seal that they have lifted | Not built. It is exact, but needs a new stored record and a new answer, and fails once they have lost their disks. |

## Test

`TestAnOldListSealsNoReturnedKeyForGood` failed before. `TestSealStaysAgainstAnswersFromBeforeIt` fails without the rule on old answers. The acceptance script passes, for a new node too.

## Cost

A seal that never reached most trusted nodes ends with its entry, if they hold a later block. That block may be a thief's, and is the one that any new node takes. An old list that lacks most of the present trusted nodes still seals the key for good. The state has one more field, which `dfdd41a6` ignores.

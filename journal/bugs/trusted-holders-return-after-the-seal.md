# A confirmed block stayed with two trusted nodes that returned late

**Found by** a second reader of [the assumptions](../assumptions.md#what-trusted-nodes-could-do-for-keys) (a model). It was a known issue of `dfdd41a6`.

**How it showed.** Two of five trusted nodes confirmed a block behind a partition, and its key was removed. They returned after its 90 minutes. No other node ever took the block.

**Cause.** A confirmation takes two trusted nodes, but a key that time had sealed took only what most of them held.

**Fix.** A trusted node takes an end that two hold, unless a list has sealed the key. Soon most hold it, and all other nodes follow as before. That word is in no sum, so `dfdd41a6` sees no difference.

**Test.** `TestTrustedHolders_SpreadAConfirmedBlockAfterTheSeal` failed before. `TestTrustedHolders_OneIsNotEnough` and `TestTrustedHolders_TwoPassNoListedSeal` hold the other side.

## Cost

Two trusted nodes that hear late of a removal can take a thief's blocks, which then spread (`TestTrustedHolders_TwoThatLagSpreadNoForgedBlock`, expected to fail). So can one of them beside a hostile one. `dfdd41a6` kept those out, which is why this rule was once rejected.

No rule does both. Let the key's owner sign that block in place of the thief: the same two nodes save it, sign the same receipts, and it is confirmed. So to keep the receipts as proof would not help either.
Losing nothing confirmed comes first, and a seal in the lists still stops the thief.

Without trusted nodes, or if one of the two has lost its disk, the block still looks like a thief's.

## What is left

A tester (a model) found that only equal ends count (`two-holders-of-unequal-ends-spread-nothing`, `TestTrustedHolders_OfUnequalEndsSpreadWhatBothHold`). If one of the two has a further block, no end has two holders. `dfdd41a6` is the same.
Left to try: count the holder of a higher end for a lower one, once headers show that it descends from that.

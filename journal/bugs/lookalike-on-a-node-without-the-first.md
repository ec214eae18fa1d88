# A reader misses a lookalike on a node that lacks the first version

**Found by** the developer of the salted fingerprints, a model. **Open for a reader that has met no fork.**

## How it showed

A key gave two versions of block 2 the same short name. A reader that had taken one as a sibling resumed on a node that held only the other, and never got it.

## Cause

A position named a version by 32 bits of its lineage. A node that holds both versions can tell them apart, but one that holds only the second cannot.

## Fix

After a fork a position has all 64 bits of each branch's end. They come last, where `f7e2ce67` takes them for settled records. That release keeps them while it moves the ends, so a checksum ties them to those.

## Test

`TestAReaderGetsALookalikeOnANodeThatLacksTheVersionThatItHasHad` and `TestUpperHalvesCountOnlyWithTheEndsThatTheyWerePackedFor`.
`TestTheTextOfACursorIsFixedAndURLSafe` has the new text beside the old one.

## Cost

After a fork, up to 13 bytes and 4 for each branch.

## What is left

Anchors keep 32 bits, and so does the end of a position that has met no fork. Such a lineage is documented to fit 130 characters, which it nearly fills.
With half as many anchors, honest forks would cause longer repeats. So a lookalike of an anchor stays hidden until the node gets the reader's version or its child.
`TestAReaderThatHasMetNoForkGetsALookalikeOnANodeThatLacksItsBranch` is expected to fail.

A header names its parent by 64 bits, so without a new header nothing resists 2^32 hashes. Either way the key hides only a block of its own.

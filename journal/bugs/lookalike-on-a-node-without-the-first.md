# A reader misses a lookalike on a node that lacks the first version

**Found by** the developer of the salted fingerprints, a model. **Fixed once the network has header version 3.**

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

Anchors keep 32 bits, so a lookalike of an anchor stays hidden until the node gets the reader's version or its child. The key hides only a block of its own.
`TestWithoutHeaderVersion3AReaderGetsALookalikeOfAnAnchor` is expected to fail.

[Anchors of 64 bits](../alternatives/whole-anchors.patch) passed that test, and broke what every reader relies on. Lineages passed their 130 characters, and a cursor had to be cut from 27 producers on, in place of about 40.

No length within those bounds is enough. Positions are the same on every node, so they hold no secret, and the key can work out each beforehand. With 96 bytes for 18 anchors, one has at most 42 bits, and 2^21 hashes find two blocks that share them.
Fewer anchors would make honest forks repeat more.

A second reader (a model) broke this proof: a position must mean the same on every node, but two readers' need not be equal. **That was built**, [behind header version 3](../header-version-3.md): each reader's position carries a random salt, and its anchors are salted with it, so that a key has nothing to aim at. That takes the room of one anchor, and `f7e2ce67` could not use such anchors.

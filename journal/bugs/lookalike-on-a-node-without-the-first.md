# A reader misses a lookalike on a node that lacks the first version

**Found by** the developer of the salted fingerprints, a model. **Open.**

A position names a version by 32 bits. A node that holds both versions can tell them apart, but one that holds only the second takes it for the one that the reader has had. No fix has been built.

`TestAReaderGetsALookalikeOnANodeThatLacksTheVersionThatItHasHad` is expected to fail.

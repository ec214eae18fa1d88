# Blocks that waited for a full disk were saved after the seal

**Found by** a design review (a model), with a test in the chain's test world.

**How it showed.** Five of a thief's blocks were saved a minute after the seal, once the disk had room.

**Cause.** The queue was checked against new lists only while a start awaited the trusted nodes.

**Fix.** It is checked whenever a list has sealed the key, and again when a failed write puts blocks back.

**Cost.** A true ancestor that waits is dropped too if the way down to it is not known yet, and is fetched again. A write that has begun is not called back.

**Test.** `TestSealDropsBlocksThatWaitForTheDisk`.

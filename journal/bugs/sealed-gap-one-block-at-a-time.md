# A sealed key's gap came one block at a time

**Found by** a tester (a model), with the acceptance script `sealed-keys-gap-comes-one-block-at-a-time`.

**How it showed.** A reader got a gap for each of 26 blocks that a peer held, each after a search of seconds. Behind a sentry it got nothing.

**Cause.** Any offer narrowed the hole to one number, even one that the seal ruled out. And one missing header cut off all below it.

**Fix.** An offer that no hash names does not narrow the hole. The gap ends below the lowest named block, once the way down has stood still for 10 s. A lineage bridges one missing header, so the script's 26 blocks now come.

**Cost.** Below two missing headers in a row the blocks are still a gap. No fix is possible there: the lowest known name is a hash over the next header's links, which are unknown, so a thief's block and a true one look alike.

**Test.** `TestSealedArchiveBelowMissingHeaders`.

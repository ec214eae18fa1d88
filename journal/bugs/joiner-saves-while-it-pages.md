# A joiner took a thief's block while it paged the trusted nodes' list

**Found by** a tester (a model), with the acceptance script `joiner-takes-a-thiefs-block-while-it-pages-the-trusted-list`.

**How it showed.** With 3,000 former keys, 13 seals and round trips of 100 ms, a joiner streamed a sealed key's forged block though all trusted nodes answered.

**Cause.** The hold on blocks ended after 5 s while pages still came, and only whole answers counted. Pages go by revision, so a late seal is on the last one.

**Fix.** The hold is renewed like the wait: by parts that tell something new, from most of the listed nodes. The signed list of seals is fetched at the first answer, and counts as soon as it has come, on running nodes too.

**Cost.** Beside trusted nodes of `dfdd41a6` with a long list, a joiner saves nothing until it has paged that: 30 s for 8,000 keys at 100 ms.

**Test.** `TestTrustedList_HoldsBlocksWhilePagesCome` and `TestTrustedList_SealCountsBeforeTheRest`.

# Idle keys pushed a removed producer out of the trusted nodes' list

**Found by** a tester (a model), with the acceptance script `idle-keys-push-a-removed-producer-out-of-the-trusted-list`.

**How it showed.** After 9,000 keys that never signed had left, a joiner was ready without an earlier key's confirmed blocks, and gave no gap.

**Cause.** The 8,192 places went by the time of leaving alone. Seals came before everything, so 8,192 of those did the same.

**Fix.** Keys with retained blocks come first, then seals, then keys that have signed. The rank follows the store at each refresh. The first two ranks have 16,384 places, which is what `dfdd41a6` keeps of one node. An overflow of those has the note `trusted_list_full`.

**Cost.** Beyond 16,384 such keys the loss remains, with the note. A crowded list is ranked once a second.

**Test.** `TestTrustedList_KeepsKeysWithBlocks`.

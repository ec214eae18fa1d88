# A thief's headers were fetched without end

**Found by** a tester (a model), with the acceptance script `sealed-keys-headers-are-fetched-without-end`.

**How it showed.** In an idle network each holder sent about 100 KB a second.

**Cause.** Claims went up to the peer's top, and each poll renewed them.

**Fix.** Nothing above the end is asked for, but for one header for the note. That alone left half of the random schedules noisy, since a thief's forks below the end make heads differ too. So a peer that has offered nothing of use rests until either side changes. The first version kept that in the claim, which lasts only 3 s. It is now kept with the session.

**Cost.** Heads are salted, so a new sibling at a resting peer is noticed only after its rest: 1 to 16 minutes while the node lacks something, and else half a window.

**Test.** `TestSealEndsTheListingOfAThiefsBlocks`.

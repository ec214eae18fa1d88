# Abandoned drafts broke the bound on the relays' upload

**Found by** an independent tester (a model).

**How it showed.** Six validators streamed a candidate in each round, and one sealed it. Relays uploaded 8 block sizes for each block, where 5 are allowed.

**Cause.** Each hint had a bound of its own, and only the key's rate limited their number.

**Fix.** A producer counts the bytes of its hints that ended in no block. Over 2 MiB, its new drafts send none. Each block takes a quarter of its size off the count.
The case now gives 2.7. The relays of a large network average 3.5 block sizes, so a quarter more fits in 5, and the tester's proposal of one for one would not.

The rule is the producer's, since only it knows that a draft is abandoned, and relays that each guessed would disagree. So a node of `f7e2ce67`, or an altered one,
can still send hints up to its key's rate. That is no more than its blocks may cost.

**Test.** `TestAKeyThatAbandonsDraftsSendsNoHintsUntilItsBlocksMakeUpForThem`. `TestAProducerHoldsItsAbandonedDraftsToItsRate` now keeps its drafts open until its end,
so that it is still the rate which stops them.

**Cost.** A key that abandons over a fifth of its bytes loses the head start for some or most of its blocks.

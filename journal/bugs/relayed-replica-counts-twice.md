# A replica beyond a relay counted twice when it got a new key

**Found by** the tester of [stand-ins](full-contacts-strand-a-nat-producer.md), a model, on real processes. `f7e2ce67` has it too.

A producer behind a sentry, or behind NAT with too few contacts, had a publish pending. A replica beyond its relay lost its folder and came back with a new key. The answer was 200, with two copies where three were needed.

A relayed receipt has no address, and the producer added up every key that had ever been relayed.

**Fix.** When a new key answers, the receipts from before the latest request are dropped, unless both came directly. Their senders are asked again anyway, and an old key no longer answers.

**Test.** `TestAReplicaBeyondASentryThatGetsANewKeyCountsOnce`. Both modes of the tester's script gave 200 without the fix, and stay pending with it.
The tests' lying relay made up one key for each request, which now gets it nowhere. It repeats its earlier keys too, so that those tests still reach the rules that they are about.

**Cost.** A receipt that is lost in the same turn in which a new replica answers delays the confirmation by a request, which is up to 1.6 s. A replica that dies before another answers through a relay no longer counts.

**Open** if a relay holds the old key's receipt up until the new key has answered. `TestAReceiptThatASentryHoldsUpDoesNotCountAMachineTwice` is expected to fail.
The rounds of the stand-ins would end that. They were not built here: they would add a round to many publishes behind sentries, and leave a block of zeros pending. A receipt that repeats its salt would lift the second limit, and is left to try.

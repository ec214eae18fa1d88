# A replica beyond a relay counts twice when it gets a new key

**Found by** the tester of [stand-ins](full-contacts-strand-a-nat-producer.md), a model, on real processes. `f7e2ce67` has it too.

A producer behind a sentry, or behind NAT with too few contacts, had a publish pending. A replica beyond its relay lost its folder and came back with a new key. The answer was 200, with two copies where three were needed.

A relayed receipt has no address, and the producer added up every key that had ever been relayed.

**An attempt that failed.** When a new key answered, [the receipts from before the latest request were dropped](../alternatives/renew-relayed-receipts.patch), unless both came directly. Both modes of the tester's script then stayed pending, as they should.
But [sound publishes took many times as long](relayed-receipts-never-add-up.md), so it is undone. It also missed an old receipt that a relay holds up until the new key has answered.

**The fix.** A relay adds where it sees the replica: 32 bits of the hash of its address. The producer then has for relayed receipts the rule that it had for direct ones, that one address is one machine.
It counts the largest set in which no key and no place comes twice. Dropping the older key would have let one lying sentry lower the count, by naming a key at another's place.
Having the sentry itself hold back the new key needs no new field, but fails with two sentries, of which each has seen one key.

**What it does not cover.** A machine that comes back with a new key and a new address is a new machine to everybody, and so it is for direct receipts. A relay of the seventh release sends no place.

**Cost.** Up to six bytes on a relayed receipt.

**Tests.** `TestAReplicaBeyondASentryThatGetsANewKeyCountsOnce`, `TestAReceiptThatASentryHoldsUpDoesNotCountAMachineTwice` and `TestAMachineThatTwoSentriesKnowByDifferentKeysCountsOnce`.

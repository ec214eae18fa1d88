# A replica beyond a relay counts twice when it gets a new key (open)

**Found by** the tester of [stand-ins](full-contacts-strand-a-nat-producer.md), a model, on real processes. `f7e2ce67` has it too.

A producer behind a sentry, or behind NAT with too few contacts, had a publish pending. A replica beyond its relay lost its folder and came back with a new key. The answer was 200, with two copies where three were needed.

A relayed receipt has no address, and the producer added up every key that had ever been relayed.

**An attempt that failed.** When a new key answered, [the receipts from before the latest request were dropped](../alternatives/renew-relayed-receipts.patch), unless both came directly. Both modes of the tester's script then stayed pending, as they should.
But [sound publishes took many times as long](relayed-receipts-never-add-up.md), so it is undone. It also missed an old receipt that a relay holds up until the new key has answered.

**Left to try.** A relay could ask again those that have answered it, and a receipt could repeat its salt. Both need new relays.

**Tests.** `TestAReplicaBeyondASentryThatGetsANewKeyCountsOnce` and `TestAReceiptThatASentryHoldsUpDoesNotCountAMachineTwice` are expected to fail.

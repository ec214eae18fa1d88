# Relayed receipts did not add up across requests

**Found by** a tester (a model), on real processes. No release had it.

**How it showed.** Behind one sentry, among 30 sound nodes and with `confirmations = 12`, publishes took 4.5 to 9.3 s where they had taken 0.5.

**Cause.** A [fix](relayed-replica-counts-twice.md) dropped earlier receipts whenever a new key answered, and assumed that their senders would be asked again. But a relay draws eight contacts anew for each request, so nearly every request brought a new key.

**Fix.** That change is undone. The delay needs no fault and grows with the sentry's contacts. The old bug needs a replica to lose its key within one pending publish, and then costs one copy.

**Test.** `TestRelayedReceiptsAddUpAcrossRequests`.

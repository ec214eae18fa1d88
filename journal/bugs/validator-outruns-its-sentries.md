# A validator was ready while its sentries still fetched what a trusted node had named

**Found by** a model, by reading. It stood among the limits of trusted nodes.

**Cause.** The validator gave such a block 5 s to begin to arrive. It sees nothing of it until a sentry has saved it all.

**Fix.** A sentry's key query is not done while it is being served an earlier block that a trusted node claims. The validator's 5 s stand still while a sentry says that it is at work on the query.

**Cost.** A false claim of a trusted node can hold a validator's start for 5 s more. With a hostile sentry too, it holds it until `force-ready`. Sentries of `dfdd41a6` give only the old 5 s.

**Test.** `TestAValidatorWaitsWhileItsSentriesFetchWhatATrustedNodeNames`.

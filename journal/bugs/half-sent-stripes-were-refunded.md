# A stripe of which a part had left did not count in its relay's bound

**Found by** a developer (a model), in a sweep of schedules with a slow downlink.

**How it showed.** In 211002728f a relay pushed 1,308 shreds of a block, where its bound allows 1,302.

**Cause.** A stripe that was discarded from the queue was refunded whole, since a stripe used to leave in one turn. To a slow peer it now leaves in several.

**Fix.** Only a stripe whose turn never came is refunded. The pull's budget had that rule already, and nothing else refunds a run.

**Test.** `TestAStripeOfWhichAPartHasLeftCountsInTheBound`.

**Cost.** The unsent part of such a stripe counts too.

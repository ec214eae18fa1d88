# A stripe of which a part had left did not count in its relay's bound

**Found by** a developer (a model), in a sweep of schedules with a slow downlink.

**How it showed.** In 211002728f a relay pushed 1,308 shreds of a block, where its bound allows 1,302.

**Cause.** A stripe that was discarded from the queue was refunded whole, since a stripe used to leave in one turn. To a slow peer it now leaves in several.

**Fix.** The uplink says which messages it has discarded, and only those are refunded. The pull refunds only answers that never began.

**Test.** `TestWhatHasLeftOfADiscardedRunCountsInTheBound`.

**Failed attempt.** I first refunded nothing once a stripe's turn had come. But a full flow can still hold it back then, so a producer with capped flows counted much that never left.
Its median in `flow-caps` rose by up to 0.3 s, and `TestAProducerWhoseFlowsAreCappedFillsThemAll` failed.

**Cost.** None was seen.

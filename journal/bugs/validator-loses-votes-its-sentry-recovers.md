# A sentry and its validator lost votes in an outage that a plain node rides out

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A sentry's downlink failed for 6 s. Its validator lost about 150 of 2,100 votes, and a plain node with the same outage none.

**Cause.** A silence of all peers is added to the window. The two went on answering each other, so neither saw one.

**Fix.** A sentry goes by the silence of its contacts. A validator cannot see that, and asks its sentries for all that they have of the last 8 s. The tester's script then loses none.

**Test.** `TestASentryAndItsValidatorRideOutAnOutageLikeAnyNode` failed without the fix.

**Cost.** A validator that starts fetches 3 s more of the votes.

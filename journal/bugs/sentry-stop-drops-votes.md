# A sentry that stopped cleanly dropped its validator's votes

**Found by** a tester (a model).

## How it showed

A validator cast 200 votes, and it and then its sentry on 2 Mbit/s got SIGTERM. 72 arrived, and nothing counted the rest.

## Cause

The validator takes its only sentry's word. The sentry's stop waited only for its own votes.

## Fix

A stopping sentry takes no more of its validators' votes, and waits until a contact's tally shows those that it has, or their window ends.

## Test

`TestAStoppingSentryOwesItsValidatorsVotesUntilTheyHaveSpread`.

## Other options, and wrong guesses

Waiting for its queues to drain would never end under load, and would leave out the votes that peers have yet to fetch.

## Cost

A sentry's stop can take up to 5 s longer.

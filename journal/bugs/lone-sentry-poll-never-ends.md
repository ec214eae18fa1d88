# A validator whose sentry was the only public node could not publish after a lost disk

**Found by** the tester of fresh fixes (a model).

## How it showed

Every publish got `not_ready`, while the status said ready.

## Cause

My fix of [the unanswered poll](unanswered-poll-guesses.md). A node with no contact was taken to be cut off, and private peers are no contacts.

## Fix

A poll asks private peers too, and a ready node that has nobody to ask goes by its own choice. A node behind sentries still waits for one. With `confirmations = 0`, dead peers hold a poll up for 3 s only.

## Test

`TestASentryThatIsTheOnlyPublicNodeEndsItsPoll`.

## Cost

None.

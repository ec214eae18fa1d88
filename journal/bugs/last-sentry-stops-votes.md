# The death of one of two sentries stopped all voting

**Found by** a tester (a model), in the fix of `sentry-votes-uncounted`.

## How it showed

Four validators and two sentries were the whole network. After one sentry was killed, every cast got 429.

## Cause

The other sentry took its only contact's silence for being cut off, and ignored its validators. Its chain took the contact for dead, and stayed ready.

## Fix

The sentry goes by the chain: it ignores its validators only while it is not ready. It counts their votes as not spread until the silent contacts have left its table.

## Test

`TestTheLastSentryOfANetworkGoesOnServingItsValidators`.

## Other options, and wrong guesses

Forgetting the votes as soon as the table was empty counted 46 of 137 lost ones, since the chain finds a cut later. `TestASentryCountsTheVotesThatItTookBeforeItsChainFoundItCutOff` shows that.

## Cost

A sentry that is really cut off takes votes until its chain notices, and counts them. In a network so small that it stays ready, it counts only the last minute's once its table is empty, when a contact is back.

# A clean stop dropped accepted votes

**Found by** a tester (a model), as a lead.

## How it showed

A voter on 1 Mbit/s accepted 30 votes and was closed. 23 arrived.

## Cause

`Close` ended the event loop with votes in the outbox.

## Fix

`Close` refuses new votes and waits until the accepted ones have got out, or no peer answers, for at most 5 s. It then logs how many are left.

## Test

`TestANodeThatIsClosedFirstSendsTheVotesThatItAccepted`.

## Cost

A voter's stop can take up to 5 s longer.

# Passed headers made a gap of a block that never left its producer

**Found by** seed 14 of `DeliveryThroughRandomFaults`, once [another fix](archive-keeps-only-headers.md) had moved its timing. It was never released.

## How it showed

A standby signed a block that its sentry and most nodes rejected. It was replaced and never confirmed, and the standby's disk was wiped. After retention a reader that had kept up got a gap for it, at each resume.

## Cause

A reader gets the gap of an expired sibling once most contacts, or a sentry, say that they saved it. That rule is there so that a block which never left its producer stops nobody.
Nodes that had only passed the header said so too.

## Fix

The record of an expired end notes that its block was passed, and the node then does not name it to a poll. Its own readers are told as before.

## Test

`PassedHeadersMakeNoGapOfABlockThatNeverLeftItsProducer` fails without the fix.

## Cost

A sibling that was confirmed by nodes without a judge, and that most contacts rejected, now gives a reader whose node missed it a `conflict` and no gap. The release before gave a gap, since all had saved its body.
That is the known issue of a sibling that only a minority has saved. Trusted nodes end it, since two of them have the body.

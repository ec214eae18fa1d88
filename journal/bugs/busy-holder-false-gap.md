# A busy holder was outvoted, and a stream got a gap

**Found by** a tester of the new search for gaps (a model).

## How it showed

One node held the old blocks and ten asked for them. With no fault, a stream that got no byte for 30 s ended with a gap, while the holder was ready and serving others.

## Cause

The fix for `false-gap` had two mistakes. No List is sent while a block is being fetched, but the veto's 30 s ran, so the first majority of answers decided before the holder's came. And a holder that answered Busy for 30 s counted as one that withholds.

## Fix

A peer counts as silent or mute by the Lists that it has left unanswered, and not by time alone. One that names the block keeps its veto for ten minutes without a verified byte.

## Test

`TestABusyHolderIsWaitedFor`. `TestAMinorityThatDeliversNothingOnlyDelaysAGap` now allows 12 minutes for a peer that withholds the body, where it allowed 2.

## Other options, and wrong guesses

Never counting Busy against a holder was proposed. A liar could then answer Busy for ever.

## Cost

A contact that keeps old headers and withholds the bodies holds up a stream for ten minutes a block. An honest holder that sends an asker no byte for ten minutes is still outvoted.

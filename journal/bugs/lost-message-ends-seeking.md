# One lost message wrote a peer off for a block

**Found by** a benchmark of five nodes that catch up together under loss, written for 210200f.

## How it showed

One node lacked half of a block after 22 s, while four peers had it.

## Cause

A peer that says it lacks a block is sent Seeks. If another request to it then timed out, the note of that refusal was cleared, and the peer counted as spent for good. Apart from that, a lost Seek or Offer cost 1.5 s each time.

## Fix

The refusal stands. For old blocks, a Seek is renewed after a timeout and 200 ms on a path that loses over 3%. At 17% loss the benchmark takes 9.8 s in place of 10.9 s.

## Test

`TestAPeerThatLackedABlockIsStillSoughtAfterALostRefusal` and `TestALostSeekIsSoonRenewedOnAPathThatLosesMuch`.

## Cost

Up to five times as many Seeks during catch-up on a lossy path.

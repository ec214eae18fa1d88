# A lossy link delayed the alarm for an unlisted producer's sibling

**Found by** the random schedule 151102236f.

## How it showed

A node's only peer returned with a sibling by a producer that the node did not list. The node said that it was behind 0.12 s too late.

## Cause

Four Digests in a row went unanswered just as the decision was due. With no current answer a block's age decides, and that of an unlisted producer has none.

## Fix

The last answers decide then.

## Test

`TestSchedulesOfFewNodesThatWereOnceReadyAndBehind`, with `-long`.

## Cost

None known.

## Other options, and what is left

The first guess was that the peer's first answer came late. Counting the 7 s from its question changed nothing, and was undone.

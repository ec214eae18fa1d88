# A link slower than the chain worked on the wrong live block

**Found by** the random schedules of the simulator.

## How it showed

Six of ten late schedules at full size had a downlink of 2 to 3.6 Mbit/s. The link was full, but a block that it could have carried in time took 10.4 to 13 s (72000580f, 77300016f).

## Cause

A block with an earlier deadline took the link from one that was nearly done. And on an outpaced link no block counted as able to be on time, so the link began the oldest, even at an age of 8 s.

## Fix

A block that has begun goes before those that lack more. Blocks that can be on time go first on every link. On an outpaced one, a block that is half done is finished. With the other fixes to the pull, late schedules fell from 25 to 16 of 1,000 that have such a link and at most 12 nodes. But I had tuned on those seeds. On 1,000 others the count fell only from 25 to 22, which is within the noise. **So the fixes are not shown to lower the rate.**

## Test

`TestASlowLinkFinishesTheBlockInHandBeforeOneWithAnEarlierDeadline` and `TestASlowLinkDoesNotBeginABlockThatWillBeLateBeforeOneThatNeedNotBe`.

## Other options, and wrong guesses

The first rule alone, with the other fixes, left 21. Turning pushes away by the estimate of the link, in place of the pace, changed nothing.

**Some lateness remains.** Each push that is turned away has already taken about 100 shreds of the link. The last few shreds of a block can take 3 s, while requests for the next overflow the queue. And a producer may hold a block back, so that the node sees more blocks at once than were published together.

## Cost

None.

# A judge was never asked again about a block that the others built on

**Found by** an earlier tester (a model).

## How it showed

A node whose application had rejected a block in error stayed at it until a restart, and ready.

## Cause

Rejected refs were remembered with no end.

## Fix

The block at which the stream waits is judged again every 10 s while a peer offers it. Once it is accepted, the next follows at once.

## Test

`TestAJudgeIsAskedAgainAboutABlockThatOthersHaveBuiltOn`.

## Other options, and wrong guesses

Forgetting all rejections every 10 s would have been shorter. But they also keep the node from counting as behind.

## Cost

One more call of the judge every 10 s for each such producer.

# A validator got ready without a confirmed rival that its sentries were fetching

**Found by** the tester of the core (a model).

## How it showed

A validator and its sentries were cut off with block 2 pending, and a standby's block 2 was confirmed outside. The validator started just after the heal, was ready in about a second, and built on its own block.

## Cause

A sentry held back its "ready" only for a higher number than its own top, and showed only such a header. Another version of the top was no news.

## Fix

Both now take in another version of the top.

## Test

`TestAValidatorThatStartsAsItsSiteHealsWaitsForARival`.

## Other options, and wrong guesses

My first test looked only at the next block, and passed without the fix: on its fast links the validator still learnt of the rival before it signed. It now looks at what the node holds when it is ready.

## Cost

Such a start waits for the rival's body.

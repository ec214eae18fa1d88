# A validator gave up young blocks when its sentry was rebuilt from a checkpoint

**Found by** the tester of the clients (a model).

## How it showed

Five blocks were confirmed while a sentry was down. It came back on an empty disk with a fresh checkpoint. Its validator answered 410 for them, and its consumer later got a gap.

## Cause

As in `checkpointed-peers-expire-blocks.md`. That fix waits for a head that shows the blocks, and a validator hears only its sentries.

## Fix

Behind sentries the node searches for what it has skipped, which makes the sentry fetch it. It starts with the last block, and doubles the range while the lowest is inside the window.

## Test

`TestAValidatorDoesNotInheritItsSentrysCheckpoint`.

## Other options, and wrong guesses

One search for the whole range is simpler, but after a long outage it would fetch an archive's whole history through the sentry.

## Cost

The sentry fetches blocks below its checkpoint, up to twice what lies inside the window.

# Drafts outlived their callers, and `wait` was ignored

**Found by** the testers of the Go API and of the record (models).

## How it showed

With a silent signer, the drafts of callers who had left filled the queue for all keys, and went out when the signer returned. A publish with `wait=1s` behind an unconfirmed block was answered after 16 s.

## Cause

Nothing took a draft off the queue, its bounds were for all keys together, and the clock of `wait` began once the block was saved.

## Fix

A draft whose caller has gone, or whose `Patience` is over, is dropped unless it is being signed or saved, and the error says so. Over HTTP the patience is `wait`. A key with no draft always gets one in. A stalled disk gets 12 s more, and the answer then says that the outcome is unknown.

## Test

`TestADraftWhoseCallerHasGoneIsNotPublishedLater`, `TestOneKeysFullQueueShutsOutNoOtherKey`, `TestAPublishThatWaitsItsTurnIsRefusedWhenItsWaitIsOver`.

## Other options, and wrong guesses

Counting `wait` from the request's first byte would leave a slow upload no time to hear of its confirmation, at any repeat. Refusing at once with `wait=0` would turn the back pressure that bursts rely on into errors, so that keeps 30 s.

## Cost

One new field, `Draft.Patience`.

# A retry just after a hang-up made a second block

**Found by** the tester of the last record (a model).

## How it showed

A client published with neither number nor ID, hung up, and tried again at about the moment of the confirmation. In 1.1% of such tries the same bytes became two blocks. At `87fee5a` that was 2 of 6,092.

## Cause

An answer counts as heard while it is being sent, and that is taken back if the send fails. A retry that was numbered in between passed for a new block. Since [a publish outlasts its client by a second](half-close-stopping.md), nearly every hang-up went through that moment.

Two sends that failed together had the same fault for good: the second put back what the first had noted.

## Fix

A request without a number waits, for up to a second, for the answers that are being sent about its bytes. Answers about one block are settled together.

## Test

`TestARetryThatComesWhileAnAnswerFailsIsRefused`, `TestTwoAnswersThatFailTogetherLeaveABlockUntold`.

## Other options, and wrong guesses

A wait with no end would hang an application whose `send` waits for its client, while that client publishes the same bytes again.

## Cost

A publish that repeats bytes can wait for the end of the last answer's write.

## How it ended

The node no longer asks what a client has heard. It [refuses every bare request](../bare-publishes.md) whose bytes a retained block has.

# One unread answer held up each publish of the same bytes for a second

**Found by** the tester of the fix to retries (a model).

## How it showed

A client pipelined publishes and read nothing, until an answer blocked. Each publish of those bytes then took a second, and others behind them got `busy`.

## Cause

[The wait for an answer that is being sent](hangup-retry-second-block.md) began anew for each request.

## Fix

It counts from the start of the send.

## Test

`TestAnAnswerThatIsNotReadHoldsUpRequestsOnlyOnce`.

## Cost

While one answer about a block is stuck, another that has left is not written to the file. After a crash in that time, the same bytes get `ambiguous`, as after any crash during an answer.

## How it ended

The node no longer asks what a client has heard. It [refuses every bare request](../bare-publishes.md) whose bytes a retained block has.

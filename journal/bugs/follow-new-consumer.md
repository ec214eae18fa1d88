# `follow --consumer` started afresh without a word

**Found by** the tester of the clients (a model), as a lead.

## How it showed

After a lost disk the command made its consumer again where the new history begins, and printed nothing about it.

## Cause

The line that names the start was printed only when there was no cursor.

## Fix

It says on standard error that the consumer is new. It cannot know what the lost one had read: positions are the way to outlive a disk.

## Test

`TestFollowSaysWhenItsConsumerIsNew`.

## Cost

None.

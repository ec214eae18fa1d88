# Short streams never heard of a replacement

**Found by** earlier work, which stated it as a limit; judged a bug by the reviewer of the record (a model).

## How it showed

An application had taken blocks that were then lost everywhere, and one below its position was replaced. If it always closed its stream within 10 s, no `conflict` named the replacement.

## Cause

A stream waits 10 s for the blocks that could show that the application has the replacement already. Each new stream began that wait again.

## Fix

A node's streams share when they began to wait for a block.

## Test

`TestAReplacementIsNamedThoughNoStreamStaysOpenForLong`, on the stream alone.

## Cost

None. A restart begins the wait again, once.

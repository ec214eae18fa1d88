# A retry by ID made a second block after a failover

**Found by** a tester (a model), with the case `retry-by-id-doubles-after-a-failover`.

## How it showed

A request was pending on a primary that was cut off. Its retry on the standby got another number, and both were confirmed.

## Cause

Only the node that took a request knows its ID. The standby gave a new number to a retry that it had never seen.

## Fix

An unknown retried ID gets `ambiguous` while a block that another node signed for the key is retained.

## Test

`TestAnUnknownRetryIsRefusedOnceAnotherNodeHasSigned`.

## Changed tests

The audit's mixed trial accepts `ambiguous` without `earlier` for a retry by ID, and for nothing else.

## Other options, and what is left

Counting every block whose request is not on record failed `TestLosingTheAnswersCausesOnlyRefusals`: a node that had lost only that record refused fresh bytes. Left: if the other node's blocks have all expired, or none has arrived, nothing points to it.

## Cost

After a failover such callers must pass `seq`.

# A node never took the replacement of a retired key's block

**Found by** the tester of the operator's tools (a model).

## How it showed

A node held a pending block and stopped. The block was replaced, and the key retired at a later one. The node came back, stayed ready, and streamed the original with no conflict.

## Cause

Of a key that may not publish, another version of a held number is taken only on witnesses. Those were kept for former keys alone, and only for an hour after a removal that the node had a record of.

## Fix

Retired keys have witnesses too. Outside that hour, most contacts must hold the version.

## Test

`TestANodeThatWasAwayTakesTheReplacementOfAClosedKeysBlock`. `TestAccomplicesDoNotBringInARetiredKeysRivalAfterTheDeadline` guards the other side.

## Cost

In the hour after its retirement, a key with `confirmations` accomplices can have a conflict reported for one of its numbers, as a removed key can.

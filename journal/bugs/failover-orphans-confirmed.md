# After a failover the key went on from the version that had failed

**Found by** the tester of the core (a model).

## How it showed

A primary was cut off with a block pending, and the standby had that number confirmed. After the heal the next block named the primary's version, so replays delivered that one.

## Cause

The link went to the block that this run had published last, even if that had ended in `rival`, and otherwise to the version saved last.

## Fix

It goes to the version that is known to be confirmed, in this run or by `answers`. Failing that it goes to the one saved last, which is the other node's.

## Test

`TestAfterAFailoverTheKeyGoesOnFromTheConfirmedVersion`, and the tester's script, which also restarts the standby.

## Other options, and wrong guesses

Preferring the first saved, as replicas do, would pick the primary's own failed block on the primary.

If the failed branch is the longer one, the key has to go on from it, and a node with an empty disk cannot tell the two apart. Streams report the conflict in any case.

## Cost

None.

# Two pieces of advice led a chain astray

**Found by** an earlier tester (a model).

## How it showed

A late joiner that waited for readiness before it read, and deferred blocks of unknown validators, waited for ever. And the guide called a `conflict` evidence of equivocation, which an honest replacement raises too.

## Cause

The advice was wrong. A node that defers blocks which its peers hold lacks them, and must not say that it is ready.

## Fix

The chain guide says to read from the start and to wait for readiness only to sign, and that a conflict is no ground for punishment.

## Test

None is new: the late joiner of `examples/bft` follows that advice, and runs in CI.

## Other options, and wrong guesses

Sparing deferred blocks at a start would make "ready" untrue: the node would then deny blocks that exist.

## Cost

None.

# After a restart, a confirmed block could be replaced

**Found by** the tester of the core (a model).

## How it showed

With one replica down, a restarted producer took `replace` for block 2 of 5 confirmed ones.

## Cause

The confirmed number began at 0 in each run, and the last block counted as pending until it was confirmed again.

## Fix

A run knows that a block is pending only if it signed that block itself. Any other may have been confirmed, and is replaced only after a peer has [objected](own-block-rejected.md) to it. That holds with a lost disk and on a standby, where no file could help. What callers were told is read from `answers` too, so the usual answer is the final `wrong_seq`, and not `not_ready`. A replacement needs an objection as well: two callers who both followed "ErrSigned, then Replace" made a conflict.

## Test

`TestAConfirmedBlockIsNotReplacedAfterARestart`, `TestTwoCallersThatReplaceOneNumberMakeOneReplacement`.

## Other options, and wrong guesses

The proposal was the number from `answers` alone. It misses blocks that were published with `wait=0`, and a lost disk. Heads were considered as the evidence: a peer that is behind looks like one that rejects.

## Cost

After a restart a rejected block cannot be replaced until an upgraded peer has answered a Confirm.

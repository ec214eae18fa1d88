# The SQLite example exited for good on 404 or 410

**Found by** the tester of the clients (a model), by reading.

## How it showed

If the node that got the request for a body no longer had the block, as after a move or a restart with an old disk, `consume.py` ended with an error.

## Cause

It took every status but 503 and 429 for final.

## Fix

It opens its stream again, which waits for the block or names the gap.

## Test

`TestItGoesOnAfterABodyThatTheNodeDoesNotHave`, which puts both answers in front of a real node.

## Other options, and wrong guesses

None.

## Cost

None.

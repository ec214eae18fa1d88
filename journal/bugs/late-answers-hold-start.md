# Each stranger could add 5 s to a start

**Found by** the reviewer (a model).

## How it showed

Twenty strangers each named a false head, and gave these first answers 4 s apart. A producer with nothing to catch up took 81 s to get ready.

## Cause

Every first answer with a claim began the wait for service afresh, however late it came.

## Fix

After the wait for answers, peers that the node did not choose share one further wait. A chosen peer still gets its own, once.

## Test

`TestLateFirstAnswersDoNotProlongAStart`.

## Other options, and wrong guesses

Giving late answers no wait at all would skip an honest holder behind a bad link.

## Cost

None.

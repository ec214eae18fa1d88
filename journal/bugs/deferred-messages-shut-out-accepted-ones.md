# Deferred messages shut out those that the judge would accept

**Found by** an independent tester (a model).

## How it showed

A judge deferred two messages of 100 KB a second. Of 120 small ones that it would have accepted, 87 never came.

## Cause

A deferred message kept its room in the link's window for 10 s, and offers are answered in order. Those behind it expired at their sender.

## Fix

The judge's own `not_yet` gives the room back. The topic's 16 MiB still bound such messages. A judge that fails keeps the room, so a dead one still stops the pulling.

That alone moved the queue to the judge: with 400 deferred messages a second and time for 500 verdicts, repeats took all of it. So while a rank has much deferred, its repeats wait behind all new messages.

## Test

`TestDeferredMessagesHoldUpNoOthers`. Without the fix 22, 39 and 37 of 60 came.

## Other options

Capping the repeats that wait in each rank let 57 of 60 through, since those of a low rank starved new ones of a higher.

## Cost

A node now downloads all that it will defer. A judge with no time to spare may not see a much-deferred rank again within the 10 s.

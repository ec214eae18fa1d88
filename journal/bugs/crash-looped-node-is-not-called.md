# Nobody called a node that had died just after a restart

**Found by** the random schedule 83000041h.

## How it showed

The only bootstrap node came back from a crash loop with an old disk. Two healthy holders did not call it. A joiner got ready beside it and lacked their blocks until the producer came back, 12 s later.

## Cause

A peer that fell silent was called again only if it had claimed to be dialable. A new session took its address off the list of lost peers, and a run of under a second never made that claim. A bootstrap address that had once answered was due again in ten minutes.

## Fix

A node at a lost or bootstrap address, or whose last run was dialable, is lost again if it falls silent within 5 s of a new session.

## Test

`TestANodeThatDiedJustAfterARestartIsStillCalled`, and the schedule in `TestStartsThatWereOnceLate`.

## Other options, and wrong guesses

A node that has moved, and dies before it has claimed to be dialable at its new address, is still not called: schedule 32296a.

## Cost

None.

# A chain crawled without its full nodes

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

All validators returned after a stop, most full nodes did not, and the chain made 2 blocks in 100 s.

## Cause

Larkcast's quorum counts remembered nodes, and an unready node broadcasts nothing.

## Fix

A node that has decided a block, and still has the note `no_quorum`, calls `ForceReady`.

## Test

`TestValidatorsBroadcastThoughMostFullNodesStayAway`, which failed before. The tester's case makes 38 blocks in 40 s.

## Other options, and wrong guesses

Forcing at every start would let a validator with a new disk sign from number 1, a moment before it had caught up.

## Cost

A number may be signed twice, which consensus does not mind.

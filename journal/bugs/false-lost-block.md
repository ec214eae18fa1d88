# A confirmed block was called lost while five peers held it

**Found by** the tester of the core (a model).

## How it showed

After a rolling restart of its peers, a producer lost its segment files. Twelve seconds later its publishes got `lost_block` for a block that five of five peers served over HTTP. The `replace` that the error prescribes then confirmed the number a second time.

## Cause

A hole was lost after 5 s of slow service and 5 s of asking, whatever the answers said. Honest holders do stall that long after a restart. The end of a start, and the hole after a lost one, were declared lost with no question at all, from a table whose rows may have been dropped.

## Fix

`chain/lost.go` names four states of a hole: coming, unoffered, stalled and lost. Lost takes a sweep of all contacts that has ended, a quorum of answers from after the stall, and no claim by a chosen peer that is still heard. A stalled hole has the note `block_withheld`, with the claimant. `force-ready` is the operator's way past a peer that claims and never sends. A claim that turns up later ends the verdict.

## Test

`TestABlockThatPeersClaimIsNotLostHoweverSlowlyTheyServe`, `TestTheOperatorCanGiveUpABlockThatIsClaimedAndNeverSent`.

## Other options, and wrong guesses

The first version asked again for each hole of a run of lost blocks. With silent contacts that takes 3 s a block, and 5 of 300 random schedules ended with publishes still pending. A verdict now covers every number that the same answers did not claim.

Refusing all publishes while a hole is stalled was considered. It is needless: if peers hold the block, later ones are confirmed as usual.

## Cost

A real loss at a start is named one exchange later, up to 3 s with dead contacts. A peer that lies keeps a block from being lost until the operator steps in.

# One deferred block kept a start from ending

**Found by** an independent tester (a model), with the case `deferred-block-blocks-a-start`.

## How it showed

One of three active keys published a block for a far height. A node whose judge deferred it stayed ready, but after a pause of 4 s it never became ready again.

## Cause

The deferred block kept every holder's claim open, so no answer counted for the quorum. A running node overlooks one key while another is active. A start had no such rule.

## Fix

The one producer that a start may spare can now be one of which it awaits only deferred blocks, once the judge has accepted no missed block of any key for 5 s.
A judge that works through a backlog is therefore waited for. A judge that fails gives the core `Pending` and not `NotYet`, which spares nothing.
If the spared key signs here, its publishes get `not_ready` until the judge decides or the operator runs `force-ready`.

## Test

`TestAStartSparesOneKeysDeferredBlocksAndNothingElse` and `TestAKeyWhoseDeferredBlockAStartSparedIsNotSignedMeanwhile` failed before.
`TestAStartSparesNothingForAJudgeThatIsDownOrBehind`, `TestAStartWaitsForAJudgeThatAcceptsOneBlockAfterAnother` and `TestAStartSparesNoBlockForAJudgeThatFails` guard against being ready too early.

## Cost

Such a start takes 5 s. An application that needs longer for one block, and lacks those of only one key, is taken to be stuck on that key. The node is then ready as a running one would be, and its status names the block.

## Other options, and what is left

Sparing every deferred key, and leaving the rest to the rule for running nodes, was not built. An application that is slow to boot defers all keys, and its node would get ready by the looser rule.

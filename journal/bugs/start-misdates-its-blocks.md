# A CometBFT node that had just started misdated its blocks

**Found by** models. The author of [an earlier fix](resend-through-peers-that-were-away.md) left the first two cases open, and a tester read the third from the code of [another](idle-chain-drops-a-post.md).

## How it showed

| case | cause |
| --- | --- |
| A failed transaction that was sent again early in a cut was dropped by a peer that had just started. | It dated its blocks by an old commit, as if that had just come. |
| A failed transaction was committed again after a clock had stepped forward while its node was down. | The saved times of heights were on the wall clock. |
| After a halt and a restart, the validators' time ran ahead by the halt's length, so a post could pass for over two minutes old. No release has this. | A start dated its commit by that height's saved time, which is that of the first third of the precommits. |

## Fix

The saved times are gone. They had been kept since, without them, the first case lost more resends. Now a start keeps each timed offer that looks like a repeat, and judges it again at the first new commit:
one that did not exist at the node's last look, and is still the chain's highest. The precommits then date every block, whatever the wall clock says.
`larkcast_heights` has one record, of when the last commit came, for the age of posts. Without it the wall clock tells, as in `dfdd41a6`, which reads that record as one more height.

The first version only kept such offers. In 2 runs of 60 on busy cores, the older tests of a restart then found the resend committed after a later transaction: the first commit had been signed before the stop.
So a node that neither syncs nor lags first holds up the peer for that commit, for 2 s in all. It cannot wait longer, since block sync shares the stream, and an idle chain may need the peer's next transaction.

## Tests

`TestAPeerWhoseClockSteppedForwardWhileItWasDownRepeatsNothing` is no longer marked, and `TestARestartAfterAHaltDoesNotRunTheClockAhead` failed before.
`TestAPeerThatHasJustStartedDatesAMissedBlock` failed before too. It runs a real node, and replaces `TestAPeerThatCatchesUpAfterAStartDatesAMissedBlock`. That one asked the clock alone to date a block by one old commit, which it cannot tell from a new one.

## Cost

Up to a mempool's worth of memory until that commit. Such a resend waits for it, so on a chain without empty blocks it waits for another transaction, and after 2 s the transactions that followed it overtake it.
A tester (a model) showed that wait on real nodes, in 4 runs of 4, where `dfdd41a6` commits the resend about 2 s after the heal. It has no test: the test network's application hashes its height, so its chain is never idle.
Left to try: a validator that keeps such an offer asks for a block.

## What is left

A step forward while a node is down leaves the same records as an idle chain, so until its next commit a post that has just failed looks old: `TestAStartAfterAStepForwardMakesNoRecentBlockOld`, which is expected to fail.
To ignore the record would drop posts on an idle chain again. A sender that was suspended, with both clocks behind, still tells too late a time.

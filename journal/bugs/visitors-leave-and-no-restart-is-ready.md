# After visitors left, no restarted node became ready

**Found by** an independent tester (a model), on real processes.

## How it showed

Six strangers joined five nodes for 15 s, and stopped. A node that then restarted stayed at `no_quorum`. `f7e2ce67` holds.

## Cause

The [rule against a cut-off minority](cut-off-minority-makes-a-node-ready.md) missed every dialable peer for an hour, however brief its stay.

## Fix

A visitor is a contact that the node saw arrive, that is no bootstrap node or producer, and that asked for no listed key's place in its start. Visitors that fall silent with no other contact are missed only for as long as they had stayed.

## Test

`TestVisitorsThatHaveLeftKeepNoRestartUnready` and the tester's script failed before. `TestLatecomersThatAreCutOffWithASignerAreNoVisitors` holds what must not change.

## Other options

None of these was built.

- Counting only listed nodes would make a minority with all the bootstrap nodes ready.
- A goodbye at a clean stop does nothing for visitors that crash or mean harm.
- Never missing visitors would overlook new sentries, whose validator nobody sees.

## Cost, and what is left

Visitors that outnumber the members still hold a restart up for as long as they stayed, up to an hour. They do so for the hour if they claim a listed key, if they were there when most members started, or while a member that left with them is silent.
To the others, those runs are the same as a partition that has cut off a standby. And new sentries that are cut off by themselves stop being missed after their stay.

## Visitors that stay for long

Visitors are missed only because a hidden producer may have gone with them. So they now do not count while every producer is known to be on this side.
That is so if its key is that of this node or of a contact that answers, or if a block has come that it published after the loss. A peer's claim to sign is not enough, since a standby in a minority makes it too.

`TestVisitorsThatStayedForMinutesKeepNoRestartUnready` and `TestVisitorsAreNotMissedOnceAHiddenProducerHasPublishedWithoutThem` failed before. `TestVisitorsThatTakeAHiddenProducerAlongAreMissed` holds what must not change.

The cost is that a standby which nobody has seen, and which is cut off with visitors alone, no longer holds up starts on its primary's side.

**Open:** while a producer is down, or is hidden and idle, visitors still count for as long as they stayed. The members get the same datagrams as when its sentry is among visitors that have been cut off.
`TestVisitorsKeepNoRestartUnreadyWhileAHiddenProducerIsIdle` is expected to fail.

A second reader (a model) found that this stands for a producer that is down. **Left to try** for an idle one: take a vote that its key has signed since the loss as proof, like a block, or have it sign a sign of life.

## Visitors in a node's first second

The tester's script still failed about one run in three. A node took note of the end of its start only at its next tick, and counted all who had come by then as members.
It now counts its members as the start ends. `TestNodesThatComeJustAfterAStartAreVisitors` failed before.

## A producer that had just been cut off

An independent tester (a model) suspected a fault in the rule for long stays, which only the test below has shown. A visitor became a producer, and was cut off with the other visitors. Until it was found silent, jurors took it to be on their side, and a restart among them got ready.
A juror must now have just heard it. `TestAVisitorThatHasBecomeAProducerIsMissedAsSoonAsItIsCutOff` failed before.

# After a step or slew of the clocks, CometBFT committed failed transactions twice, for hours

**Found by** a tester, a model, on real nodes. It was a regression of [dating blocks by their precommits](resend-through-peers-that-were-away.md): no release has it.

## How it showed

The validators' clocks were 5 s fast, and were corrected once. At any later drop of one link for 3 s, 46 to 76 of about 170 failed transactions were committed twice. One node whose clock was slewed by 4 s was enough. A step forward during a cut repeated 14 to 19 of 230. Two of five clocks that were always 5 s fast repeated 81 and 103 of 170, once a third validator had restarted.

## Cause

A peer's offer counts as a new submission if its block was decided before the offer left. Blocks were dated by the last commit that came in time.

- The standard for *in time* only ever rose. After a step back every commit was late, so the last timely one stayed, and every later block was dated too early by the step.
- After a step forward, the next timely commit made all earlier blocks older by the step.
- A validator whose clock is behind the block's time signs a millisecond after that time. Such a precommit is no reading of its clock.

## Fix

- If commits keep coming late for 2 s while the node does not lag and hears all its peers, they become the standard. The blocks of a cut come in a burst.
- Each block also gets a date when it comes, by the earlier commit that came soonest, and never later than its arrival. Both dates must lie before the offer. A step misleads only one of them.
- Precommits at a millisecond after the block's time are left out.

The first and third alone still repeated 19 of 232 under the step forward.
The first version did not ask about the peers. Another tester, a model, then cut an idle chain's sentry off twice: the second late block passed for a step back, and 3 or 4 of 8 resends were dropped. The last two blocks of one cut could do the same under a slow application, so a run begins only at the chain's newest commit. `TestClock_TwoCutsAreNoStepBack` and `TestClock_ASlowApplicationIsNoStepBack` have those.
With an application of 2.2 s a block, resends were still dropped. A log showed the cause: the last timely commit had waited 1.9 s, and so dated the missed block that much late. The date on arrival now goes by the soonest commit: `TestClock_ACommitThatWaitedDatesNoLaterOne`.
A third tester, a model, then replaced the validators. The soonest commit had no signer in common with the new ones, and 3 to 6 of 8 resends were dropped. The earlier of the two dates now counts: `TestClock_ASoonestCommitOfOtherValidatorsDatesNothing`.

## Test

`TestClock_AStepBackMisdatesNoLaterBlock`, `TestClock_AStepForwardMakesNoEarlierBlockOlder` and `TestClock_VotesAtTheBlocksTimeDateNothing` each fail without their part. `TestClock_ASlowCatchUpIsNoStepBack` has the other side. The tester's script repeats nothing in any of the four cases.

## Cost

Up to 65,536 dates, about 3 MB. A block that was missed in a cut during which the clocks stepped can be dated late, and a failed transaction that was sent again is then dropped, as in `dfdd41a6`.

## What is left

Until the new standard stands, the late commits cannot be told from the last ones of a cut on a chain that has halted. `TestClock_AStepBackMisdatesNoBlockAtAll` is expected to fail.

The third tester's script, with replaced validators on an idle chain, still dropped resends in 7 of 12 runs on a crowded machine. In a log of four such runs, the sentry had dated the missed blocks rightly in three, so there is another cause.
In each the missed block counted as timely, at 1.3 to 2.2 s late. It is not traced, and has no test. The build before the date by the soonest commit passed three runs of three, and `dfdd41a6` drops such resends too.

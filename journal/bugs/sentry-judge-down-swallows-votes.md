# A sentry whose judge was down swallowed its validator's votes

**Found by** an independent tester (a model), on real nodes.

## How it showed

With the only sentry's judge of votes failing for 40 s, every cast got 202 and reached nobody. The validator had no note.

## Cause

A sentry acks a handoff before it judges, and its validator has nobody else to ask.

## Fix

A sentry whose judge has failed for 10 s ignores its private peers' vote messages, like one that is cut off. They turn to another sentry, or refuse casts.

The sentry then gets no votes that would show whether the judge is still down. So the node repeats one item every 0.5 s until it is answered. That is one which the judge has answered before, if there is any, so that a vote on which it always fails cannot keep it down.

## Test

`TestCastsAreRefusedWhileTheOnlySentrysJudgeIsDown` and `TestAJudgeThatIsDownIsWatchedThoughNothingMoreIsAsked` failed without the fix.

## Sooner

That still lost the votes of the first 11.5 s, and more if votes were rare, since only new calls showed that the judge went on failing.
Now the node repeats an item from the first failure, and the sentry falls silent after 0.5 s without an answer. On real nodes, 88 accepted votes were lost where 520 had been.

The silent sentry still judges the votes that it is handed. Otherwise one vote on which a new judge fails would shut its validator out for good.

`TestOneItemShowsWithinASecondThatAJudgeFails` and `TestAVoteOnWhichASentrysJudgeFailsStopsNoLaterOne` hold these. A judge that fails gets two more calls a second.

## What is left

The casts of the first 2 s are accepted, or about 4.5 s if the judge hangs. They spread if it answers within their window, and else are counted. A sentry that dies loses 1.5 s of them in the same way.
The last option below [has since been built](../votes-sought.md), so they spread if it answers within 19 s.

That time could be shorter, but not zero. A cast without `wait` is answered before the sentry has seen the vote, so the judge can fail in between. The sentry may not relay what its judge has not accepted, and the validator may reach nobody else.

While the judge is down for longer than a vote lives, each way out breaks another promise:

| option | what it breaks |
| --- | --- |
| The sentry relays its validators' votes unjudged | A deferred vote is not relayed. That judge may be what stops a double vote. |
| Every cast behind one sentry waits for its verdict | A refused vote was never sent, but this one would spread if the judge came back in time. And a caller would cast one vote for each round trip and tick, on sound links too. |
| The validator signs the vote again later | Its ID and time, which the caller has been given. It could also arrive twice. |
| Nodes take older votes | The window, and only for as long as it is widened. |

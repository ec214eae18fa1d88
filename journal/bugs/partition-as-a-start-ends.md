# A node becomes ready in a partition that begins as its start ends

**Found by** the fixer of [the jury](ready-on-one-side-of-a-partition.md) (a model), by reading. Fixed up to the last call.

## How it shows

A juror vouched for the contacts that it had heard in the last 3 s. A partition that began in that time went unseen, and the other side could confirm a block before the start ended.
The last word of a juror on the other side stood too.

## Why some of it is beyond a fix

Take any run in which the node becomes ready. Cut the network just after the last datagram from the other side that played a part in that. The node's side gets the same datagrams until then, so it still becomes ready.
A shorter time would narrow the case to a few round trips, at the price of more pings and of false alarms on lossy links.

The node is then where it would be had the partition begun a moment after its start. Blocks from before the start are safe, since it has asked for those before the cut.

A second reader (a model) found that the proof stands, but only for the last round trips, and the test cuts a second before the end.

## Fix

A start that has no majority of its own ends with a last call. Its Digests say how long ago that was, and a juror is unsure until it has heard most of its contacts since. It pings them for that.
The start goes on once most of the jury are sure, or one sentry is. If every peer falls silent, it waits until one answers or it counts as cut off.

Being unsure only delays. The verdict still comes from the rule of 3 s, so a lossy link raises no new false alarm, and a juror that lies can add 4 s.
The call comes before the node remembers its peers, or a minority would be most of those that its next start knows.

## Two holes in this fix

An independent tester (a model) found them on real processes. Each test failed before.

| hole | fix | test |
| --- | --- | --- |
| A peer that took a silent juror's seat counted as sure, by an answer to a Digest that had no last call. | Only an answer that it gave as a juror counts. | `TestAPeerThatTakesASilentSampledPeersSeatMustAnswerTheLastCall` |
| With the whole jury gone, the answers of another starting node let the start end. | It waits for a ready peer, and begins again 10 s after the call. | `TestTwoStartsThatLoseTheirSampleDoNotEndOnEachOthersWord` |

After those two fixes the tester's script still failed once in 23 runs, and that run was not traced. Reading found a third way, whose timing fits: a new juror that had already called itself outnumbered was neither waited for nor heard.
It is now asked as a juror too. The first test's second case failed before that.

## Cost

Such a start takes two exchanges and a round of pings more. On real processes on a busy loopback, the median of ten restarts of a validator rose from 0.56 to 0.88 s.
A start that waited for six silent nodes took 9.3 to 10.2 s with either build. A juror pings each contact at most once a second for last calls, and any peer can ask it to. A start with a majority sends nothing new.
If most nodes die in a start's last 3 s, the node now needs `force-ready`, as it did if they died earlier.

## What is left

A partition can begin after the last call, while the node writes its memory or waits for a last push. It can also begin after a majority has answered, in the 5 s for which a start waits for the others.
A last call for such a start was not built: it has a whole quorum, and would lose it if those nodes then died. Peers of earlier releases are always sure.

## Test

`TestAPartitionThatBeginsAsAStartEndsKeepsTheNodeUnready`, `TestAStartThatLosesItsSampleInItsLastSecondWaitsForTheHeal` and `TestAValidatorWhoseSentryIsCutOffAsItsStartEndsIsNotReady` failed before.
On ten real processes, with a cut about a second before the end, the node was ready in the minority. Now it is not, and is ready 5 s after the heal (one run each).
`TestSampledPeersThatDieOrAreNeverSureDelayAStartOnlyForSeconds` holds the bound. `TestAPartitionThatBeginsAfterMostHaveAnsweredAStartKeepsTheNodeUnready` is expected to fail.

## Run again

A model rebuilt the scene that had failed once in 23 runs, on ten real processes. The starting node reaches four of its nine peers. Between 0.6 and 2.5 s before its start would end, it is cut off with one to three of those.
It stayed unready in all 96 runs. A build without the last call got ready in 8 of 8.

The first version of the script cut after 3 to 4.6 s, and passed over 90 runs that proved nothing: such a start takes 10 s, and the build without the last call passed too. The tester's own script was not at hand.

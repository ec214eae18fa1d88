# Peers kept to a fallen downlink for 15 s after it had recovered

**Found by** an independent tester (a model), on real nodes.

## How it showed

After two dips of its downlink, a node got as few as 11,330 of 40,000 votes on a sound link.

## Cause

A node revised its claimed rates once in 15 s, after a burst of four. A fall took the last token, and the rise waited for the next.

## Fix

A rise needs no token. Falls still do, so they bound how many rises there can be.

## Test

`TestContactsLearnOfEveryRecoveryAtOnce` failed without the fix.

## Cost

A round of pings for each second in which a rate grows by 1.4 times. [The figures](downlink-policer-with-a-small-burst.md#cost) cover this change too.

## A second cause

The case still failed in 4 of 27 runs on a busy machine. A developer (a model) logged each train and cut on real nodes.

Trains found 95 Mbit/s within 2 s of the recovery, but the limit of about 2 Mbit/s that the loss had set stayed for 5 to 14 s. It ended only if the trains' estimate had been within a quarter of it.
In two traces the last cut had gone further than that. In a third the dip was over before the trains agreed on it.
And it hardly grew with use, which takes two thirds of its rate: peers push at most 70% of an older claim, in lumps.

### Fix

A limit that withholds votes is ended on trial once a train has room for them. If it was a policer, the loss sets it again, and peers are told at once. Only trials that fail are rationed.

| attempt | real runs that failed | mean time of a block behind a policer, s |
| --- | --- | --- |
| none | 4 of 27 | 5.6 |
| two trials and then one a minute, and free ones whenever a train beats the estimate | 4 of 20, all in a third dip | 5.5 |
| **only failed trials count, and none is free** | 0 of 24 | 3.6 |

The last column is over 12 simulated minutes, in which 1,000 votes of 1 KB a second overflow a policer of 400 or 800 packets a second.
The 24 runs had a build that also counted trains towards a trial's bytes.

### Test

`TestALimitThatWithholdsVotesEndsWithItsBottleneck` failed without the fix. `TestAPolicerThatTrainsPassIsSeldomFloodedAgain` holds the ration.

### Cost

A round of pings for each trial, and for each cut by 1.4 times under such votes. Behind those policers a node gets 52% of the votes, where it got 53%.
Five of the 12 runs have a block of over 10 s, as before, but two of the five are others.

## A third cause

The case still failed in 2 of 38 runs on two busy cores. A developer (a model) logged each train, cut and trial of one. Both trials had been charged as failed, though neither had met a bottleneck, so the third dip's limit stayed for 7 s.

- The first was cut in the moment at which it began. A gap in a peer's counters shows only with its next datagram, so the dip's last losses came to light after the trial had started.
- The second had carried four fifths of its bytes when the next dip came.

A trial now ignores each flow's gap from before its start, and is charged only for the part that has not passed. `TestTrial_IsNotFailedByEarlierLosses` and `TestTrial_ThatANewDipCutsShortLeavesRoomForMore` failed before.
The cost is more trials behind a policer with a large burst: twice as many if that lets a second of the votes pass.

## A fourth cause

With that fix 3 of 16 runs failed, while the whole machine was busy. One was logged. The first train after the recovery was paced for the rate of the dip, and showed only 25 Mbit/s or more, which has no room for the votes.
The follow-ups were spent, and too few votes came to bring a train forward, so the next came 13 s later.

A train that beats such a limit, and leaves open whether the votes fit, is now followed by another within a second. `TestTrial_FollowsATrainThatWasTooSlowToTell` failed before. Six of six runs then passed, which is too few to show that the case is cured.
The two other failures had lost 2 and 3% of the votes, with the downlink's estimate right by the end. They were not traced.

## Found on the way, and open

Neither is traced, and no fix was tried.

- Those late blocks took up to 42 s, and now take up to 32. That was [mended later](../votes-groups-review.md#votes-beyond-a-policer).
- In the simulator, the voter of 4,000 votes of 1 KB a second can refuse over a third of its casts for 10 s and more after another node's dip. With no dip it refuses none.
  The counters show many votes with no echo, and sent again. `TestAVoterRefusesNothingOnceAnotherNodesDownlinkHasRecovered` is expected to fail.

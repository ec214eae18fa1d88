# Nodes with one key lost votes

**Found by** [the check of the clients' record](../record-check.md#twins-shut-each-other-out), run by an independent tester (a model).

## How it showed

In about one run of 20, one of two twins missed some votes. In the simulator, with eight of 12 nodes on one key, the worst node lacked 1.3 to 5.6% of them in four runs of six.

## Cause

A peer has one session for a key. A twin's poll drew only a Reset, and after the handshake another twin often took the session before the next poll or the want. That can go on for longer than a vote lives.

## Fix

A peer keeps the keys of a run that it displaces, and answers that run's vote messages. Recovery so works whoever has the session.
The displaced run is in no table and reaches no other service, so receipts and quorums still count a key once. It is still sent Resets, and takes its turn for the blocks.

All 12 simulated runs then delivered at least 99.95% of the votes at every node.

## Test

`TestNodesThatTakeEachOthersSessionsGetTheVotes` failed on each seed without the fix. `TestTheLastEightRunsOfAKeyAreHeardUntilItsSessionIsClosed` holds the bound.

## What is left

- Requests, streams and topics need the open session, and still fail at twins. A request names its peer by the key alone, so it cannot even say which twin it means. `TestAPeerKeepsASessionWithEachTwin` is expected to fail.
- Votes can be lost as before with over eight twins, behind sentries, and among peers of earlier releases.

## Cost

Up to seven more sets of keys for a peer, which only nodes with its key can cause. One that restarts at a new address leaves one until its session ends.

# Nodes that caught up outvoted the confirmed block

**Found by** the tester of sentries and streams (a model).

## How it showed

A large block was confirmed, and a small one of its number failed. Six nodes joined. All 36 joiners of six runs stood by the failed block, and the key then built on it.

## Cause

A node stands by the version that it saved first. For one that catches up, that was the smaller.

## Fix

Versions are saved in the order in which a peer lists them, while the earlier is being served. And in a poll, a node that made its version, or fetched both together, counts a quarter.

## Test

`TestAJoinerSavesFirstTheVersionThatItsPeersDid` and `TestNodesThatCaughtUpFromTheFailedSideDoNotOutvoteTheReplicas`.

## Other options, and wrong guesses

The order alone fails if the old primary is the first that joiners ask. Letting latecomers abstain would leave the choice to one liar once the first nodes have gone.

## Cost

A rival is saved later, by the time that the first version takes to fetch or to fail. Enough joiners that all copy the failed side can still outvote the rest.

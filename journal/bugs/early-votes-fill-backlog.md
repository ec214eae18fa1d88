# Votes that a stream never carries took up its backlog

**Found by** the tester of the clients (a model). Its script was lost, so this is what a unit test showed.

## How it showed

A plain stream was told that it had missed votes while it was no more than `VoteBacklog` behind, and the count took in votes that it would never have carried.

## Cause

The feed also holds the votes that were signed before the node started, for streams of the window. They counted towards every reader's backlog and `missed`.

## Fix

The feed counts the other votes apart.

## Test

`TestVotesFromBeforeTheStartTakeNoneOfAPlainReadersBacklog`.

## Cost

For a stalled reader, the feed can hold one window of votes more after a start.

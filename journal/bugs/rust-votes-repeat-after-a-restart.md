# The Rust client repeated votes for a slow reader

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

A program took 26 s over the `Missed` of a restart, and then got 36 votes again.

## Cause

IDs were forgotten by the program's clock, while the new connection's window waited in the socket.

## Fix

They are forgotten by signed time: once a vote has come that is 30 s younger. No vote that the node sends later can be older than that.

## Test

`ids_are_kept_for_as_long_as_their_votes_can_come`. The old table had no times, so the failure before is the acceptance script's, which now passes.

## Cost

It keeps 31 s of IDs, where it kept 25 to 50.

# Strangers kept a node from asking for a block that it had missed

**Found by** a review of the code (a model).

## How it showed

28 peers in nobody's table named false heads and left their Lists unanswered. A minute after an outage of 2 s the node still lacked a block that all its contacts held, and was ready.

## Cause

One producer had two unanswered Lists at a time, for all peers together. An honest claim lives 3 s, and was dropped before its turn.

## Fix

Chosen peers have their own slots. A List that a peer leaves unanswered while it is heard also widens them from 2 to 16, as an empty answer does, so a few hostile contacts cannot take them either.

## Test

`TestFalseHeadsOfStrangersDoNotKeepAMissedBlockAway`.

## Other options, and wrong guesses

Freeing a slot after 300 ms was proposed. On a slow link that would ask several peers for the same headers at each step.

## Cost

A start that hears from both kinds of peer may ask four for the same headers, where it asked two.

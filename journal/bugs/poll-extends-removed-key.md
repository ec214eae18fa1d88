# A minority of accomplices extended a removed key without limit

**Found by** the reviewer of the record (a model), by running the tests of `chain` on other seeds.

## How it showed

`TestWhatARemovedKeyGainsByAccomplicesIsBounded` failed on 2 of 12 seeds: 4 accomplices among 23 peers took a node past the ceiling. With 11 among 29, nodes took 55 blocks in a minute, long after the deadline.

## Cause

A former producer's history goes as far as most peers hold it. "Most" was of the peers that had just answered, which could be 3 of 4, or a start's first 8. Each node that believed them then counted as one more holder.

## Fix

Before a majority moves the end, every contact must have answered or been found silent. A start waits for that, for no longer than it waits for answers anyway.

## Test

`TestAccomplicesThatAreMostOfAPollAreNotMostPeers` and `TestAccomplicesThatAnswerAStartFirstAreNotMostPeers`. Shown in virtual time only.

## Other options, and wrong guesses

A first test cut the node off with the accomplices for 2 s. It still failed after the fix, because a peer counts as silent after under a second. That remains: accomplices that are most of the peers which a node can reach do extend the history on it.

## Cost

One Digest to each contact when a node lacks a former producer's last blocks, and about a second if a contact is dead.

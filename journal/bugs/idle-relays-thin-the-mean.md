# Relays that did no work were counted on to keep the mean

**Found by** the author of the scenario (a model), in the simulator.

## How it showed

In `hostile-short-slots` with beta 2, the relays' mean was 3.9 to 4.5 block sizes where 4 are allowed.

## Cause

The last hop's plan brings in members behind NAT until there are enough relays for the mean. It counted every reachable member as one, also the third that had gone mute and lost their scores.

## Fix

A relay counts by its score. At 300 nodes, seed 9103 and without votes, the worst block's mean falls from 4.26 to 3.50.

## Test

`TestRelaysThatDoNoWorkAreNotCountedOnToKeepTheMean`.

## Other options, and wrong guesses

Having relays also redirect sooner gave 3.42, which is not worth a second rule.

## Cost

In that run the p95 went from 0.520 to 0.538 s.

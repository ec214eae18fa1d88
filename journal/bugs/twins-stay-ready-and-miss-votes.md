# Nodes with one key missed votes in silence

**Found by** an independent tester (a model), on real nodes.

## How it showed

Of eight clones, up to three missed 90 to 300 of 4,500 votes. They passed every probe, and gave no `missed`.

## Cause

Peers keep one session for a key, so a twin can be left with none.

## Fix

Its readers get [`missed`](restart-on-a-full-link-loses-votes.md) once peers answer again. Until then it fails `/readyz`, from 5 s without an answer. [The loss itself](twins-shut-each-other-out.md) was mended later.

## Test

`TestATwinThatNoPeerAnswersIsNotHealthy` and `TestReadersAreToldOfEveryVoteThatTheirNodeGoesWithout`.

## Other options

Failing the probe on `duplicate_key` alone would let any two peers take a node out of service.

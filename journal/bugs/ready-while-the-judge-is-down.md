# A node whose judge was down passed its probe, and lost votes in silence

**Found by** an independent tester (a model), on real nodes.

## How it showed

The node delivered none of 200 votes in 20 s. `/readyz` answered 200, and no `missed` came.

## Cause

A failing judge gave only a note.

## Fix

`/readyz` asks the new `Node.Healthy`, which fails once a judge has done nothing but fail for 10 s. Votes that expire unjudged are `missed`.

## Test

`TestANodeWhoseJudgeIsDownFailsItsProbeAndTellsReadersButPublishes` and `TestAJudgeIsDownFromTenSecondsOfFailuresUntilItsNextAnswer`.

## Other options

Making the chain unready would let one vote on which every judge fails stop all publishing.

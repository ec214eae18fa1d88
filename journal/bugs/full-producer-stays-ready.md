# A producer that could save nothing said that it was ready

**Found by** the tester of the core (a model), and a model that tried a public bug report of another system here.

## How it showed

Every publish got 507 for 25 s while `/readyz` said 200.

## Cause

Only received blocks counted as failed saves.

## Fix

A refused own block begins a series, which makes the node unready after 10 s. An unready node takes no publish, so it probes the disk each second with a file. The probe is small until the refusals have gone on for 10 s, and then has the last block's size.

## Test

`TestAProducerThatCannotSaveItsOwnBlocksIsNotReady`, `TestOneBlockThatIsTooLargeLeavesAProducerReady`.

## Other options, and wrong guesses

Probing with the refused size from the first would let one large block keep a node unready that has room for the usual ones.

## Cost

Such a node answers 503 `not_ready` in place of 507, and takes no votes.

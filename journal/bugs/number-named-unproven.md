# A number was signed twice although a message had named it

**Found by** the developers' random schedules.

## How it showed

A producer with an empty disk got its only peer's Heads, the Record before them was lost, and the peer died.

## Cause

The unsigned head and the signed header travelled in separate datagrams.

## Fix

Heads carry the highest header of each listed producer for which the asker signs. A running standby names its keys too when it asks about one.

## Test

`TestAProducerKeepsANumberThatOnlyOneDatagramNamed`.

## Other options, and wrong guesses

Waiting for ever for an unproven claim would let any contact stop a producer.

## Cost

A field at the end of Heads: one byte, and about 250 for each key at a start. Older nodes count it in `skipped_fields`.

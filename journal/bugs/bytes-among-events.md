# Bytes were counted among events

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

`bytes_written_ahead` stood in `larkcast_events_total`.

## Cause

The metrics tell bytes by the suffix `_bytes`.

## Fix

It is `written_ahead_bytes`.

## Test

`TestEveryCounterIsDeclared` refuses any other name with that word.

## Cost

A query of the old name finds nothing.

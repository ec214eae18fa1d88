# A node that had stopped saving a producer's blocks raised no alert

**Found by** the tester of the operator's tools (a model), under a real Prometheus.

## How it showed

Two nodes at a producer's share of the disk saved none of its blocks for over 7 minutes. They were ready, with no failed save and a disk half full, and no alert was even pending.

## Cause

The alerts knew a full disk only by failed saves, and a block over its share is never tried. `LarkcastUnhealthy` also lacked `behind`, `producer_over_rate` and five other notes that need an operator.

## Fix

`LarkcastCannotSave` also fires on the notes `cannot_save` and `producer_over_share`, and `LarkcastUnhealthy` has the others. CI now runs the tests of the alerts.

## Test

The last case of `deploy/alerts_test.yml`.

## Other options, and wrong guesses

An alert on `larkcast_unconfirmed_blocks` was left out: a producer that publishes without waiting always has some.

## Cost

None.

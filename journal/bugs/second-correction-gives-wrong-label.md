# A moved reader got the rejected label as the correction

**Found by** the tester of an earlier fix, a model, on real processes.

## How it showed

A replacement labelled `wrong` was rejected, and then confirmed as `right`. A reader that moved to a node without a judge got `wrong`, as accepted. No release had this.

## Cause

Of two replacements with one body, the greater label counted as the later.

## Fix

The one that the node saved later does.

That still failed on a node that had saved them in the other order. So the position now names each replacement that came as `rejected`, among the 16 blocks that it has had.
For that reader any node treats that header as rejected.

## Test

`TestOfTwoReplacementsTheLaterLabelIsTheCorrection`. Its case `saved first` failed without the second part.

## Cost

Four bytes in the position for each rejected replacement, as for an accepted one.

# A moved reader got the rejected label as the correction

**Found by** the tester of an earlier fix, a model, on real processes.

## How it showed

A replacement labelled `wrong` was rejected, and then confirmed as `right`. A reader that moved to a node without a judge got `wrong`, as accepted. No release had this.

## Cause

Of two replacements with one body, the greater label counted as the later.

## Fix

The one that the node saved later does.

**Still open** on a node that has saved them in the other order. The position would have to name the header that was rejected, which is left to try.

## Test

`TestOfTwoReplacementsTheLaterLabelIsTheCorrection`. Its case `saved first` is expected to fail.

## Cost

None.

# A moved reader got the rejected label as the correction

**Found by** the tester of an earlier fix, a model, on real processes.

## How it showed

A replacement labelled `wrong` was rejected, and then confirmed as `right`. A reader that moved to a node without a judge got `wrong`, as accepted. No release had this.

## Cause

Of two replacements with one body, the greater label counted as the later.

## Fix

The one that the node saved later does.

That still failed on a node that had saved them in the other order. So the position now names each replacement that came as `rejected`, among the 16 blocks that it has had.
For that reader any node treats that header as rejected, beside another replacement.

At first it did so beside the original too, and a tester (a model) got the replaced label as the correction (`TestAnOriginalLabelIsNoCorrectionOfItsRejectedReplacement`).

**Open, and new with this fix:** if a judge rejects both replacements and its reader had the later, the reader gets the earlier label on a node without that judge (`TestAnEarlierReplacementIsNoCorrectionOfARejectedOne`).
Headers do not say which replacement is the later, so the node and the position are the same as in the case that was fixed. We kept the fix, since before it a reader missed the only label that its judge accepts.

## Test

`TestOfTwoReplacementsTheLaterLabelIsTheCorrection`. Its case `saved first` failed without the second part.

## Cost

Four bytes in the position for each rejected replacement, as for an accepted one.

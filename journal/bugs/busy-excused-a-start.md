# The checker excused a start whose holder had answered Busy

**Found by** the study of the checker's excuses (a model).

## How it showed

32 of 3,411 starts excused as `not_served` got ready while an honest holder in reach refused them. Nearly all the rest lacked blocks that nobody had any more, which hid those.

## Cause

Any refusal counted as a cause for slow service, although the product's own budget gave it.

## Fix

A refusal is no excuse, and is no longer recorded. Blocks that no disk has are tallied as `gone`. The causes of the refusals are in `poll-believed-too-long` and `gaps-in-a-stripe`.

## Test

`TestSlowServiceExcusesOnlyItsHolderAndItsTime`, whose stories of a refusal now have a partition, or no excuse. In 400 small schedules `not_served` is 0.09% of the starts that lacked a block, and `gone` 23.8%.

## Other options, and wrong guesses

None.

## Cost

None.

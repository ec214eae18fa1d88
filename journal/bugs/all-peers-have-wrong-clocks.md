# A voter refuses casts while all its peers have wrong clocks (open: nobody can take them)

**Found by** the random schedules, as 1170v.

## How it showed

In a network of three, the clocks of two nodes were 26 hours behind from 8.8 to 18.3 s. The third refused 384 casts, all between 11.0 and 16.4 s. The checker says that it had no cause to.

## Cause

Both peers must drop votes that are outside their window, so they declined every handoff. The voter's credit ran out. It counted the 573 votes that did not spread in the run.

## Fix

None in the node. A vote that it accepted then could reach nobody, and a node is to refuse what it cannot spread. It is the checker's rule that does not know this cause, and it was left as it is.

## Test

1170v in `TestSchedulesThatAreStillOpen`.

## Cost

None.

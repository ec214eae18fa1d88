# Drafts wait on a node that cannot keep up with its key's other node

**Found by** the random schedule 67287, traced by a model. **Open.**

## How it showed

A key moved away from a node whose syncs took 0.5 s, and went on publishing. A draft that was left behind was confirmed after 22 s, once the disk had recovered.

## Cause

Each new header from the other node makes this one ask its peers and catch up before it signs. It never has caught up.

## Attempts

| attempt | result |
| --- | --- |
| Stop waiting once the history reaches the number that the peers' answers named | The schedule passed, but that also skips the siblings below that number, of which a draft may be a retry. |
| The same, with those siblings | Confirmed after 14.5 s, and the block reached its peers 11.7 s after it was signed. So the first pass was luck. |
| That, and no further question for a draft that has waited for one | The same. |

The node syncs a request's ID before it signs, and may not use a number that it has meanwhile been shown. So it loses each race against a node that publishes faster than it syncs.
Nothing is lost, and a draft with a patience is refused when that ends.

## Test

`TestSchedulesThatAreStillOpen` expects the schedule to fail.

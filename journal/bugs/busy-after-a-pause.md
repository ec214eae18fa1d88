# A node that woke from a pause answered `busy`

**Found by** the audit, in a network of five under random faults.

## How it showed

A node was frozen for 4.4 s. On waking it answered a publish with 429 `busy`, where a node that is not ready owes 503 `not_ready`. A client would have tried that node again, and not a standby.

## Cause

The draft waited behind another, and its patience ended during the pause. Queued drafts were refused for that before anything asked whether the key may publish at all. The audit kept no record of that run, so I worked this out from its times, and a test bore it out.

## Fix

Such a draft gets the reason why its key cannot publish, if there is one.

## Test

`TestADraftWhosePatienceEndsInAPauseIsToldThatTheNodeIsNotReady`.

## Other options, and wrong guesses

My first thought was that the audit had not learnt of `busy` for a `wait` that has passed. I left its check as it is. A pause of 1 to 3 s does not make a node unready, so it can still rightly give `busy`, which the audit would report.

## Cost

None.

# A voter hung when its only sentry stopped

**Found by** the tester of the record (a model).

## How it showed

A validator cast 400 votes a second, and its only sentry got SIGTERM. It then answered nothing, and did not stop on SIGTERM.

## Cause

On an uplink that it takes to be short, a voter tries votes again with no pause. With no peer left, each try led to the next at the same instant, so the event loop never went on.

## Fix

Votes for which there is no peer always wait.

## Test

`TestAVoterOnAShortUplinkWaitsWhenItsLastPeerHasLeft`, with and without sentries, and the tester's script on real processes.

Every other timer of the core was then read for the same mistake, and none has it. Each waits for a time above zero, or uses something up at each turn: a try, a dial, a step of a lookup, or the uplink's time.
The outbox's other second tries are safe because a send is charged to the uplink. This one sent nothing.

## Cost

None.

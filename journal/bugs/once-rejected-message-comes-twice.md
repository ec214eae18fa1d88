# A message that was rejected and then posted came twice

**Found by** an independent tester (a model).

## How it showed

A reader got it twice in 24 s.

## Cause

The node forgot a message two minutes after its first verdict, though it had been accepted since.

## Fix

A changed verdict is a new sighting, and a sighting's end forgets only its own verdict. The bound of 200,000 counts sightings.

## Test

`TestAPostIsRememberedForItsOwnTimeAfterARejection`.

## Cost

None.

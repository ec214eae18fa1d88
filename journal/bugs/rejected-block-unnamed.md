# One key's rejected blocks hid another's from the status

**Found by** the tester of the Go API (a model).

## How it showed

Judges rejected one block of key A and then nine of key B. No note named A, though its stream waited, and B's notes named blocks 2 to 9, though it waited at block 1.

## Cause

The status named the latest 8 rejected headers of all producers together. Deferred blocks had the same fault.

## Fix

`declined.go` keeps each producer's lowest rejected headers, and the status names one block for each producer and verdict: the first that its stream has not passed. It names up to 64 producers.

## Test

`TestTheStatusNamesEachProducersFirstDeclinedBlock`, for both verdicts.

## Other options, and wrong guesses

Keeping only the lowest header would leave the stream waiting unnamed at the second, once the first is replaced, since the application is not asked about it again.

## Cost

Up to 64 headers for each producer that has rejected blocks.

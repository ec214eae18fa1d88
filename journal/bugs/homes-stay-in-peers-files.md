# A node behind NAT stayed in every `peers` file

**Found by** a tester (a model), as a lead.

## How it showed

A node that had lost its store needed a majority of a list that held nodes which it cannot dial.

## Cause

A home gets into the file while it cannot yet tell that it is behind NAT. From then on each run copied the address from the last run's file, for as long as the two had a session.

## Fix

The address is copied only while the peer is dialable, or in the first 5 s of its session.

## Test

`TestAPeerThatIsBehindNATIsNotRememberedFromRunToRun`.

## Other options, and wrong guesses

In a network of about ten nodes a home may never find out, and is remembered by design.

## Cost

None.

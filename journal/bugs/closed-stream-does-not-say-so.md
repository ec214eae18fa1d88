# A closed stream did not always say so

**Found by** an independent tester (a model), on real processes.

## How it showed

After Close, Read repeated `io.EOF` or `ErrAborted`, and SetDeadline returned nil. TCP gives `net.ErrClosed`.

## Cause

They left it to quic-go, which keeps a stream's first end.

## Fix

The stream notes that it is closed, and those calls look at that first.

## Test

`TestAClosedStreamSaysSoWhateverItSaidBefore`.

## Cost

None.

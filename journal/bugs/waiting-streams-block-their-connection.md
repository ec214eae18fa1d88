# Two waiting streams blocked their connection

**Found by** an independent tester (a model).

## How it showed

A caller read 16 MiB of each of two streams and let them wait. The third dial failed with `ErrUnreachable`.

## Cause

A stream's window grew to half of its connection's.

## Fix

The connection's window covers the largest windows of all 16 streams, and those are 512 KiB. The budgets for growing windows are gone, with their test. The meter alone bounds the memory.

## Test

`TestStreamsThatWereReadFastAndNowWaitHoldUpNoOther`.

## Other options

quic-go has no way to refuse a stream's growth. A second connection would not free a stream that is open already.

## Cost

One stream carries at most 512 KiB a round trip, where it had 2 MiB: about 100 Mbit/s at 40 ms, by arithmetic.
Over 32 such full streams from one origin, or 128 in all, now reach the limit on memory, which closes a connection. Before, they hung.

# Two nodes took each other's TCP connection

**Found by** the schedule `502000013vrlstxu`, and [traced](../fresh-schedules.md) by a model.

## How it showed

A bootstrap node without UDP had only callers, to which it hands no work. It sent each a copy of its blocks, and exceeded the limit on the mean.

## Cause

A caller was known only by its passing port. So each end took the other's listed address for unconnected, and dialed it.

## Fix

A contact keeps its listening address when it calls. The end that lacks UDP calls its callers back there, and the other end no longer calls it by TCP while it answers.
The first try made only the dials to bootstrap nodes yield. Other dials then took the session every 3 s, so the rule is where the transport is chosen.

A caller's claimed address counts only on its own host, so it cannot have a third party called. Only an address at which the session has been stops calls, so it cannot shield a neighbour on its host from them.

## Test

`TestLostUDP_BootstrapNodeCallsItsCallersBack`, which failed before. The schedule passes.

## Cost

One more handshake for such a pair. Beside `dfdd41a6`, which does not yield, a session can still change ends once in 10 s.

# Idle connections kept a node from saving blocks

**Found by** earlier testers (models).

## How it showed

Under `ulimit -n 1024`, a monitor that leaked 1,020 connections to the metrics port, which needs no token, used up the process's descriptors. The store could not begin a segment, and the Unix socket accepted nobody.

## Cause

Each of up to three listeners allowed 1,024 connections, whatever the process might open.

## Fix

The limit of each listener is derived from `RLIMIT_NOFILE`: 128 descriptors are the node's, and a connection counts as two, since reading a block opens its segment. A process with too few for one connection says so at the start.

## Test

`TestConnectionsLeaveTheNodeItsDescriptors` in `cmd/larkcast`. Before, its publish got no answer in 20 s.

## Other options, and wrong guesses

A lower limit alone makes the port easier to hold shut, so it needs [stalled-body](stalled-body.md)'s eviction. Raising the limit is no way out: Go already raises the soft limit to the hard one.

## Cost

With `ulimit -n 1024` and all three listeners, each takes 149 connections. From 6,272 on nothing changes.

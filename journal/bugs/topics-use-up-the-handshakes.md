# Requests were refused when their origin had used up its handshakes

**Found by** the clients' record, in one run of about 30.

## How it showed

Long after the faults, one of two nodes with the same `node.key` got `peer_busy` from three peers. None of those requests reached a program.

## Cause

This is inferred, since the record has no counters, and the run did not repeat. Such twins lose their connections whenever one takes the other's session.
Each of their topics then dials a peer up to four times a second, which is all that the origin may. A request that needed a connection was refused at once.
The topics of one node can do the same to a peer that has left them and is still listed.

## Fix

A refused handshake is tried again every 100 ms, for 5 s. Those of topics are not, so they give way.

## Test

`TestARequestGetsThroughThoughTopicsUseUpTheOriginsHandshakes`.

## Cost

A peer that refuses all handshakes gives `peer_busy` after 5 s, and not at once.

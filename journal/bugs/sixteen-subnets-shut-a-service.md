# Sixteen subnets could shut a service

**Found by** an independent tester (a model).

## How it showed

It was a stated limit of the threat model.

## Cause

Each could have eight of the 128 handshakes, and four of a service's 64 records.

## Fix

In part. Half of the places and of the rate for handshakes are kept for origins that have one at a time and one a second. Among a service's records, the origin with the most gives way.
It now takes about 50 subnets for the handshakes, and 64 for the records.

**Still open:** that many can. Keys are free, so a subnet is all that tells an honest stranger from a flood. Places kept for listed keys would protect only those, and would have to be kept in every service too. They were not built.

A later try divides the kept rate among all origins that ask. With handshakes that end, 1,000 origins that ask without pause then shut nobody out (`TestHundredsOfOriginsLeaveSomeOfTheRateOfHandshakes`). That was kept.
It failed for handshakes that stall: 80 origins take all places, and 70 do not. quic-go has no way to end one before its timeout, and a place for all that the rate admits in that time would be over 1,200.
Beyond that, 128 origins can hold all 128 connections. No rule ends this: each of them does just what an honest caller does, so any bounded number of places is filled by as many origins.

## Test

`TestDozensOfOriginsLeaveAHandshakeForAnother` and `TestTheOriginWithTheMostRecordsOfAServiceGivesWay`. `TestHundredsOfOriginsLeaveAHandshakeForAnother` is expected to fail.

## Cost

Origins that dial in bursts share 50 handshakes a second, where they had 100.

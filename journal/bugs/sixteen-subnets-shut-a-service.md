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

## Test

`TestDozensOfOriginsLeaveAHandshakeForAnother` and `TestTheOriginWithTheMostRecordsOfAServiceGivesWay`. `TestHundredsOfOriginsLeaveAHandshakeForAnother` is expected to fail.

## Cost

Origins that dial in bursts share 50 handshakes a second, where they had 100.

# Subscribers behind NAT in one subnet missed messages

**Found by** an independent tester (a model), on real processes.

## How it showed

Sixteen subscribers behind NAT in one /24 had one reachable subscriber. Four had no link at a time, and five or six lost 2 to 32% of the messages, with no note.

## Cause

A subscriber refused an origin's ninth link though 48 places were free. Only a node behind sentries said that it had no link.

## Fix

An origin may use free places. Once all are taken, the origin that has the most gives way first, down to 8. Any subscriber that nobody can dial has the note `no_subscriber` while it has no link.

## Test

`AnOriginUsesFreePlacesAndGivesThemBack` and `ASubscriberBehindNATSaysThatItHasNoLink` failed without the fix.
`IdleStrangersGiveWayToUsefulLinks` no longer demands that the ninth link be refused at once. Its final count is unchanged.

## Cost

One subnet can make a node with free places send it 56 copies of a message, where that took seven subnets. A topic's only subscriber has the note if it is behind NAT.

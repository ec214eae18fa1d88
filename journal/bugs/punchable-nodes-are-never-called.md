# A deserted node did not call those that were named as punchable

**Found by** the random schedules 151201166v and 151200614v.

## How it showed

A joiner's only peer named the producer as a node behind NAT, and went away. The joiner stayed ready and got no blocks. Likewise two joiners never called a node that had been down when they heard of it.

## Cause

Such addresses were not kept, for fear that they would crowd out dialable ones. And a node with one silent contact of two was not deserted.

## Fix

They are taken while the node has under eight addresses, and are the first to go. With under eight contacts that answer, a node is deserted if as many are silent.

## Test

`TestSchedulesOfFewNodesThatWereOnceReadyAndBehind`, and `TestPunchableNodesCrowdOutNoDialableKnownNode`.

## Cost

In a small network a deserted node sends its two Hellos a round to up to eight more addresses. Keeping up to 128 was tried first. It moved the timing of 17790fb, with 29 nodes, into a known fault, and most such calls are in vain.

## Other options, and what is left

[One related fault](joiners-whose-only-peer-dies.md) has since been fixed. Another is open, and its test is expected to fail.

`TestTwoNodesThatArePartedFromALargeNetworkFindEachOther`: neither has the other's address. Every node would have to know all.

A node can call only an address that it has, and nobody is left to introduce the two. Any pair may be the one that is parted, so in each pair one must know the other.
Among 10,000 nodes that is 5,000 addresses each on average, kept current through churn. A deserted node would call them all, and anybody can name an address to it. That would make each outage a flood, so it was not built.

A second reader (a model) could not break this argument.

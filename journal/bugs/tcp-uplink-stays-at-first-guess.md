# The uplink stayed at its first guess on TCP

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

The only reachable node served ten members on TCP at 20 Mbit/s, and blocks took 16 to 19 s. A voter on TCP had 38% of its casts refused at 32 Mbit/s. All links carried gigabits.

## Cause

Trains pass over peers on TCP. The probes that take their place ran only if the node itself was on TCP, and only behind pushed blocks.

## Fix

The probes follow data of every class. Both directions are measured through the connections while no contact has UDP, or no more do than the node has called by TCP.
The tester proposed "whenever most bytes go by TCP". That was not built: slow callers could then cut the rate of a relay whose trains work.
A cut now needs probes to three peers or to most contacts, since one peer that catches up or streams may be the slow end.

## Test

`TestTCPCallersAloneShowTheUplink` and `TestTCPVotesAloneShowTheUplink`, which stayed at 20 Mbit/s before.
Both acceptance scripts pass, in one run each: the median block takes 0.6 s, and all 5,000 casts are accepted.

## Cost

Sixteen small probes for each 256 KiB or more of votes, repair, catch-up and streams on such a node. Nothing changes on the wire.
A node whose contacts are all callers takes its rate from them, so if most are slow, the fast ones wait too. With one contact on UDP it goes by trains to that one, as before.

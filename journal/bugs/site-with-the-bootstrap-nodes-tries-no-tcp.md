# A site with most of the nodes and the bootstrap nodes tried no TCP

**Found by** a model, in virtual time, while it looked for the half minute that a loss of UDP was said to take.

## How it showed

Seven of eleven nodes lost UDP at their edge, and could call out but not be called. The first nodes were among them. They got no block from outside for two minutes, when the test gave up.
Where such a site did call, or was called, its status had no note. A single node, or a small site, had blocks again after 2 to 8 s.

A wiped node without UDP whose bootstrap nodes were down was called only by UDP, and so never (`502100009vrlstxuw`).

## Cause

A silent contact was called by TCP only [if half of all were silent](site-without-udp-tries-no-tcp.md), or [it was a bootstrap node](large-site-tries-no-tcp.md). So was a lost address. The note needed most peers to answer only by TCP.

## Fix

Both conditions on half of the peers are gone. Any dialable contact that has missed three pings is dialed, two a second, and by TCP with the second Hello. So are lost addresses: one a second, or all on a node with few sessions.
The note `no_udp` also shows when contacts that claim to be dialable have been on TCP for 10 s.

A congested node does not flee for it. Five datagrams in a row must be lost before TCP is even tried, a session that moves is tried on UDP again at once, and the rule for leaving UDP is unchanged.

## Test

`TestLostUDP_BlocksComeWithinTenSeconds`, of whose six cases three failed before, and `TestLostUDP_WipedNodeIsCalledByTCP`. In 24 runs of eight shapes, with up to 31 nodes, the slowest block took 3.5 s. The note can take 25 s.

On real nodes the slowest block took 2.3 s for one node, 2.5 s for nine of 19, and 2.9 s for nine of 13 with the bootstrap nodes. All had the note.
No node left UDP in a minute with 30% loss each way, with a downlink that it only just kept up on, or while it was stopped for nine tenths of the time.

## Cost

A node that dies gets three Hellos and a SYN from each peer that finds it silent. For ten minutes after that, each of them sends up to one SYN a second, or one for each lost address in 2.5 s if it has under eight sessions.

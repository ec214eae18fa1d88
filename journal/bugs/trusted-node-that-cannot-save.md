# A trusted node that could not save kept its place

**Found by** the feature's author, as a limit, and shown on real processes by a tester. Both are models.

## How it showed

Two of three trusted nodes had full disks. They said `cannot_save` and were not ready, and every other node went on keeping its two sessions as before.
In the simulator, a victim's contacts and one of its two trusted nodes then said that there was nothing new. It got no block for 25 s, and later ones up to 6 s late.

## Cause

A place went to whoever answered pings. A node that cannot save answers them, and has no blocks to give.

## Fix

The chain notes on the peer whether its last Heads said ready. A listed node that is not ready stays kept, so that its recovery is seen, and takes none of the two places.
That also covers one that is catching up on an empty disk, is cut off, or has a judge that is down. With that alone the victim waited 11 s once, since a full node stays ready until it has been behind for 10 s.
So Heads also says at once that the disk has refused its last blocks. The victim then waits 2 s at most.

Dropping the session was not tried: nothing would then show when the node is ready again.

## Test

`TestAnEclipsedNodeGetsPastATrustedNodeThatCannotSave`. Its first version compared only the counts at the end, and passed without the fix. Its second asked for the promised 10 s, which the first fix did not give, and was loosened to 15 s.
A second reader (a model) put the 10 s back, and added the flag.

## Cost

While a listed node is not ready, each of its callers keeps one more session. A hostile one can cause that at will, as it can by silence. With all of them unready each has every node as a caller, which its 16,384 places allow for.
A trusted node whose judge rejects blocks stays ready, and keeps its place.

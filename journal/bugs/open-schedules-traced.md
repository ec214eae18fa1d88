# Schedules that were listed as not traced

**Found by** the random schedules of the simulator.

Those with a fix have their own pages. `open_test.go` gives the cause of each that still fails. The ones below pass or fail
by chance, as other changes shift their timing. **None of them is fixed.**

| schedule | cause |
| --- | --- |
| 99300774f | The only holder has a downlink of 2 Mbit/s, in which requests wait for up to a second. The asker takes that for a queue of its own making, and cuts its window to 16 shreds. |
| 99300846f, 66000199f | A node with an old or empty disk knows only a peer that is down or cut off. The holders joined while it was away, and do not know its address. The checker takes the blocks to be in reach. |
| 99300450f, 66000035f, 66000284f | A start goes on while the node fetches blocks that it lacks, from a greedy producer whose uplink is full. The checker says that it lacks nothing. |
| 81h | As 139h: a standby signs later slots, and takes the key's turns under a tight rate limit. |
| 66000160f | Twenty-one wiped nodes fetch from few holders, of which some corrupt. The honest one runs out of budget, and only it has the last gaps. |

I tried no fix for the starts that wait too long (these, 2028, 99100468 and 569h). In each the node waits for a block that a peer names, and a shorter wait could make it ready without one.

99100468 now passes by timing alone. Its cause stands: a producer corrupts its own blocks, and one that it pushes during a start is given 5 s of its own.

# After a catch-up from one holder, disks of the documented size filled

**Found by** a tester (a model), on real nodes whose stored clocks were advanced. No release had it.

## How it showed

In a network of two, the producer lost its store once. With room for 110 minutes of blocks, where the manual asks for 90, it could not publish from minute 150 to 190. Room for 140 failed too, and so did three nodes of which one was down.

## Cause

A [fix for false ages](false-age-skips-a-live-block.md#an-attempt-that-failed) made such a backlog young, and relied on a full node dropping it. By the tester's reading, a node judges that only from peers that are ahead of it, which a producer never has. Joiners also inherited the lowered age.

## Fix

That change is undone. It broke an ordinary recovery, and the bug that it fixed needs a liar.

## Test

`TestATrueAgeIsKeptThoughOnlyOnePeerHasTheBlock` fails with the change, which had altered it. It is as strict as before again.

# A slow uplink with jitter is underrated (open)

**Found by** a tester (a model), on real processes.

With 0 to 60 ms of jitter, a producer's 10 Mbit/s read as 7.2 to 7.9, and did not rise again. At half load its blocks took 13 to 19 s, against 2.1 s without jitter.
That happened in 9 runs of 9 at `0f7feb3c`, and in 6 of 9 at `079d1b1d`. At 4 Mbit/s with 30 ms it was 4 of 5 and 0 of 5.
So [the fix for reordering](reordering-collapses-the-link.md) seems to make it likelier. That stays, since the bug that it fixed took 50 s and lost votes.

**An attempt.** [The tester's patch](../alternatives/slow-uplink-under-jitter.patch) left 2 runs of 8 late, at worst 12 s. It has not been through the fault suite.

**Test.** None yet.

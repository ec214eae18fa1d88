# Two readers kept each other from their gaps

**Found by** the [schedules of theft](../theft-schedules.md) (seeds 11, 104, 122 and 275).

**How it showed.** Two streams waited for good at two expired blocks of which the only holder had just the headers.

**Cause.** The search took the offer for one that the node itself puts off, and yielded every 10 s. Each turn began the minute of waiting for the body again. The first guess was a deadline in the checker that was too short.

**Fix.** A search does not yield while the body is being sought.

**Cost.** Another stream of that producer waits up to a minute for its search.

**Test.** `TestSealsThroughRandomFaults/seed=11`. A directed test did not show it.

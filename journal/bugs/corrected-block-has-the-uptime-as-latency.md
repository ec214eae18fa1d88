# A corrected block's latency was the node's uptime

**Found by** a tester (a model), with the acceptance script `corrected-block-has-the-uptime-as-latency`. `dfdd41a6` has it too.

**How it showed.** For about one correction in 50, some node's event had a `latency_s` of 39 to 106 s.

**Cause.** The fetch of a passed block's body has no trace, so it was timed from the node's start. Latencies are kept by number and hash, which the correction shares.

**Fix.** Such a body is not timed.

**Cost.** None.

**Test.** `TestTiming_TheBodyOfAPassedBlockGivesNoAge` failed before.

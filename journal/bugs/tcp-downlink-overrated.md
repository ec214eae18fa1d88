# A downlink on TCP was overrated many times

**Found by** a tester (a model), on real nodes: the estimate was 8 to 30 times a shaped link.

**Cause.** One prompt probe doubled the rate if the bytes of its round trip were half of that. Over a millisecond those are a shaper's burst, and after a loss they are what TCP had held back.

**Fix.** The rate goes to a multiple of what arrived over 50 ms at least, and after a cut over the 0.2 s since the probe before. A member on 25 Mbit/s, with 80 ms and 0.5% loss, now has 28 to 41, and had up to 117.

**Test.** `TestTCPDownlink_BurstDoesNotRaiseIt`, which gave 1,600 Mbit/s before.

**Cost.** Blocks of 1.5 MB raise the estimate to 480 Mbit/s at most. A node with one or two senders may never see a late probe, since those hold their data back, so it keeps the first guess. Its blocks were in time.

# Behind a flood guard with a small burst, blocks are late

**Found by** the tester of an earlier fix, a model, on real processes. **Open:** no fix has been tried.

With a burst of 500 packets, up to half of 20 blocks took over 10 s, and one 35 s. That began with `71196237`, which ends a guard's first limit when it stays full. Catching up after the bar probably does just that, so the guard trips again. It is not traced.

With bursts of 200 to 300 the node got at most 3 of 20 blocks and a fifth of the votes, before that commit too.

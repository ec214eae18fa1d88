# A push that had queued was awaited for seconds after it had ended

**Found by** a developer (a model), in `TestOverloadReachesTheCallerAndTheLinksStayFull`.

**How it showed.** In an overload a node had 86% of a block, and its peers had all of it. It asked for the rest only 4 s later.

**Cause.** 250 ms of silence end a push. But one that had waited behind another block always got the last hop's planned time, which was 3.9 s there.

**Fix.** One rule for both. A wait only moves the times from which the silence and the planned time count.

**Test.** `TestSilenceEndsAPushThatHasQueued`.

**Cost.** None. Over eight seeds of `overload` the slowest block takes 2.3 to 2.7 s, from 2.1 to 5.3.

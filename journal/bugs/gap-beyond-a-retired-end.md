# Streams gave a gap for blocks beyond a retired end

**Found by** an independent tester (a model), on real processes.

A key with 12 blocks was retired at 10. Once the blocks had expired, a reader that had all 10 got a gap for 11 and 12.

Its node had rightly refused those two. It then moved its base to where its peers' histories began, which was after them.

**Fix.** Peers' word moves no base past a retired end, and shows no evicted blocks there.

**Test.** `TestNoGapGoesBeyondARetiredEnd`.

**Cost.** None.

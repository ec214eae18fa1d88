# Two replaced trusted nodes kept a seal from a follower

**Found by** a tester (a model), with the acceptance script `replaced-trusted-nodes-keep-a-seal-from-a-node`.

**How it showed.** A follower with the old list kept its sessions with two nodes that no longer listed themselves. It never followed a seal.

**Cause.** Nothing followed from a question that was left unanswered.

**Fix.** A kept node that gives no answer in 5 s has all asked.

**Cost.** When a trusted node dies, its callers ask the others once or twice more.

**Test.** `TestTrustedList_SealPassesSilentKeptNodes`.

# A start hung while a sealing node was down

**Found by** a tester (a model), with the acceptance script `start-hangs-while-a-sealing-node-is-down`.

**How it showed.** With a fact that only a silent trusted node could decide, starts took from 10 s to minutes.

**Cause.** The wait lasted until most had sent no page for 5 s. Each routine poll counted as one, and polls come every 5 s.

**Fix.** Only a part of a node's first answer renews it, and only if that changes a state.

**Cost.** Nothing.

**Test.** `TestTrustedList_PollsRenewNoWait`.

# Prompt answers renewed the wait of slow ones

**Found by** a model, in CI's random schedule 1527, once the lab recorded readiness exactly.

**How it showed.** A node was unready for 0.1 s, though it lacked nothing that was in reach.

**Cause.** Most nodes were paused until 8.1 s, so their answers had waited 0.6 s. A node [allows for such a wait](deep-queue-hides-a-lag.md) for 10 s, by going by the age of the blocks that it awaits.
It noted the median of five peers' waits at every answer. The slow answers stayed that median until 10.5 s, so two prompt ones dated the wait anew.
At 20.5 s a block whose producer had died in mid-push was 7.9 s old, and the wait of 12.4 s before still counted.

**Fix.** An answer shows no longer a wait than its own. The 10 s thus run from the last slow answer, as the protocol's page says.

**Cost.** None. Behind a queue that stays full, answers stay slow.

**What remains.** A node cannot tell paused peers from a queue. If such a block turns 8 s old within 10 s of their pause, the node is still unready until that wait has expired. That is listed under `briefly-unready`.
`603002153` fits it: three peers were paused until 2.6 s before, and the node was unready 44 ms after it heard of blocks from beyond a partition.
Counting a block only from when it was heard of would leave a node behind a real queue ready for too long. **Left to try:** the peer knows how long a Digest waited in its socket, and can say so in a new field of its Heads.

**Test.** `TestDelayIsNotRenewedByPromptAnswers`.

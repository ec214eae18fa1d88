# A checkpoint past a seal hid the history

**Found by** a tester (a model), with the acceptance script `checkpoint-past-a-seal-hides-the-history`.

**How it showed.** A node that began at a peer's checkpoint, which named a thief's block, was ready with none of the key's blocks and gave no gap.

**Cause.** The header that would decide the checkpoint was beyond the end, and so ignored. Even once the position was set aside, its two numbers took the place of every List.

**Fix.** A position above the end is set aside at once. One that is set aside adds its numbers to a List. A header that the node does not take can still move a base that peers agree on.

**Cost.** The node fetches that key's whole retained history, and a stream without a cursor hands it over. To begin at the end instead would skip true blocks if the checkpoint lay on a thief's fork.

**Test.** `TestSealBelowACheckpointHidesNoBlock`. The script's set-up asserts, without waiting, that another key's blocks from below the checkpoint have come by the time the sealed key's have. Those are now there at readiness, and the others come 0.2 s later. A copy that waits for them passes, and is otherwise the same.

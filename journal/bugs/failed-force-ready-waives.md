# A `force-ready` that failed took effect all the same

**Found by** a tester, a model, with the acceptance script `failed-force-ready-still-waives-the-minority`.

**How it showed.** A node in a minority was behind, so the command exited 1. Once the node had caught up, it no longer said that it was in a minority. A peer then started on its word, and said 404 for a confirmed block.

**Cause.** The command waived the silent contacts and the keys' holes before it knew its outcome, and nothing took that back. A forced start that ended behind also let its keys give up their holes, so a block was called lost with no quorum.

**Fix.** The tracker keeps the command pending. The waivers apply when the node is ready, unless the command has been withdrawn by then.

**Cost.** An operator whose command fails has to repeat it once the node has caught up. A forced start still ends without a quorum, as the manual says.

**Tests.** `TestForceReadyWaivesAMinorityOnlyIfItSucceeds`, `TestForceReadyThatFailsWaivesNoHole`.

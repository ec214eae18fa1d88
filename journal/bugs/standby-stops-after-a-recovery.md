# After a recovery from a checkpoint, a failover stopped the key

**Found by** a tester (a model), with the acceptance script `standby-stops-after-a-recovery-by-checkpoint`.

**How it showed.** All disks were lost, and the key went on after a checkpoint, as the manual says. Its standby later answered `lost_block` for the checkpoint's block, until `force-ready`.

**Cause.** That the key does without the earlier blocks was only in the memory of the node that had gone on.

**Fix.** The first block after such a recovery names no parent's lineage, and every node that was given that checkpoint now reads this as the same decision. That costs nothing.
Going by the header alone failed `TestAPredecessorBelowTheProducersBaseThatIsLostStopsNoKey`, in which no operator has decided anything.

**Left.** A replacement can lack that lineage for other reasons, so it does not count. If a guard made the first block one, a standby still needs `force-ready`. So does one that was never given the checkpoint.

**Test.** `TestStandby_GoesOnAfterARecoveryByCheckpoint`.

# A checkpoint just before a seal left a node with the wrong header

**Found by** a sweep of fresh [theft schedules](../theft-schedules.md). In both seeds a new node bore out its checkpoint in the moment before the trusted nodes told it of a seal.

| seed | how it showed | cause | fix |
| --- | --- | --- | --- |
| 781577 | The key's own node saved the checkpoint's block under a seal with no end. It could have been a thief's. | A header of its own key is kept at once, and any latest header below the base stood for the missing end. | It does only if the node has pruned that number, or holds the block. |
| 781666 | A validator's stream stood at the expired end, with no `gap`. | Its sentry's base had risen on a thief's header, which waited for the seals and was then dropped. So the sentry could show none for the validator's base. | The sentry keeps it as the witness of its base, which lets no block in. |

**Cost.** Under a seal with no end, a node that began above a key's last block fetches none of its blocks until an end is named. No format changes.

**Test.** `TestSeal_ACheckpointStandsForNoEnd` and `TestSeal_ASentryKeepsTheHeaderOfItsCheckpoint` run those seeds, and failed before.

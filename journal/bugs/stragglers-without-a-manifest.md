# A relay sent late shreds to members that it had sent no manifest

**Found by** `TestNoHonestNodePassesOnAnAlteredShred`, once relays [held back more often](cut-off-relays-break-the-mean.md).

**How it showed.** Genuine shreds left without their proof, so they were of no use and took the relay's upload.

**Cause.** A shred that came after its stripe went to every member but those whose push was being paced. That included those whose push was held back or dropped.

**Fix.** The relay lists the members whose push it has queued, in place of those that are paced, and sends stragglers to them.

**Test.** `TestAStragglerGoesOnlyWhereItsManifestHas`.

**Cost.** A pointer for each leaf push, until the block is shed.

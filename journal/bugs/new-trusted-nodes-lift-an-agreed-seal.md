# New trusted nodes lifted a seal that the old ones had stated

**Found by** a tester (a model), with the acceptance script `replaced-trusted-nodes-lift-an-agreed-seal`. `dfdd41a6` is worse: it drops a seal with its entry.

**How it showed.** A stolen key was sealed, and its entry later gave way to `former`. Then the one trusted node became three, or three were replaced. A sealed node delivered the thief's block.

**Cause.** [Only nodes that could know the seal](old-list-seals-a-returned-key.md#fix) counted against one that was never agreed. Against an agreed one, any majority did.

**Fix.** One rule for both: most of the listed nodes must deny the seal, and each must have been listed when it came, or have stated it since. The second part lets a list that changed while the seal stood still end it.

**Cost.** A node that misses both a key's return and the change of most trusted nodes keeps the seal, with the note `block_excluded`. So does one that hears only half of an even list deny it, until one more does.
No message or format changes. Still open: trusted nodes that have lost their disks count as knowing (`TestSealOutlastsTheOnlyTrustedNodesDisk`, marked).

**Test.** Two cases of `TestSealStaysAgainstTrustedNodesThatWereListedAfterIt` failed before. `TestSealEndsByLaterTrustedNodesThatHaveStatedIt` holds the other side.

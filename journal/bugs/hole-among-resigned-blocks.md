# A hole among blocks that were signed again looked like a fork

**Found by** [the fresh schedules](../fresh-schedules.md), traced by a model.

**How it showed.** Lost blocks came back in another header version, and a node saved one ahead of its turn. Its reader got up to 24 blocks again, with `possible`.

**Cause.** The node can retrace only an unbroken run, so the lineage above the hole contradicted the reader's.

**Fix.** Once a retraced name shows that the lineages differ by their versions alone, all later ones must differ too. Above a hole only another body then shows a fork. That spares 102 of the test's 171 holes.

**Cost.** A real fork above such a hole is held back until the hole is filled.

**Open.** In the other 69 the hole begins before the reader's next anchor. The node then holds just what a real fork would give it: a run that no name covers, and a header with another lineage.
It must either repeat blocks, which are marked, or hold back every real sibling above any hole. So `TestAHoleAmongBytesThatAreSignedAgainInAnotherHeaderVersionIsNoFork` keeps those.

**Tests.** `TestResigned_HoleAboveARetracedAnchorIsNoFork` and `TestResigned_OtherBytesAboveAHoleCome`.

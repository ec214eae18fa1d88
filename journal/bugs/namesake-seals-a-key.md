# A key with the same first eight bytes sealed another

**Found by** a design review (a model), with a test in the chain's test world.

**How it showed.** Seven of eleven nodes stayed ready without a confirmed block.

**Cause.** The table of keys that had left was indexed by eight bytes, which anybody can copy.

**Fix.** It is indexed by [the whole key](../key-state.md).

**Cost.** 40 bytes a key in `heads.log`, where it was 8, before base64.

**Test.** `TestSealOfANamesakeLeavesAKeyOpen` and `TestDeparturesByNameGoToTheirWholeKeys`.

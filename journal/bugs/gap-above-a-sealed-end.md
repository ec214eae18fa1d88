# Readers got gaps for a thief's pruned blocks

**Found by** a tester (a model), as a lead.

**How it showed.** A node that had pruned blocks 9 and 10 gave gaps for them, above the sealed end 8.

**Cause.** Streams searched for every number below the base.

**Fix.** Nothing above a sealed end is searched for, and a read there says that the block is excluded.

**Cost.** If the end is too low, expired blocks above it give no gap until it is mended.

**Test.** `TestSealGivesNoGapAboveItsEnd`.

# A thief's blocks came in below a sealed end

**Found by** reading, and the [schedules of theft](../theft-schedules.md) (seeds 58 and 74).

**How it showed.** A node saved a forged block after the seal, in three ways.

**Cause.** A thief's block that was saved before the seal named its ancestors. A validator took anything below its own base from its sentry, even what the sentry had saved before the seal. And a sentry took a validator's question by hash for a read by the application, though the hash came from a peer's record.

**Fix.** Under named ends a held header names its parent only if an end descends from it. A validator takes a block unproven only from below its sentry's base. A sentry lets in nothing of a sealed key on its private peer's word.

**Cost.** A validator cannot read an excluded block by hash through a sealed sentry that lacks it. An expired block that a sentry without the seal fetches is still taken unproven.

**Test.** `TestSealStopsAThiefsBranchThatIsPartlyHeld`, and those seeds.

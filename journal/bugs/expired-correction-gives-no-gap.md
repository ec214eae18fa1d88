# An expired correction gives no gap (open)

**Found by** the [theft schedules](../theft-schedules.md), in one or two fresh seeds of 1,000. It needs no seal.

**How it showed.** A node passed a rejected block, and was away until the correction of its label had expired. Its readers got the block only as `rejected`, with no `gap`.

**Cause.** A successor names its parent's body, and a correction has the same. So it ends no branch, and leaves no record.

**An attempt.** With [a record for each expired correction](../alternatives/record-expired-corrections.patch), a stream gives a gap if its reader was handed a rejected block at or above that number, and the position does not name the correction. The marked test passes.
But a reader that had taken 12 corrections got 5 needless conflicts, and one that had taken 20 got 9: a position names only so many. Those records also share a key's 16 places with those of true forks, which then merge into a range that gives no gap. It was not taken.

**Left to try.** A list of its own for such records, which only a node that still holds the rejected header asks for.

**Test.** `TestExpiredCorrectionGivesAGap` is expected to fail.

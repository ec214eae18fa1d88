# clock-step-doubles-a-retry (t1, at 7271660b)

**Found by** a tester, a model, on real processes. **Open:** no fix has been tried, and it has no test yet. This is the report.

- **Severity:** wrong answer. **Promises:** S8, S10, R2 ("Blocks do not depend on clocks").
- **Trigger:** a producer loses its disk and is rebuilt with `--checkpoint` while its clock is 2 h behind. It publishes once. The clock is then corrected, as by NTP. A client retries an earlier request with `request=ID&retry=true`.
- **Happened:** 200 with seq 5, though the first try is block 1, seconds old and retained by the peers. A reader gets the bytes as blocks 1 and 5.
- **How often:** 3 of 3. **Control** (clock not corrected): 409 `ambiguous`, 1 of 1. It also holds (2 of 2) if a local reader has made the node fetch the skipped blocks.
- **Cause (by reading):** `Book.recent` in internal/storage/answers (line 45 of its file) compares the wall-clock `made` (answers.go:142, number.go:151) with now. After a forward step of over window + grace, `choose` (number.go) no longer refuses for `l.unseen`.
  The result is that of the known `retry-after-a-checkpoint-doubles`, but the trigger here is the wall clock. I did not compare with that script.
- **Fix to try:** stamp entries with the store's clock, so that downtime and steps can only lengthen the doubt.
- **Elsewhere (not run):** `mayLieBelow` (a false `wrong_seq`), `mayExist` and `expired` use `recent`. `removals.go` `removedLately` also ages by the wall clock.
- **Script:** needs t1_lab.py and t1_wan.py beside it, root, go, nm, x86-64. The binary is unchanged; the offset is written into that one child's private vDSO page. The machine's clock is untouched.

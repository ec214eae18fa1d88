# TestCrashes once had no block in its freeze

**Found by** a run of CI with `-race`, on 32 cores at a load of 90. **Open,** and not traced.

No block was confirmed in the 2 s that the test looks at, and 18 of its 30 slots were skipped. No promise was broken. 16 further runs with `-race` at a higher load passed, as did 20 runs without it.

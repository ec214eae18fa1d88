# Former keys slowed every start

**Found by** a tester (a model), with the acceptance script `former-keys-slow-every-start`.

**How it showed.** With 8,192 former keys and round trips of 60 ms, a follower's restart took 20 s and a validator's 38 s.

**Cause.** Each start fetched every trusted node's list again, one page a round trip. So did all callers of a trusted node that restarted.

**Fix.** Views are stored, and compared by sums where revisions cannot serve. [The design](../trusted-list.md) has the figures.

**Cost.** A new question, and the file `trusted.log`. The first start after the upgrade still pages trusted nodes of `dfdd41a6`, as does the restart of one.

**Test.** `TestTrustedList_RestartsFetchOnlyWhatDiffers`.

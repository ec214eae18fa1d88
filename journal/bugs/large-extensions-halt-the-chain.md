# large-extensions-halt-the-chain

**Found by** a tester, a model, on real processes. **Open:** no fix has been tried, and it has no test yet. This is the report.

- **Severity:** hang (the chain stands still or crawls), with no fault. **Promises:** C8 ("by catch-up, in seconds"), C10.
- **Trigger:** a quorum of precommits takes well over 3 s to download. Script: 7 validators, 5 Mbit/s up each, extensions of 600,000 bytes.
- **Seen:** 3 of 3. In two runs no node committed the first height with extensions (90 s, 130 s); in the third, 3 of 7 had after 130 s. Nodes hold mostly the lowest indices and their own, as in `xxx___x`. Once each, also with 1 MB, and with 13 validators, 1 MB and 20 Mbit/s.
- **Controls:** NATIVE=1 makes two heights in 34 and 36 s (53 s with 1 MB). CONTROL=1 (30,000 bytes): 6 s. 7 validators at 20 Mbit/s pass, in 11 to 23 s. Runs and controls shared three cores.
- **Cause (by reading; the bit arrays fit):** `cometbft/catchup.go:134` cancels an answer after 3 s without `progress`, and `progressOf` (line 49) does not count votes. The request does not say which votes are held, and `answer.votes` (line 325) and `decided` start at index 0. So each try fetches the same first votes and is cut.
- **Fix to try (not tried):** send bit arrays of the held votes and skip those; count new votes as progress. The second alone is not enough, as held votes can fill the 3 s.
- **Elsewhere (not run):** a lagging node on a chain of 100 or more validators with extensions under 32,000 bytes (3 MB a commit).

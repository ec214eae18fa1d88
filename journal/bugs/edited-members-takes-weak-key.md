# An edited `members` file takes a key that anybody can sign for

**Found by** a tester, a model, on real processes. **Open:** no fix has been tried, and it has no test yet. This is the report.

- **Severity: lesser** (a hole that needs an operator's mistake). The lead in operator.md. The changelog's third release says that such keys get an error, for the network file.
- **Trigger:** `members` is edited as operations.md says (checksum removed), with the all-zero key as a producer.
- **Happened:** the node is ready, and lists it. No forged block was tried.
- **Runs:** 4 of 4. Control (the same key through the API): not listed.
- **Cause:** `members.go` `membership.open` takes `datadir.Members` without `CheckKey`. `Network.Check` then spares the key for good, as already checked.
- **Fix to try:** check all three lists when the file has no checksum, and refuse the start.

# A mistyped member key silences the right one for good, though the list was corrected

**Found by** a tester, a model, on real processes. **Open:** no fix has been tried, and it has no test yet. This is the report.

- **Severity: hang, wrong answer** (also a hole: a lookalike that was bonded once goes on silencing its victim after its removal). A11, A12, A1.
- **Trigger, plain use:** `PUT /v1/members` with a producer's key wrong after its 8th byte, and lower than the right one. The next `PUT` corrects it, even with `"former": []`.
- **Happened:** `GET /v1/members` has the right key under `producers` and not the wrong one. Yet each publish gets 403 `not_listed`, "not among the network's producers", with no note, also after all nodes restart. A wiped node cannot catch up on that key (by reading).
- **Runs:** 5 of 5. Controls: a higher typo passes, and so does the same mistake in the network file.
- **Cause:** `internal/proto/network/members.go` `With` makes the typo a former key, and nothing takes it out (`removals.go` `trim` starts at 200,000). `internal/core/chain/logs/producers.go:13` `FirstIn` gives a name to the lowest of producers, **former and retired** keys. By reading, the only way out is `DELETE /v1/members` on every node, which forgets the true former keys too.
- **Not the known M40:** that is `votes/roll.go`, with both keys listed. Refusing a list with two lookalikes would not cure this: they are never in one list.
- **Fix to try:** a current producer wins its name over former and retired keys; among the rest, one with a header wins. Drop a former key that has no header and shares a producer's name.

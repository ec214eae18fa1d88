# A checkpoint, resumed on a node that keeps older blocks, repeats expired siblings without `possible`

**Found by** a tester, a model, on real processes. **Open:** no fix has been tried, and it has no test yet. This is the report.

- **Severity: wrong answer.** D1 (moves between nodes), D5, B5. No fault is needed.
- **Trigger, plain use:** an application that has had every block takes `GET /v1/checkpoint` from its node, which has pruned a number that was replaced ten hours ago. It resumes on a node that keeps old blocks for some consumer.
- **Happened:** `conflict 3, sibling 3`, unmarked, so it is applied twice.
- **Runs:** 3 of 3. Control (it resumes on another pruned node): only the new block.
- **Cause (read):** the checkpoint names only the branches that its node holds, and is not vague below that node's base. `internal/storage/position/view.go` takes any block beside the walk for certainly new.
- **Fix to try:** make a checkpoint and `start` vague up to the base, or give them a `began` there, below which only versions published later come. That also cures half of `restart-hands-over-pruned-sibling`.

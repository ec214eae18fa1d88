# A checkpoint, resumed on a node that keeps older blocks, repeats expired siblings without `possible`

**Found by** a tester, a model, on real processes.

- **Severity: wrong answer.** It breaks "once" for a reader that moves between nodes. No fault is needed.
- **Trigger, plain use:** an application that has had every block takes `GET /v1/checkpoint` from its node, which has pruned a number that was replaced ten hours ago. It resumes on a node that keeps old blocks for some consumer.
- **Happened:** `conflict 3, sibling 3`, unmarked, so it is applied twice.
- **Runs:** 3 of 3. Control (it resumes on another pruned node): only the new block.
- **Cause (read):** the checkpoint names only the branches that its node holds, and is not vague below that node's base. `internal/storage/position/view.go` takes any block beside the walk for certainly new.
- **Fix:** a checkpoint is vague up to its node's base, and no reader is owed an expired block up to its start.
- **Which time counts:** by "expired now", a consumer that slept would release a late sibling unread. By "expired when saved", an archive would hand over its old ones. A position has no time,
  so the node goes by now, or by the creation of a consumer with the same start, which it now stores. Streams and consumers use the one rule, so neither waits for the other.
- **Tests:** `TestASiblingFromBeforeACheckpointsHistoryIsMarkedAndComesOnlyUntilItExpires`, `TestAConsumerKeepsASiblingFromBeforeItsStartThatExpiresWhileItSleeps`.
- **Cost:** up to a few bytes in a checkpoint's positions. A wall clock that jumps 90 minutes ahead across a restart hides such siblings from readers without a consumer.

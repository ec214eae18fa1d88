# The lab's record was wrong on starved machines

**Found by** a model that traced the violations of four real runs of 10,000 nodes. About 300 were false.

**Cause.** A machine's checkpoint left out the counters of running processes, so a cut record had votes that nobody had counted. Readiness came from polls of the API, which saw 44 of 159 lapses late, and missed some times of being ready.

**Fix.** Each process reports its readiness when it changes, and both that and its counters each second, with its own clock. A node that has stood still is recorded as unready from when that began. A checkpoint has the running counters.
The report says for each kind of violation how many were on sound machines: those with a whole record, which lost under a tenth of their processors to their hosts.

**Strictness.** No rule or tolerance of the checker has changed. The record now shows short lapses and early readiness that polls missed.

**Tests.** `TestTheRecordHasReadinessAtTheNodesOwnTimes`, `TestACheckpointHasTheCountersOfARunningNode`, `TestTheReportCountsViolationsOnSoundMachines`.

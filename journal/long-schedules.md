# Random schedules that outlast retention

## The problem

Most of what testers found in the chain needed two or three of these at once: retention running out, a checkpoint, a sentry, a change of members, and a standby.
The fault suite has none of them together. Its schedules last about a minute of simulated time, and cost one to two seconds of a core each.

## Options

| option | cost of a seed | outcome |
| --- | --- | --- |
| Add them to the fault suite's schedules | not built | The checker would have to model sentries and checkpoints first. |
| Real processes, with the stores' clocks moved | a minute or more | What the testers did. It finds what somebody has thought of. |
| **The chain alone, in virtual time, with a retention of nine minutes** | a fraction of a second for one key, and a few seconds for eleven readers | Chosen. It has no overlay and no push, so it says nothing of those. |

## What each step found

| step | seeds that failed | bug |
| --- | --- | --- |
| Outages, consumers, idle spells and removals | 1 of 640 | [a replay made its node unready](bugs/replay-makes-node-unready.md) |
| A sentry, checkpoints, evictions and late members | 2 of 200, and 13 by a fault of the test | [a validator's archive was a gap](bugs/validator-archive-false-gap.md) |
| Partitions, power cuts and full disks | 2 of 400, and 2 by known limits | [downtime hid an expiry](bugs/downtime-hides-expiry.md), and a publish failed after an earlier fault of a table |
| The same, on fresh seeds | 2 of 400 | [a gap rested on old answers](bugs/stale-no-makes-gap.md), and a sentry denied a key that it had never listed |
| One key, with expiry, checkpoints and a sentry | 15 of 300 | [a hole at the base](bugs/hole-at-the-base.md), and [a standby behind a sentry](bugs/standby-behind-sentry-cannot-replace.md) |

Retention seed 2352 failed last, for [a "no" that had gone stale](bugs/stale-no-makes-gap.md).
Whether it had the block at the time of the answer is not traced. A "no" stands for a minute, and the test allows 20 s.

## What they missed

Neither test checks which version a key's next block names, so the testers found every [orphaned block](bugs/publish-after-rival-orphans-confirmed.md) by reading.
That check needs a rule for [a longer branch that failed](bugs/longer-failed-branch.md), which is still open.

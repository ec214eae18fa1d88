# What a stream is told of old and missed votes

## The problem

Six known issues were one: a stream said more than its node knew. `missed` was a bare number, made of peers' unsigned counts and of drops that nobody had verified.
A liar could raise it, a step of the clocks moved it either way, and where no peer had a count it said nothing. Old votes came with no mark.
A tester (a model) also saw a count that was 40% too high on a node that 1,000 readers starved, with no liar and no step.

## Why the count was too high

| cause | now |
| --- | --- |
| A vote that still waited for the processor after 8 s, or was still owed, was told as missed, and then delivered. | Readers are told once the vote can no longer come. The counters keep their 8 s, and `votes_regained`. |
| A vote that peers' tallies had shown was told, and told again when it came too late. | It takes the place of one that was counted. |
| A late copy of a vote that had been delivered and forgotten was told. | It is left to the peers' counts. |
| The totals of the period of a start were counted while its slots were still open, and then the slots. | A period waits for its slots. |

The price is time: a report came after 8 s, and now takes up to 30 on a node that is starved or has just started. A node that is killed before then has told nothing, but its stream has broken.

## What is exact

Only what the node has verified and will never hand over: votes that a slow reader lost, that `max_age` left out, or that the judge deferred for too long.

| option | verdict |
| --- | --- |
| Call a count exact if two peers agree | Keys are free, and counts pass from node to node, so one liar soon has a second. |
| Verify dropped votes, to count them exactly | Most are dropped for want of CPU. |
| Signed counts | [A voter that dies signs none](bugs/liar-raises-missed-counts.md). |

## Time that nobody has a count of

Each period is vouched for by a peer's count, or reported as `unknown` with a count of 0. A guess from the recent rate would add up with the real count that usually follows.
Three things that look like a peer's word are not: a private peer's tally, which only mirrors its sentry's; a zero for a time in which the node heard nobody, since peers that have restarted
give its own counts back as hearsay; and any count of a time that was passed twice. A sentry holds back from its validators the periods that nobody has vouched for to it.

An estimate covers whole periods of 4.2 s. Slots were the first design, but peers' totals are by period, so too high a count in one slot could leave a loss in another outside every report.

`Next` and `Borrow` keep their signatures, and do not return for a count of 0: a program may take a result without a count to have a vote. `Read` has the reports.

## A wrong guess

Counting the totals before a start whenever no peer had answered for 5 s told a slow starter of 193 votes that were never owed to it. That now happens only after 15 s, when peers have forgotten the slots. From 5 s the time is reported as unknown.

# One time, and one record, for many machines

## The problem

A latency is one machine's time minus another's, and the machines' clocks agree only within tens of
milliseconds. That is a tenth of the figure being measured. Worse, the shaper's stamps cross machines:
the shortest link of `larkspur` is 12 ms, so an offset of 40 ms would make packets overdue one way and
slow the other. So offsets cannot be corrected afterwards, in the report. They are needed during the run.

## Options

None of the others was built; the reasons are arithmetic.

| design | verdict |
| --- | --- |
| Set the clocks with an NTP daemon | Needs root and a server, and the lab could not state the error. |
| Each pair of machines learns its offset from the stamps | A million estimates at 1,000 machines, which need not agree with one another. |
| Ask one reference once, before the start | Fails if that machine is missing or starts late, and 50 ppm is 15 ms in five minutes. |
| Ask four references in turn, throughout | Chosen. Each answers about 125 questions a second at 1,000 machines. |

An estimate's error is a bound, not a guess: half the round trip, plus the reference's own error, plus
50 ppm of its age. Keeping the estimate with the least bound picks the quiet moments between blocks by itself.
References ask only those before them in the list, and each answer names its root, so the machines agree
when the first is missing and follow it when it comes. The worst bound is added, twice, to the checker's tolerance.

## Measured

Eight labs of ten real nodes on loopback addresses ran `larkspur`, with the wall clock of each made wrong
in a build for this purpose. The machine was 61% busy.

| true offset from the first, ms | 37 | 74 | 31 | 68 | 25 | 62 | 19 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| measured | 36.96 | 73.95 | 30.89 | 67.91 | 24.97 | 61.92 | 18.95 |
| stated bound | 0.25 | 0.29 | 0.38 | 0.41 | 0.62 | 0.31 | 0.33 |

Loopback has a round trip of microseconds, so between real machines the bounds will be wider.

## A record that survives a power cut

An event log with a sync for each entry would compete with the nodes' syncs. Instead the whole record, with
each application's cursor, is replaced every 2 s; it is about 20 KB compressed for ten nodes and a minute.
Since cursor and log are stored together, what a cut takes from the log is delivered again, and exactly-once
can still be judged.

The first plan was to sync each publish to the record before making it, so that no block would be unknown.
That does nothing for a machine that never comes back. So the record says which times it has not seen, and
the checker recognises a block from such a time by the bytes that the seed gives its slot. The price is that
an unseen node counts as a possible witness of a confirmation: with one missing machine of ten nodes, the rule
that beta others had saved the block cannot fail. The report says so.

Rehearsed with four labs in network namespaces at an MTU of 1,500: one was cut off for 16 s, and another's
processes were all killed and its command started again 5 s later. Undeclared, the partition gave 43
violations; declared, none. A kill keeps the page cache, so this rehearsal did not test the syncs. A test
that restarted the lab at once found its ports still held by dying nodes, so the lab now waits up to 3 s for them.

One lab out of a list of 1,000, with a plan of 10,008 nodes, held 36 MB. Its ten nodes never became ready,
which showed that polling their whole status ten times a second was dear: the lab polls `/readyz` instead.

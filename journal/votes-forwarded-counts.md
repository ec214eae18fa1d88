# Counts that pass through restarted nodes

## The problem

A tester, a model, stopped both sentries of a validator for 28 s. The validator had accepted 64 votes, and [no other node's stream was told](record-of-passed-blocks-and-vote-events.md#open).
The validator went on showing those periods in its polls. But a node compared only the periods since its own start, so the restarted sentries ignored them.

## Options

| option | why, or why not |
| --- | --- |
| Hearsay of the totals, which sentries already pass on | Other voters' votes hide the loss in a total. The test failed with it. |
| Read the census of every period before the start | Not built. Each start would read up to a million rows at 1,000 a second, and old sheets would push the node's own out of its table. |
| Read only the periods that a poll recalls, into the node's own census | Not built. A liar could begin 16,384 sheets and so evict those that say what has been counted. |
| **Read those into a table of their own, of 64 periods, and recall them in turn** | Chosen. It adds no message and no field, and nothing in that table can reach a count of the node's own. |

A forwarded period stays for 19 hours, or until 64 others have come. A peer's agreement does not end it, since that peer may be the voter or may restart too.
The cost is that every other poll of such a node shows an old period in place of the latest four.

## What we got wrong at first

- **A count that comes back must not vouch.** A validator that was paused would take its own sheet, forwarded by its sentry, for a peer's word that it had missed nothing, and report no `unknown`.
  It would also stop recalling the period, so a second restart of the sentry would lose the count. So a recalled period neither vouches nor ends a recall, and answers show no forwarded digest.
- **Votes that a sentry has acknowledged are not stranded.** With forwarding alone, a sentry that was cut off, acknowledged ten votes and died 0, 10 or 40 s later left all ten unreported.
  A node now also recalls each period that it reports as `unknown`, if it had votes in it. A sentry that is cut off does not vouch, so that covers a death after 0, 5, 10 and 15 s.
- **A sentry's agreement proves nothing.** One that is cut off shows a period to its validator once that is 25 s old. Their digests agreed, the recall ended, and a death after 40 s was still silent.
  We thought that this needed a field in the tally. It is enough that a node behind sentries ends no recall: deaths after 20, 40 and 120 s are now reported too.

## Measured, in virtual time

With one, two and three restarted nodes in a row, each restarted twice, and a voter that nobody polls, the other nodes report exactly the lost votes. The restarted ones report none.
A peer that recalls four new periods in every poll for three minutes fills the 64 places and causes no report.

## Open

- A validator with 64 periods to recall shows each in one poll of 128, so a restarted sentry can learn of a loss minutes late. We did not measure that.
- Nodes that are cut off together vouch for each other. If the votes of a voter without sentries reached only those, and they restart before the cut heals, the voter recalls nothing. A test then showed a silent loss, and [a disagreement now begins a recall](votes-groups.md#two-wrong-answers).
- A node of `977975b4` that has restarted forwards nothing. The messages are unchanged, but we ran no mixed network, and no real processes.
- A liar can push honest periods out of the table. Their voter recalls them again, so they come back.

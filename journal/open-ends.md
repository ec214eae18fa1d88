# Open ends that had no row

A reader (a model) listed the faults that stood only in this journal or among the limits at `dfdd41a6`. Another went through those that still had no row in [the known issues](../docs/known-issues.md).
It read their pages, and wrote a test that is expected to fail for each row but those [below](#rows-without-a-test). The rows name the tests.

| the end | its state |
| --- | --- |
| **Losses** | |
| A rejected body has few copies. | A row. The silent wait [is fixed](bugs/lost-rejected-body-gives-no-gap.md). |
| One contact invents receipts once a second has relayed any. | [Fixed](bugs/second-relay-lends-a-liar-credit.md). Two together still can: a row. |
| A replica with a new key and address counts twice. | [Fixed](bugs/replica-on-tcp-counts-twice.md), but beyond a relay of `dfdd41a6`: a row. |
| An old `skip` position after a reset. | A row. |
| A receipt without a replaced predecessor. | A row. |
| CometBFT loses a resend in a cut, behind a slow clock. | [Fixed](bugs/resend-through-peers-that-were-away.md). The rest needed peers of `977975b4`, which are refused. |
| **Wrong answers** | |
| Three cut-off nodes, or damaged memories, make a node ready. | A row. The three must have been cut off for an hour: restarting them does not do it. A node that remembers nobody had a row. |
| A retry makes a second block. | [Fixed](bugs/retry-by-id-doubles-on-an-unaware-node.md) for IDs. The old rejected sibling has a row. |
| A holder names a number, and dies. | [Fixed](bugs/number-named-unproven.md) before the release. It did not reproduce for a wiped producer, or for a standby. |
| False reports on votes. | A row. |
| False alarms at a stop, and on a folder of `73d3b33`. | Two rows. |
| **Hangs and memory** | |
| The larger side of a nearly even split. | A row. |
| A node without UDP among closed TCP ports. | A row. |
| A full node whose consumer is beyond expired headers. | A row. |
| A joiner waits for evicted blocks. | A row: such folders still open. |
| A node that reaches only its private subnet. | A row. The list with a dead family had one. |
| Memory has no single budget. | A row for publishes that wait in Go. Unfinished blocks that nobody is asked for have been bounded at 128 MiB since before the release. |
| **Votes** | |
| Counts through restarted sentries come late. | A row. The sentry of `977975b4` is refused. |
| Holders deny a loss. | A row. |
| A long pause, a dead sentry or its judge; half of all packets lost. | Two rows. |
| Large votes. | What exceeds a downlink had a row. The rest needed nodes of `977975b4`. Slow real links are still untried. |
| **Security** | |
| Hostile trusted nodes; a position's salt; rejected bodies on request; one liar's delays. | Four rows. |
| **Time and upload** | |
| The 5 s without trusted nodes; ten minutes on TCP; small datagrams; a policer; DSL after an outage. | A row each. |
| The p95 at 10,000 nodes, and behind capped flows. | Two rows, with today's figures. The power loss and the cut now have 1.47 s, and the wide chain 1.06 to 1.29 s. |
| The relays' mean at beta 1 with a quarter mute, and with a single relay. | Both seeds still fail. The first has a row, and the second has joined `only-relay`. |
| A block behind rejected ones; 1,000 readers; a stale flow; a validator's wrong clock; the search for the first unconfirmed block. | A row each. |
| An overloaded network with sentries carries 5 to 12% less. | No row: it is [the cost of a fix](tried-as-an-operator.md), and breaks no promise. |
| **The API** | |
| Waiting uploads keep their places; two poor errors; a TCP port that is freed later; a name's Unicode form. | Rows. |
| `publish --stream` reports an oversize only at its input's end. | It did not reproduce: the command's client told of one byte too many after 50 ms, while its source went on. The command itself was not run. |
| The help of `--listen` names only UDP. | Fixed. |
| **Seen once** | |
| A vanished transaction, votes without `late`, a false conflict, a low mean latency and slow replays, uncounted votes, a late start, a slow producer, late blocks under the race detector. | Listed as seen in real runs. No record of them is left to trace. |

## Rows without a test

These say what was last known, and were not run again.

| row | why it has none |
| --- | --- |
| The p95 among 10,000 real nodes; 1,000 readers on one node | They are limits of real processors. |
| A CometBFT validator with a wrong clock | It was seen only on real processes. |
| Waiting uploads keep their places; 64 MiB waiting for each key | They are from reading the code. |
| Counts through restarted sentries | It is from reading too, and needs 64 periods with losses. |
| Half of all packets lost | It was last run before a later fix. |

Five rows that name several faults have a test for only one or two: false reports on votes, a long absence or a sentry's death, hostile trusted nodes, rejected bodies on request, and one liar's delays.

# Trusted nodes: sessions, signed answers and confirmations

A model built and tested all of this. The machine was overloaded throughout, so real times are upper bounds.

## The problem

Keys are free. Two tests that were expected to fail showed it: three contacts, or one sentry, could confirm a block that nobody else could get.
We reproduced it with 12 real processes. A node whose contacts were all hostile got no block and 0 of 20 votes, and its own block was answered with 200 while no honest node had it.

## Decisions

| subject | chosen | the other way, and why not |
| --- | --- | --- |
| Where the sessions live | Outside the routing table, polled every 2 to 3 s | In the table, 4,000 nodes would each hand a trusted node stripes to relay. |
| Which two | The first that answer, by a hash of both IDs | By ID modulo the count, every change of the list would move everybody. |
| The trusted node's allowance | 16,384 places that are never taken back, 32 for each subnet | A higher limit alone lets 43 subnets that come first fill it. Evicting from the fullest subnet lets a wide flood displace honest callers. |
| Answers through sentries | One question with a salt and a kind, signed whole | A signed Receipt alone leaves the sentry free to weaken the request, such as by raising `linked`. Starts and keys needed the same relay. |
| Whom a producer asks | All listed nodes at once | Asking two and then the others makes one silent node cost every block 400 ms. |
| What their receipts count for | Towards `confirmations` too | Otherwise contacts that give no receipts could stall a producer that reaches five good replicas. |
| Repeating a question | A timer of its own | `mesh/ask` ties a question to one session. This one outlives sessions, and goes through several sentries. |

Only the chosen designs were built. The others were rejected by the reasoning given.

## Wrong guesses

- **A budget in bytes bounds signatures.** The first flood test dropped nothing. A twentieth of 1 Gbit/s buys about 30,000 answers a second, most of the event loop, on any node.
  Now each peer has 20 questions a second, and all together 1,000 more.
- **The eclipse test tested the polls.** It passed with the polls for votes taken out, since among 30 nodes the trusted ones were contacts too. It now keeps them out of the table, and then fails without the polls: a block is 12.7 s late, and 792 of 793 votes never come.
- **Getting blocks is being in touch.** That stricter test then failed with the polls in. The node had heard no contact, took itself for cut off, and refused to vote for 7.5 s. A kept session now counts.
- **Blocks are enough.** A validator that gets no votes is cut off too. The poll for votes works both ways, so its own votes get out by it.
- **Trusted confirmations end the sixteen sites.** Pending versions take up the cap just as confirmed ones do, so the limit has to be on signing. A side's share now goes by the listed nodes that it reaches.

## What it costs

Simulated, 400 nodes of the reference network, ten blocks, one seed each. The lists differ in their bootstrap nodes and so in their producers, so only the sends are a real difference.

| listed | block p95 | confirmation, median | mean upload | sends a second for each node |
| --- | --- | --- | --- | --- |
| none | 0.43 s | 0.34 s | 1.25 | 77.4 |
| five | 0.41 s | 0.29 s | 1.26 | 80.4 |

Each caller sends a trusted node a third of a Digest and half a vote poll a second. With 4,000 callers that is about 3,300 answers a second.

`TestTrustedNodesServeTheirCallersThroughAFlood` with `-huge` simulates that, once: 4,000 nodes keep both of two listed nodes, 1,000 more join within a second, and ten ask for 400 signatures a second.
Each listed node ended with 5,009 callers in 10 MB. No session was lost, every block was confirmed, and the p95 of their 20 KB was 0.28 s. Its addresses are private, so the places for each subnet are tested only in `overlay`, against 24,000 keys.

## On real processes

Twelve nodes in a network namespace, driven through HTTP and the file, with blocks of 300 KB, once each. Five are listed. One of those and three contacts run a build that saves and vouches, but passes on no block or vote. A firewall keeps the victim from the other honest nodes.

| case | result |
| --- | --- |
| No list | The victim gets nothing, and its block is confirmed with no honest copy. |
| The list; the hostile trusted node signs nothing | The block comes in 0.1 s, 20 of 20 votes pass each way, and its own block is confirmed in 0.13 s. |
| `--trust` for one honest node, and no list | The same. |
| The victim reaches only the hostile four | Pending after 15 s, with `few_trusted`. Confirmed 0.4 s after the firewall opens. With `trusted_confirmations = false` it is confirmed with no honest copy. |
| Behind an honest sentry, or a firewall that lets no caller in | Confirmed in 0.05 to 0.19 s. |
| Behind a hostile sentry | Pending, with `few_trusted`. |
| All five killed | Blocks reach the reader and stay pending. Confirmed 0.2 s after two are back. |

In so small a network the trusted nodes are contacts too, so these runs do not time the polls. The simulator's eclipse test does: its slowest blocks take about 1.7 s.

## What is left

[The assumptions](assumptions.md#peers-sites-and-records) have what no list ends.

## Tried by a tester

A model that had not written the feature ran it on real processes, in networks of 4 to 13 nodes, once each, on a machine with a load of 200 to 300.

| tried | result |
| --- | --- |
| One, two, three and five listed, with and without the producer; `confirmations` of 0 to 3; all listed nodes killed, and restarts meanwhile | As documented. |
| Lists that change, at different times on different nodes; swapped and moved addresses; a lost key; 21 kinds of entry, in the file and as `--trust` | As documented, with clear errors. |
| Names, IPv6, two kinds of NAT | Confirmed within 0.2 s. A firewall counted no packet from a validator to anybody but its sentry. |
| Trusted nodes that are paused, wiped, rolled back, at a checkpoint, or reject blocks | Pending with a note, and confirmed once they could. 400 pending blocks were confirmed by the time two were ready again. |
| Full disks | [A fault](bugs/trusted-node-that-cannot-save.md). |
| Trusted nodes or a sentry of the seventh release; a listed validator behind sentries | Blocks spread, but [the notes misled](bugs/trusted-notes-name-the-wrong-cause.md). |
| Validators, or their sentries, restart alone; followers stop cleanly | Ready in 6 to 7 s. With three listed producers and one down, nothing is confirmed. The manual now says so. |
| Five of nine nodes are listed, and all five are down | Running nodes go on. Starting ones stay at `no_quorum`, as with any majority gone. The manual had promised a start. |

A wrong guess: publishes one after another seemed five times slower with a list, 769 against 4,330 in 15 s. Other runs had shared the cores. Alone, it was 1,895 against 1,893 in 8 s.

`test/record -trusted` passed seeds 1 to 4 without applications. With them, three runs at once beside six other networks on four cores, seven of seeds 5 to 13 failed.
Six had `late_wrong`: votes were read over 9 s after signing, without the mark. One of those also had a block after 10.5 s, in a run whose status calls took up to 8 s. The seventh had a failed request from a node that shares its key.
The recorder was probably short of processor time, which was not proved. With the cores to themselves seeds 5 to 10 passed, and 11 to 13 were not run so. No run broke a rule on readiness, gaps, copies or crashes.

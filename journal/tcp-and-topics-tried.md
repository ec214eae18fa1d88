# TCP and topics, tried by somebody else

Written and measured by a model that wrote neither. The runs are real processes in one network namespace, with nftables and no delay,
on four cores of a machine with a load of 30 to 220. So they show faults, and their times are no benchmark.

## What was run

| run | result |
| --- | --- |
| Ten nodes, twice for 28 minutes, once with `-race`, and for 20 with `-race` after the fixes to TCP. A producer and a validator had no UDP, one node was forced to TCP, one took no calls, and one ran `977975b4`. UDP was blocked, blocked one way and policed. Nodes were cut off, paused and wiped, and all but one restarted. | No crash and no race. Each node ended every fault on the right transport, but twice one took up to a minute to leave TCP. Both were `-race` builds that were short of CPU. That is not traced: their tries may have timed out, or gone to a peer that has no UDP. The producer on TCP had 26 to 38 descriptors and 70 to 100 goroutines, which fell again after each rise. |
| Three servers and 40 nodes on TCP for ten minutes, eight paused and eight killed in each round, later with up to 50 junk connections a second | The first server kept 51 to 60 descriptors and 55 to 73 goroutines. With junk it had at most 279 and 282. It took at most 80 MB. |
| Twelve nodes on TCP for five minutes, four of them paused at a time, with blocks of up to 1.5 MB | The slowest block at two other nodes, one of them on TCP, took 1.4 s. With junk the server stayed at 287 descriptors and 291 goroutines. |
| `api` or `metrics` on the node's port in seven spellings, another program on it, and five restarts on it | The node starts each time. It does not take a port that is freed later. |
| 256 topics among 12 nodes, and 128 among 24, with 3% loss, two nodes that take no calls, two on TCP and a validator | All 15,926 deliveries came, the slowest in 1.05 s. |
| Eleven variants of `topics.txt` | All are read rightly. An empty file has no topics. |

## A validator gave its address away

The only sign was the note `nat` on a validator that had gone back to UDP. The return starts a check of the node's reach, and that path alone had no test for sentries.
The sentry then asked four strangers to dial it: 12 datagrams in the test. The refusal now stands where a check begins, and a sentry ignores a private peer's Check.

## Three ways to stay on TCP for ten minutes

Partitions did not do it, not even three in a row. These did, on a node with sound UDP.

**Its judge was away for 26 s.** Deferred blocks counted as arrears, the trial began, and the judge's return was taken for TCP's doing. They no longer count.

**Its link was congested for 26 s,** for both transports. The same mistake.

| option | result |
| --- | --- |
| Every first trial lasts 45 s | The congested node was back after 45 s. But a policed one went back too, and was late again: the simulated test of that failed. Taken back. |
| **It lasts 45 s unless the node gains within 5 s** | Both pass. Trouble that ends in those 5 s, in place of 15, still misleads it. That is a known issue. |
| Measure UDP while on TCP | It needs a load that trips the policer, so it makes the node late as well. Not built. |

The length of a preference also never fell, so a few incidents in a year would have made it four hours. It now starts over after ten good minutes.

**Its peers on TCP fell silent.** The clients' record found this (`transport_wrong`). A node with a caller was not deserted, so it forgot that UDP had failed,
and was "back on UDP" for a second while that was still blocked. Three such moves count as a flood filter. Three restarts of its peers did the same. Now only an answer by UDP leads back.

## Announcing 256 topics

I expected posts to be refused for two minutes among a dozen nodes. They were not: a search asks all of so few contacts at once, and lists of topics do the rest.
256 posts at once all came within 0.4 s among 12 nodes, and 0.8 s among 60. The wait showed elsewhere.

| a node has 255 topics that nobody else reads | before | after |
| --- | --- | --- |
| The first message on one more, whose readers have links enough: 12 nodes, at once and 30 s later | 12.6 and 19.8 s | 0.7 and 0.5 s |
| The same among 16 | 9.7 s | 0.5 s |
| A search for an ordinary service, among 12 | 4.1 to 4.5 s | under 1 s, in virtual time |

Each is one run. The first two rows are the gain of the glance, and the third that of a line of its own for other searches.
Before, the wait ended only when some reader happened to rotate to the node.

Skipping lookups in a part of the ID space that was just surveyed would at most double their rate, since a peer hears only ten questions a second. Not built.
So the announcements themselves still take about two minutes in so small a network.

## The messages that never came

40 nodes on one core, with 32 topics and a mean lag of up to 0.5 s, lost 0.30% of 44,699 deliveries, like the run in [many-topics](many-topics.md).
Of the 37,702 whose reader and poster both stayed for 10 s, none was lost, and the p99.9 was 9.2 s. So they were late for nodes that left. The benchmark now prints that row.

## A post with no subscriber yet

The released manual knows only 202 and 429, and promises 30 s of offers. An older acceptance script that posts before anybody subscribes failed on the new 503, after 10 s.

| option | verdict |
| --- | --- |
| Keep 503, as a step of the upgrade | A released program that starts before its readers exits, and `wait=0` blocks for 5 s. |
| **503 behind sentries, and elsewhere with `subscriber=true`** | Behind sentries the network may be full of subscribers that the post cannot reach, which was the complaint. The command and the Rust client are new, and always ask. |

The price: a plain post on a misspelt topic gets 202, and only the note after 30 s.

## The record, all together

An upgrade from `977975b4` now goes on to trusted nodes, header version 3, wide blocks, large votes and firewalls. [Its page](../docs/contributing/record.md) has the new rules and what it leaves out.

| seeds | breaches | cause |
| --- | --- | --- |
| 720001, 720003 | A large vote got 413 | The record's: it gave a node 3 s to read its file, and the manual says 4. |
| 720001 | A node on TCP was refused a post on a topic that it alone read | As designed, but the manual did not name TCP. The rule passes over that one case. |
| 720003 again, 720009 | An archive's wide block got 413 over HTTP | A peer's answer was limited to 16 MiB. Fixed. |
| 720007 | `transport_wrong` | Above. Fixed. |
| 720002, 720004 twice, 720005, 720006, 720008, 720010, 730001, 730002 | none | |
| After the last of these fixes: 740001 to 740006, and 750001 to 750004 | none | |

## Second reading of replaced tests

| test | verdict |
| --- | --- |
| Three tests that posted with no subscriber, and were made to subscribe first | They kept their assertions, but no longer covered a post by a node that does not read the topic. Their failure was the break above. They post as released again. |
| Two tests of streams that take the peer for `977975b4` | Sound. They test a connection for each topic, which only such a peer still has, and a new test covers the shared one. |
| The topics' stranger skips the Topics frame | Sound. It hides no other frame. |
| `ACallerWithTheAddressOfAUDPPeerLeavesThatSessionAlone`, with five nodes for four | As strict about addresses. But with four it showed a real fault, a producer on TCP that reaches two of three peers, which I saw too. That has since been fixed, and the test has four nodes again. |

The record with everything together passed once more at `0e8d547a`, after the last change of the product, on the fresh seed 7731.

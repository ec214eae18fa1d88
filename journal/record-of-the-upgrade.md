# The promises, the record and old folders, checked before a release

A tester, a model that wrote none of the product, listed the promises from the requirements and the manual before it read the [record's](../docs/contributing/record.md) checker.
It then compared the two, ran fresh seeds, and opened folders that it made with every release. All runs were real processes on four cores of a machine with a load of 30 to 290.

## The promises

Rules in bold are new. "Not checked" means by the record. Its page says which other tests have most of those.

| source | promise | rule |
| --- | --- | --- |
| Brief | p95 of 1.5 s among 10,000 nodes. Dead delegates cut nobody off. Both bounds on upload. 5,000 votes a second. | Not checked: the lab |
| Saving | A block has the bytes, size and label that were sent. | `wrong_bytes` |
| | A saved block survives a crash. A pending one keeps spreading, after a restart too. | `forgot`, **`saved_missed`** |
| | It survives a power cut. A failed sync or full disk is no success. A damaged block is fetched again. | Not checked: the fault suite, the audit |
| | Success means `confirmations` copies, two of them on trusted nodes. | `few_copies`, `few_trusted` |
| | Those copies include the retained predecessors. | Only through `confirmed_missed`, after lost disks |
| | Confirmed is never taken back. | `confirmed_missed` |
| | Success names the request's block. A repeat by number or ID makes no second one. | `wrong_block`, `swallowed`, `retry_duplicated` |
| | A used number is not signed again, even after a lost disk with a guard. | `number_reused`, `guard_passed` |
| | A refusal or an abandoned stream publishes nothing. | `refused_published`, `unsealed_published` |
| Reach | A connected node gets a block in 10 s. | `late` |
| | A node that was away catches up, within 10 s of a holder being in reach. | **`late_catch_up`** |
| | It does so after up to an hour. | Not checked: the packages' tests |
| | It is not ready before it has caught up, and is ready then. | `ready_alone`, `ready_early`, `stuck_unready`, `stuck_key` |
| | Until then it neither publishes nor votes, and denies no block. | **`signed_unready`**, **`denied_unready`**, for starts only |
| | A node that falls behind says so. One key cannot harm the others. | Not checked: the fault suite |
| Delivery | Once, in order and with no gap, by cursor or position, across crashes, lost disks, moves and the upgrade | `out_of_order`, `repeated`, `false_gap`, `read_refused` |
| | Every version comes, after a `conflict` with one ID. Repeats are marked. | `version_missed`, `sibling_unannounced`, `conflict_id`, `repeated` |
| | A consumer's acknowledgement is on disk when it is answered. | `ack_forgotten` |
| | Consumers keep blocks past the retention. Gaps, checkpoints, the order across producers, heartbeats. | Not checked: the audit, the packages' tests |
| | `received_at` is true. Streams follow the judge. | `false_arrival`, `unjudged`, `falsely_rejected`, `judge_misled` |
| Votes | 99.9% arrive, and 99% at every node, large ones and after a pause too. | `votes_lost` |
| | They are genuine, of the stream's groups, once each, with one ID, and from after the start. | `vote_invented`, `vote_unproven`, `vote_group`, `vote_repeated`, `vote_id`, `vote_stale` |
| | No loss is silent, and an exact count is right. | `votes_uncounted`, `votes_untold`, `missed_wrong` |
| | `late`, `wait` and `window` | `late_wrong`, `vote_unheld`, `window_missed` |
| | `max_age`, and that no vote is over 20 s old | Not checked |
| Topics | Messages are unchanged, come once in two minutes, and pass a judge first. | `message_invented`, `message_repeated`, `message_unjudged` |
| | Subscriptions outlive a restart. A post with `subscriber=true` has somewhere to go. | `subscription_wrong`, `stream_outlived`, `post_vanished` |
| Operations | A node without UDP does everything over TCP, and goes back. | `transport_wrong`, and all other rules |
| | Nobody but its sentries learns a validator's address. | **`validator_exposed`** |
| | A node ends cleanly, and logs no bug. | `crash`, **`logged_error`** |
| | A network upgrades node by node. | All rules, with `-old` |
| | Every release's folders, cursors and positions open. | **`test/releases/reopen.py`** |
| | A node of `977975b4` that runs on past the new network file catches up once upgraded. | One scene, below |
| | Trusted nodes defeat hostile contacts, and seal keys. NAT. Members and bans are on disk. Limits of memory. A backup of a running node. | Not checked: the fault suite, the audit, the packages' tests |

**The flags did not bring everything together.** With `-old`, nodes of the release ran with no judge, topic, service or pool, and the two with a signer began on the new command.
That dated from a release which had none of those. So no mixed network had ever carried them, and no guard's record was upgraded. Now every node begins on the release with all its flags, and the rules' exemptions for that are gone.
Wide blocks, large votes and trusted nodes still begin only after the last node has upgraded, as the manual demands. Groups, sentries and spells without UDP are there throughout.

**Each new rule can fail.** All six catch a doctored record. We also ran a node that votes and denies blocks while unready, with a planted error in its log, a validator without its sentries, and one downlink of 2 Mbit/s.
That tripped all but `saved_missed`, which needs a block to vanish from every disk.

## The runs

Each seed from 810001 to 810030 was run once. Of those, 22 had `-old -trusted -firewalls -wide`, on commits from `74a1ab71` to `7fcfcbd6`. **Twenty passed, and two failed `transport_wrong`.** Both are below.
The last five had the fix for the first as it landed, and passed. The first four were run before the release's nodes had their applications. Seed 810007 ended with two nodes still on the release, and passed. Seed 810008 had the planted faults, and six had `-race`.

| in the 22 runs | count |
| --- | --- |
| Stops and starts, pauses, partitions, impaired links, spells without UDP, old or empty disks | 1,010, 86, 174, 100, 200, 161 |
| Confirmed blocks, wide ones among them, and forked numbers | 42,018, 124, 944 |
| `block` events, those that were timed, and timed catch-ups | 2,093,152, 161,546, 474 |
| Votes that were owed, large ones, to readers of groups, and lost | 1,745,728, 78,885, 78,719, 0 |
| Gaps, panics | 0, 0 |

After the last fault the slowest block took 6.2 s, and the last node was ready within 15.3 s. That node had caught up 13 s earlier, and was still checking with its peers. We did not trace it.
The only error in the logs was that of a producer whose lost disk had a pending block. Once, a validator of `977975b4` had a false `sentry_refuses` for 0.2 s after a partition.

### Tries of UDP that went to a peer without it

In seed 810018 a sentry lost UDP for 2.4 s, and stayed on TCP for 34 s after that. It was not short of CPU. The other 24 undisturbed returns in our records took at most 4.4 s.

A node tries UDP with one of the peers that it has called by TCP. If one of those has no UDP for good, the pause between tries is already at its limit of 10 s when the node's own outage begins.
The peer was drawn at random, by a scan from a random place, so one that follows many others in the roster was drawn most of the time. Peers that had called the node by TCP wasted their tries in the same way.
The record does not show the tries, so this is the cause that we could reproduce, in virtual time: ten nodes, one of them without UDP, and another's outage that ends 0.8 s after it has moved.

| the peer that is tried | outages | back on UDP: p90, worst | all its sessions back: p90, worst |
| --- | --- | --- | --- |
| At random, as before | 243 | 12.1, 29.1 s | 29.5, 96.2 s |
| The one whose try is longest ago, and of those the first | 286 | 10.1, 13.1 s | 14.0, 25.4 s |
| **The same, and of those one at random** | 277 | 10.1, 13.1 s | 14.8, 25.4 s |

Our first scene showed nothing in 665 outages, since the node without UDP had made all its calls itself. The others have to have called it.
With the second row every node begins with the same peer, and the schedule `9754u` failed by the relays' mean. Twelve of its 14 nodes lose UDP at once, which is a known issue.
The third row draws the first try as before, and that schedule passes again. That is timing, and no fix of it. It passes all of `9700u` to `9799u`, and 200 fresh schedules with firewalls.
We did not build a preference for peers that claim to be reachable: a returning node makes no such claim, so its callers could not tell it from one without UDP.

### A twin on TCP

In seed 810011 node 8 ended on TCP after only two failures of its UDP. It had moved three times, and a third move makes a node prefer TCP for ten minutes.
Only the first was for a firewall. The second came in a partition, and the third 0.05 s after a firewall went up, which is too soon to be its effect.

Of 35 such needless moves in all runs, 31 were by the two nodes that share one `node.key`. The other four came around partitions, and lasted a second.
Peers keep a session with only one of the two, so the other finds all its contacts on UDP silent. By our reading of the code, if it has called any peer by TCP, and its last try of UDP there has failed, that is just what a node without UDP sees.
Clearing that failure at the next answer by UDP would not help, since a peer that has no UDP fails the next try too. We changed neither the product nor the rule, and added it to the known issue of two nodes with one key.
No client's promise was broken.

### Races

No run with `-race` showed a race. Two failed rules of time (`late`, `late_catch_up`, `stuck_unready`, `request_failed`, and once `post_refused`), and no other.

| seed | flags besides `-trusted -firewalls` | cores busy | statuses with `busy_cpu` | p99 of a status call | slowest block after the faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| The 22 without `-race` | `-old -wide` | 59 to 96% | 4 to 27% | 11 to 59 ms | 1.0 to 6.2 s | None late |
| 810013 | `-apps=false` | 89% | 31% | 96 ms | 4.1 s | Passed |
| 810020 | `-wide -apps=false` | 97% | 56% | 116 ms | 7.9 s | Passed |
| 810028 | `-old` | 94% | 45% | 196 ms | 4.5 s | Passed |
| 810017 | | 96% | 36% | 208 ms | 8.9 s | Passed |
| 810004 | `-old -wide` | 97% | 46% | 256 ms | 36.7 s | Late |
| 810006 | `-wide` | 99% | 55% | 267 ms | 19.3 s | Late |

We put both down to the load. They are the two with wide blocks and applications together, and 810004 shared its cores with our other tests.
The four late or unready nodes that we read had `busy_cpu` for most of their delay. The slowest gained a few blocks a second, and then the last 290 in under three seconds once the clients had stopped.
Neither was repeated on more cores.

## Old folders

`test/releases/reopen.py` ran each release on eight nodes: 48 blocks of 1 byte to 16 MiB from three keys, of which one forked in a partition, with both branches confirmed. Each node had four consumers. Half were stopped, and half killed.
`74a1ab71` then opened each folder with no peer in reach, and after that all together. Every prefix of every node's stream was resumed on that node and on a random one, by cursor and by position.

| release | bodies, alone | cursors | positions | consumers | marked repeats |
| --- | --- | --- | --- | --- | --- |
| `73d3b33` | 384 | 736 | 736, with `skip` | 32 | 1,878 |
| `c1295a6` | 384 | 736 | 736, with `skip` | 32 | 1,525 |
| `920cbc4` | 384 | 736 | 736, with `skip` | 32 | 236 |
| `87fee5a` | 384 | 736 | 736 | 32 | 770 |
| `92772d5` | 384 | 736 | 736 | 32 | 1,022 |
| `f7e2ce67` | 384 | 768 | 768 | 32 | 0 |
| `977975b4` | 384 | 768 | 768 | 32 | 0 |

Every body was whole, and every reader got all the rest in order, with the branch that it lacked. The two keys that never forked repeated nothing.
The repeats are all of the forked key, as `possible` siblings, [which is the rule](old-positions.md) for releases without siblings. So those readers do not resume exactly unless they drop such repeats.
The first three releases gave no lineage, and a position without one has been refused since `977975b4`. We gave `skip`, as the changelog says.

A folder of `73d3b33` has no file `network`, so its first start has the note `damaged_file`, and the script fails on that. The note's text is true, and nothing is lost. We left it.
At `5559ad7e` the six later releases passed again, and so did the tutorial and the manual's examples below.
With one byte changed in each folder, the script fails at that body.

**A node that is left behind.** Two of seven nodes stayed on `977975b4` when the file got header version 3, wide blocks, large votes and trusted nodes. They had the note `network_file`, and their peers `outdated_peer`.
They stopped at the first new header, went on publishing, got all 50 small votes and reported the 50 large ones as missed. Once upgraded, they had every block, and their cursors resumed exactly.

## The release's tutorial and examples

| what, unchanged | against | result |
| --- | --- | --- |
| The tutorial, the README's node, the backup and upgrade of the manual, the Python of topics and streams, `consume.py` and the sidecar | Today's command, put in place of its own in the release's tests of those pages. They change only the ports. | All pass. |
| The other tests of the release's command | The same, where they start it | One script fails: it matches a whole line of `follow`, which now has `received_at` and `latency_s` too. It passes once those are allowed. |
| `examples/bft` and `example_test.go` | Today's module, from a module of their own | They build and pass. The chain commits 67 blocks. |
| Today's README: the quick start, `larklab run` and `go test ./...` | A fresh clone | All pass, and the lab keeps all five promises. The tests, at `686afb74`, took 48 minutes of CPU. |

Two tests with nginx first failed by our mistake: nginx cannot change a folder's owner in a user namespace. They pass in a plain network namespace.

## After the last fix

At `46bf7e90`, the seeds 820001 and 820003 passed with everything together. 820002 broke no promise to a client, but a node [logged an error](event-loop-stalls.md#a-false-alarm).
After that fix, `297fca9e`, the seeds 820002 to 820007 passed, and a folder of `977975b4` opened whole. The three records that CI runs passed 10, 10 and 30 times of as many, ten at a time on a busy machine.

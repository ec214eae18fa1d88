# A node without UDP

A model that used Larkcast as a new user would could not join from a network that blocks UDP. The aim: such a node carries the same messages
over TCP. With a tenth of 100 real nodes on it, at 80 ms and 0.5% loss, those have a p95 of at most 1.5 s, and the others are at most 5% slower.
A model built and measured all of this. [The protocol page](../docs/protocol/tcp.md) has the result.

**The first half is met with room. The second is met in the simulator, and on real nodes in only half of the pairs.**

## How it was measured

The kernel has no netem. `lab/fabric` carries each node's IP packets through a TUN device and the lab's link model, so the kernel's own TCP meets
real delay and real loss. The 80 ms are the round trip, and each direction loses 0.5%. "Real" below means that. The runs of 4 and 20 nodes shared four
busy cores, have 8 blocks each, and show large effects only.

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who picks the carrier? | The core, at each handshake. The host only moves datagrams that are marked. | The host alone: it cannot tell an authentic answer from noise, and the simulator would not run the rule. |
| For the node, or for each peer? | Each peer. Being "on TCP" is derived. | One switch loses the peers that only UDP reaches: earlier releases, and the LAN behind the firewall. |
| How is a caller named? | Its address with an IPv6 zone, so every table and comparison keeps it apart for free. | A flag beside the address would have to be carried through some forty comparisons, and one miss lets a neighbour close a session. |
| How do votes overtake? | Three lanes before one connection, with little left to the kernel. The replay window grows to 16,384. | A second connection doubles the descriptors, and has the same trouble with the window. |
| An ability bit? | None. A node learns of a listener by calling it, before there is a session. | |

Only the chosen ones of these were built.

## The target

`scenarios/no-udp.toml`, real, on 32 cores that ran nothing else. Each pair has one seed, with and without the `no_udp` line. The figures are p95, in seconds.

| seed | the 90, all on UDP | the 90, beside TCP | change | the 10 on TCP | CPU at p95, before and after |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.486 | 0.449 | −7.6% | 0.452 | 56%, 61% |
| 2 | 0.426 | 0.465 | +9.2% | 0.467 | 40%, 58% |
| 3 | 0.412 | 0.439 | +6.6% | 0.448 | 36%, 57% |
| 4 | 0.502 | 0.467 | −7.0% | 0.481 | 57%, 65% |
| 5 | 0.427 | 0.462 | +8.2% | 0.460 | 43%, 58% |
| 6 | 0.415 | 0.435 | +4.8% | 0.438 | 39%, 55% |

The means differ by 1.8%, and the medians by 6.8%. Seeds 1 and 4 were each a fresh machine's first run, which flatters the mean: without them it is 7.2%.
Seeds 1 to 3 ran before the rates below were measured. No block was missed.

In the simulator, over six seeds, the 90 have 0.406 s with all on UDP, 0.406 s if the ten are behind a hard NAT, and 0.402 to 0.404 s if they are on TCP, which have 0.45 s.
So losing a tenth of the relays costs nothing here. The real runs are slow when their one machine is busy, whichever the transport, and TCP through
TUN devices makes it busier: about 65 ms of CPU for each node and block, against 51. That is the likely cause, and is not proven. It takes several machines to settle it.

| tried against that | gain by itself | kept |
| --- | --- | --- |
| Frames that come close together share a turn of the event loop | 2, 2 and 6% less CPU in three pairs of 20 real nodes, four of them on TCP. The p95 was the same in two, and 0.58 s against 0.38 s in one whose blocks met those of other runs. Not measured among 100. | yes |
| Members on TCP go last in the last hop (`tcp-members-last`) | Simulated: the 90 gain 0.7%, and the ten lose 8%. | no |

## Rates

The first version measured nothing over TCP, on the guess that TCP would pace itself. It paces each connection, but the core's timers start when a stripe
is handed over. On a slow link the stripes were late, were sent again, and were later still.

### The uplink

Real, 20 nodes, two producers behind NAT with no rate configured unless it says so. Each cell is p50 and p95 at the other nodes, in seconds.

| the producers' uplink | UDP | TCP, not measured | by the slope of the delay | and by its size, with longer timeouts |
| --- | --- | --- | --- | --- |
| 100 Mbit/s | 0.38, 0.45 | 1.00, 1.11 | 0.44, 0.72 | 0.45, 0.65 |
| 10 Mbit/s | 1.63, 1.67 | 6.2, never | 2.7, 5.6 | 2.3, 3.7 |
| 10 Mbit/s, configured | | | 1.86, 2.40 | 1.64, 1.69 |

The slope alone cut a fast link for 20 ms of noise, and raised a slow one while a queue of a second was draining. The timeouts alone, two round trips longer,
gave 0.39, 0.79 and 2.1, 4.8, and ended the false blame of delegates at 100 Mbit/s. A configured rate needs 5% off for TCP's headers, or the queue grows through each block.

### The downlink

Real, on links of 7 Mbit/s with no rate configured, where the chain needs 4. UDP has a p95 of 2.1 to 2.2 s there. Each figure is the p95 of one run.

| TCP | seconds |
| --- | --- |
| not measured | 2.6, 4.6, never |
| cut when answers are held up for 0.5 s | 4.8 |
| for 1.5 s | 2.3, never |
| for 0.3 s, with a doubling after each prompt answer | 3.0 |
| for 0.3 s, with rises of a fifth (kept) | 2.5, 3.3, 3.9, never |
| the same, and each sender keeps to an eighth of the claim (`tcp-pace-by-claim`) | 3.6, 4.9 |
| the kept one, with `down_mbit` | 2.4, 2.4, 2.5, 3.3 |

The runs scatter as much as the variants differ, so the gain is not firm. The traces show that the estimate finds 7 to 9 Mbit/s within two seconds.
At 20 Mbit/s TCP has 1.0 to 1.1 s, and UDP 0.8 to 1.0.

What remained was repair. The node asked for stripes that were only late, both copies came, and they kept the link full: up to 16,000 chunks in a run that nobody awaited.
A second model had the waits allow for the backlog that the probes show. These runs are real, with 20 nodes, of which six are on TCP at 7 Mbit/s with no rate configured.
Up to four runs shared four cores. Each figure is the p95 of those six in one run.

| what waits longer | seconds |
| --- | --- |
| nothing | 2.7, 3.3, 5.6, 8.6, 9.3, with blocks missed in the last three |
| the pull's requests alone | 2.8, 6.1 |
| the push alone, before anything is pulled | 2.3, 4.2 |
| the requests, and no pull at all while there is a backlog | 4.9 |
| the requests and the push (kept) | 2.4, 2.4, 2.4, 2.5, 2.5 |

At 100 Mbit/s, one run with the change has 0.50 s on TCP and 0.48 s on UDP. The lab's model of TCP shows none of this: it has one queue for all senders, and gives 2.2 s without the change.

### Congestion control

| real, p50 and p95 | UDP | BBR | CUBIC |
| --- | --- | --- | --- |
| 20 nodes, at the four on TCP | | 0.37, 0.52 | 0.58, 0.67 |
| 4 nodes, two producers on TCP, at the other two | 0.22, 0.23 | 0.32, 0.67 | 13.6, never |

With loss, CUBIC gives a connection about 1.22 × MSS / (RTT × √loss), which is 2.5 Mbit/s here. Sixteen senders make up for that, and two do not.
So the node asks for BBR. Where the host does not allow it, several connections to each sentry would be the remedy. They are not built.

A trace of the four nodes showed a second fault. The producer goes on at 34 to 95 Mbit/s into connections that carry 5, since a series of probes that is lost in the queue is never judged.
`tcp-cut-on-a-jam` cuts the rate when most of a series is a second overdue. Datagrams dropped from the queues fell from 50,000 or more to between 5,000 and 11,000, but old data
kept the later series late, the rate fell to 1 Mbit/s or less, and the producers accepted only 2 to 4 of 8 blocks. A floor of a quarter for each cut did not help.
Nor would a perfect estimate: on an uplink of 5 Mbit/s that was configured, 5 of 8 were accepted and the median took 13 s. So the patch is not kept, and this still fails.

## UDP that answers, and does not do

Simulated, 30 nodes, two minutes, p50 and p95 from the start on.

| the node's UDP | stays on UDP | tries TCP when it cannot keep up |
| --- | --- | --- |
| policed to 150 packets a second | never | 0.35, 9.6 |
| a guard that drops all for 5 s | 2.5, 3.2 | 0.83, 3.3, and it moves back and forth |
| drops datagrams over 1,000 bytes | 7.2, 19 | 4.1, 6.6, and it stays on UDP |

The flapping led to the rule on relapses. Loss, or a limit found by the gauges, was not used as the sign: a policer with a small burst looks just like a slow link.
The last row keeps up by pulls, late, so no rule moves it. It needs `--transport tcp`.

## What the schedules found

- A sound node moved to TCP when most of its *peers* had lost UDP, since they answered only by TCP. That took the last relays away. Only peers that still claim to be dialable count now, and only after 5 s.
- The model first counted TCP's headers against the bounds on upload, which two schedules of tiny blocks then broke. A node cannot know how its frames share packets, so the lab counts a frame as it counts a datagram.

### Ready and behind

In `3005fu` a node whose link was slower than the chain stayed ready too long. That was no rare case. In a simulated network of 24, a link that fell to between 0.5 and 4 Mbit/s
gave the wrong answer in 40 of 40 runs. Answers wait behind block data for up to 4 s, and so do the headers that say how old a block is. Both ways of noticing were late by that much.

The node now times its own Digests, which TCP does not lose, and goes by a block's age, less that delay. None of the 40 is wrong. The probes were the first idea, but they go to whoever sends,
so one peer could set their delay. The Digests go to peers that the node chose, and the median of five counts.

- The first version kept one peak for 10 s, and then fell to zero until the next answer. The node was ready for a second in between. It now keeps the maximum of a sliding window.
- It also timed a Digest from a first try that UDP had lost. Three of 574 schedules then had a node unready without cause, just after it had moved to TCP.
- The delay is the longest of that window, and not what each header met. So it errs the other way: at 4 Mbit/s, which is the chain's own rate, 3 of 8 runs were unready without need for 0.1 to 0.5 s.
- At 2 Mbit/s and less, 5 of 24 runs are also later with a block than their link explains. That was 3 before, and is not traced.
- On UDP a repeated Digest hides the delay, so the rule does not help there. A real node on UDP at 2 Mbit/s broke the same promise once.

### A node that forgot itself

In `1087vrlu` a node's only peer lost UDP, so the node went on over TCP. That counted as being behind NAT, and it struck itself from its memory of reachable nodes. After a pause it then
needed one answer more than the others did. They remember it for an hour, so now it counts itself for as long. After a restart on TCP it does not, since it cannot tell how long ago that was.

### What still fails

Of 574 schedules with `-firewalls`, 4 fail, and none gives a wrong answer. It was 8 of 474, and in the first sweep 13 of 434. CI's hundred are held to every promise.

| seeds | what happens |
| --- | --- |
| `1061vrlu` | A producer on TCP hands a small block to one relay, which serves all five others. The producer was mute earlier, so the checker leaves it out of the mean. |
| `1027vrlu` | A voter refuses one cast, 2.4 s after 43 of 49 nodes have lost UDP. It has not yet moved to TCP. |
| `168u` | A start takes a second too long, while it asks a mute holder for blocks. It fails in the same way without firewalls. |
| `1086vrlu` | A voter refuses three casts while most clocks are wrong. So it does without firewalls. |

`82u`, `2013tu` and `2057tu` broke the mean with few relays left: in the first, 16 of 17 nodes have no UDP. They pass now, but nothing was done for them, so only the timing has moved.
A node on TCP relays nothing, and one copy for each receiver then exceeds the mean. The remedy would be to let nodes relay whose TCP port is open. That is not built.

Four runs of `test/record -firewalls` kept every promise.

## Nodes that have UDP

The schedules without `-firewalls` run with the transport `udp`. Run once with `auto`, 400 of them kept every promise. In the 100 that were counted, with 1,938 nodes, partitions, restarts and loss
moved no node to TCP, and began no trial.

Fourteen acceptance scripts cut nodes apart by dropping UDP alone. With `auto` that no longer cuts, so they show what they were written for only with `udp`.

| scripts | with `auto` | with `udp` |
| --- | --- | --- |
| `cut-off-stays-ready` | Fails. The node is ready, and rightly: it is on TCP and has the block. | passes |
| `removed-key-rival-never-spreads` | Fails. The second producer sees the first one's block and takes the next number, so the awaited conflict never arises. All nodes have all blocks. | Passes. Its program sets the transport in Go, not from the environment. |
| `lost-disk-signs-a-number-again` | Passes, only since there is no partition. | fails, as is known |
| `cut-off-minority-makes-a-node-ready`, `gap-though-an-archive-has-it`, `guard-on-own-key-ignored`, `guests-starve-lists`, `one-contact-skips-blocks`, `position-without-lineage-skips`, `removed-key-strands-confirmed-block`, `retry-by-id-doubles-after-a-failover`, `reused-number-confirmed-and-missed`, `unmet-sentry-acknowledges-votes`, `versions-beyond-48-are-omitted` | pass | pass |

`udp-policer`, `descriptor-limit`, `vpn-comes-up`, `short-lease` and `upnp-no-renewal` fail for another cause, and did so at `54797c30`, before TCP. They count the votes delivered at nodes where nothing reads votes,
and such nodes are sent none. With a reader at each node all five pass under `auto`.

## Half an upgrade

Among six reachable nodes, of which two ran `977975b4`, two nodes on TCP were ready in 11 s, published and got all blocks. When four of the six took no calls, they got
the block and never became ready. That is right: a node that hears from a minority cannot tell closed ports from a partition. The note `tcp_unanswered` says so.

A test in virtual time has four nodes, of which one takes no TCP calls, and three confirmations. A block stayed pending in 23 of 60 runs. That was first put down to the producer on TCP,
and the test was given a fifth node. A trace showed the other one: the node with UDP alone. It was reachable, so it asked for no relayed receipts, on the ground that anybody can call it.
But the node on TCP could not. A producer whose TCP port is closed now has receipts relayed when it has too few contacts, and they count only through two relays. The test has four nodes again, and passes 60 of 60 runs.

Two contacts that lie together could thus confirm its block, as they could for a producer behind NAT. They could already, by calling it under a third key.
A node whose port is closed by a firewall does not know that, and still stays pending.

## Leads that were followed up

A model took these from the known issues and from a tester's notes. The simulated runs have twelve nodes, of which one is odd, and give the p99 of all arrivals.

| lead | result |
| --- | --- |
| A router takes the renewal of a TCP mapping for a conflict. | Fixed as for UDP: `TestUPnPRenewsItsTCPMappingAndSparesANeighbours`. |
| A node that has dialed itself by TCP takes its UDP port for open. | Fixed: `TestLostUDP_CallToItselfProvesNoReach`. |
| A validator whose UDP flow is misrouted tries no new port once TCP answers. | Fixed: `TestLostUDP_ValidatorTriesNewPorts`. It costs a socket and a Hello for each try. |
| A validator on TCP whose link carries three quarters of the chain saves fewer blocks than on UDP. | Not any more: 6 against 3, in one pair of real runs. |
| Congestion ends as a trial of TCP begins. | A first preference of two minutes (`tcp-shorter-preferences`) takes a day's 4 h on TCP to 48 min, where the test allows 24. A policed node goes back once more, and has 8.9 s against 0.27. Not kept: late blocks are worse than a relay less. |
| Three outages of UDP keep a node on TCP for ten minutes. | With 45 s for the first such preference (the same patch), a node behind a flood filter is barred once more, and a fourth outage still brings the ten minutes. Not kept. Whoever can block UDP can also go on blocking it. |
| A path that drops datagrams of over 1,000 bytes leaves a node on UDP. | With Hellos of full size (`full-size-hellos`) it starts on TCP, and has 0.26 s against 4.6. Not kept: every handshake's first datagram is five times as long, and it finds neither a path that narrows later nor one that is narrow only inwards. Such a path is outside the assumptions, and no block was late. |
| A policed node behind NAT moves single sessions back and forth. | Real, 100 s each. At 70 packets a second it did not, and 5 blocks were late before the trial. At 20 it went back to UDP once, as a handshake passes the policer, and 9 were late. It stayed on TCP within 70 s. One relapse less would spare half of those, and worsen the row on outages. |
| A node whose downlink is no faster than the chain is unready without need. | It did not show at eight rates from 3.8 to 5.3 Mbit/s, now that the simulator has connections. So there was nothing to try each header's own delay against. |

# What a start costs

Models wrote the code and this page. Figures are simulated unless they are marked real.

## The problem

At 10,000 real nodes, ten to a core, nodes that restarted together needed 9 to 15 s to be ready, and the other nodes' next block took 3 s.
The simulator shows the same with 500 nodes, of which all on two machines of 25 die for 4 s: `--per-machine 20 --library-verifier --slowdown 1.7`.

## The roofline

There a node has 100 ms of CPU a second, and blocks and votes take about 65. A packet costs each end 0.14 ms, a handshake 0.5 ms, and a missed block about 30 ms.
A start must ask the 170 nodes that it remembers, and about 40 more call it. At four packets each that is 0.22 s, or 6 s of what is left. The missed blocks are under a third of that.
So the meetings decide, and their packets cost more than their key exchanges.

A returning node sent and got 4,280 packets in its first 12 s, of which about 800 were the chain's own. The rest, by kind:

| packets | before | after | what was wrong |
| --- | --- | --- | --- |
| Pings and Pongs, alone | 1,050 | 550 | Each end said *Keep* in a second Ping, once its table had taken the other. Each Pong left apart from the Heads. |
| Digests and Heads | 900 | 220 | The first question came a review after the handshake. Both ends asked, and the start repeated up to 32 a second. |
| Handshakes and Resets | 990 | 700, with the first Ping and Digest | Both ends dialed at once. Answers came after the repeats had left, since all 190 were dialed together. |
| Datagrams for the last run's sessions | 370 | 310 | Mostly Pings from peers that miss the node. |

## What changed

1. **A meeting is four packets:** Hello, Welcome, Finish with a Ping and a Digest, and the Pong with the Heads. Control messages that wait for one peer share a datagram, and a start asks in the turn of the handshake.
   A ready peer does not ask back, since the start sends a Hint if it has more. No Reset answers a peer to which a Hello is on its way. The wire is unchanged.
2. **A node says Keep at once** to a peer that it expects to keep. That Ping was also the accepting end's first measure of the round trip, so it still goes if the handshake may have had a repeat.
3. **Dials that can wait share one pace,** which falls with the node's lag. The turns stay short, so the live block and the missed ones do not wait a second at each step.
4. **The 5 s for the other peers pass beside the fetch.** They used to begin when the quorum's blocks were saved. A peer whose call the pace has put off still has 5 s from that call, but the start goes on as soon as it has answered.

| | median ready, s | over 10 s late, of 39 | untouched nodes' p95 for the next two blocks, s (calm: 1.3) |
| --- | --- | --- | --- |
| before | 11.7 | 12 | 2.06, 2.45 |
| 1 | 10.0 | 5 | 1.88, 2.32 |
| all four | 8.0 | 1 | 1.70, 1.62 |
| all four, at half the pace | 8.1 | 0 | 1.94, 1.71 |

The gains of 2, 3 and 4 were not measured apart. All rows are one seed.

Real, 50 nodes on five cores without AVX-512, of which ten restart and one stays dead. Both builds ran at once, on three seeds. The median was ready after 5.7, 5.6 and 5.6 s, and the last after 6.0, 5.9 and 5.9.
With `dfdd41a6` that was 6.5, 6.9 and 6.6 s, and 7.4, 8.6 and 7.2. A real network of 12 nodes that upgraded from `dfdd41a6` under kills and partitions kept its promises.

## When all nodes restart

2,000 real nodes were still ready only after 10 s, and had each asked 130 to 780 peers. There were two more causes.

- No peer is ready then, so the phase of sampling lasts up to 5 s, and the wait came after it. Now the wait begins with the quorum.
- A node looked up its own ID at its first answer, when neither end knew its depth. It then dialed all that was named. Now it first calls the nodes that it remembers.

With 700 nodes, five of them trusted, at `--slowdown 1.2`, both together took the median from 8.7 to 6.2 s, and the handshakes from 302 to 264 a node.

Without a shortage of CPU, and without votes:

| nodes | relays that relay again within 15 s | p95 before, s | from 15 s after, s | median ready, s |
| --- | --- | --- | --- | --- |
| 1,000, the final build | 709 of 720 | 0.39 to 0.42 | 0.38 to 0.41 | 2.3 |
| 10,000, with the first four changes | 7,158 of 7,200 | 0.42 to 0.48 | 0.40 to 0.46 | 6.1 |

The larger run took over an hour of CPU and 21 GB or more. **It had one violation,** which was [the simulator's own](bugs/wait-begins-in-the-past.md). One start of 10,000 ended 4.4 s after its quorum, with no recorded answer from a node that a peer had named.
The two had a session, and no block was missing. So soon a start ends only if every row is complete. Either the record missed that answer, or the row was lost.

## A new network keeps the later wait

At first every node began its wait with the quorum. Three simulated tests then failed, whose load begins when the last node of a new network is ready. The network behind a flood filter was ready at 5.5 s in place of 5.75 s.

| seeds that fail | `9db42db7` | with the earlier wait | and 250 ms of warm-up |
| --- | --- | --- | --- |
| a filter with a burst of 60 packets | 31 of 96 | 56 of 96 | 8 of 50 |
| eight twins among 12 nodes: a block takes over 10 s | 0 of 96 | 4 of 96 | not run |

So the filter's rate follows the moment at which the load begins, and the weakness itself is older. It is not traced, and nor are the twins' late blocks.
A node that remembers nobody now begins its wait after the sampling, as before. Nodes that restart keep the earlier wait, and no run has tried them behind a filter.

## With the day's other changes

The first scenario, on the main branch with [the later fix of the wait](bugs/fetch-uses-up-the-wait.md) and others' work:

| seed | median ready, s | p95 | over 10 s late | untouched nodes' worst p95, s |
| --- | --- | --- | --- | --- |
| 1 | 8.0 | 12.2 | 0 of 39 | 1.65 |
| 2, not tuned to | 6.7 | 10.1 | 0 of 38 | 1.28 |

## Not done

- **Asking fewer peers.** The promise is that no holder whose address the node had goes unasked. Most of those are its table too.
- **Cheaper key exchanges.** A handshake is 45% exchanges, 28% one signature and 15% a new key, all in assembly. Remembering certificates across a restart would save the signature at one end, or 2% of a start.
- **The second Ping.** A node tells about 70 peers that it has finished joining, and each answers. News without an answer needs a new message.
- **Fewer Pings to the dead, and after a heal.** They are how a node finds the heal, and the census of heads that follows is how it knows that it is behind.

## What stands in the way

A start still takes about 2,200 packets where 850 would do, and on the slower of the two machines that takes 8 to 12 s. Any silent address costs 5 s.
`TestALoadThatBeginsOnSharedLinksDrawsNoCopies` is close to its limit of 2 copies: four other seeds gave 1.77 to 1.94 before, and 1.68 to 2.02 after. Its own gave 2.09 with one build of this change.

## The overlay's bounded tables

We read each for what falls out at 10,000 nodes or after a day, and found no second case like the node's own address. Nothing here was run for a day.

| table | what falls out | effect |
| --- | --- | --- |
| 128 lost peers | The oldest, after about six hours of churn, or when a fast relay loses a third of its 600 peers. | Their other peers call them, and they call too. |
| 128 remembered addresses | The youngest contacts. Lost ones fill what is left. | After some churn every start has a silent address, and takes 5 s. |
| 4,096 addresses of a crawl | Later ones. | The start waits its whole 5 s. |
| 128 departed peers, 512 avoided ones | The oldest, and new ones. | One other witness is enough, and a bad peer earns its score again. |
| 32,768 bits of recent addresses | Nothing, but a trusted node's 10,000 callers set up to half. | It takes more strangers for known, which only withholds a proof of reach. |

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

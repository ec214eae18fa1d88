# TCP in the simulator

A model built and measured all of this.

## The problem

Testers found a dozen faults of TCP on real nodes of `dfdd41a6`, and the random schedules had shown none. The simulator's TCP was an ordered link.
It had no connections, so nothing could wait for one, die in silence or come from a passing port. It did not even call the scheduler's `RoomFor`.

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where do the host's rules come from? | The host's pools, lanes and deadlines became `tcp.Table`, which has no clock or goroutine. The socket and the simulator both run it. | A copy would drift. The real socket under `synctest` has goroutines, so a seed would not give one run. |
| Segments, or a formula for each connection's rate? | Segments and acknowledgements, through the same queues as UDP. | A formula needs the far downlink's state, which another worker owns. |
| Which congestion control? | BBR's rate filter, pacing and window, since the host asks for BBR. | CUBIC is [measured on real nodes](tcp.md#congestion-control). |
| Can an acknowledgement be lost? | Only in an outage. Each names one transmission, and all earlier ones without an answer are lost. | Cumulative and selective acknowledgements would double the model, and mostly make up for such losses. |

Only the chosen ones were built. The model has about 630 lines, where a review had guessed 150: BBR alone takes 100.
One connection at 80 ms carries 94% of 2 Mbit/s, 88% of 100 Mbit/s with 0.5% loss, and 75% of 20 Mbit/s with 10% loss.
It leaves out BBR's probes of the round trip, the packing of small frames into one segment, and a FIN's retransmission.

Runs without TCP are unchanged: the records of three schedules have the same checksums before and after.
`larklab run` keeps the ordered link, since its nodes are real processes, and `lab/fabric` gives those the kernel's own TCP.

## What the schedules assert

- `hidden_queue`: when a node hands block data to a connection, that lane holds at most 128 KiB more than the connection takes in 0.2 s.
- `-one-on-tcp`: a schedule that passes with one node on UDP behind a hard NAT passes with that node on TCP, though its connections die in silence up to three times.

The first version of the rule counted all lanes, and votes too. It then blamed a small vote for catch-up that waited behind it.
The second took the pace of the last 0.2 s alone, and blamed a fast connection that had been idle for that long. It now takes the best of the last second or two.

The model was ported to `dfdd41a6` with that release's rules for connections.

| schedules with `-one-on-tcp` | fail on `dfdd41a6` | of those, break a promise | fail when the model was added |
| --- | --- | --- | --- |
| 60 at full size, from 100 | 59 | 11 | 1 |
| 100 small ones, from 200 | 27 | 23 | 0 |

On the release, most of the small ones are late after a silent death. Five schedules in all give a wrong answer.
The one failure in the last column does not count [catch-up that piled up](bugs/catch-up-piles-up-before-a-connection.md), which was fixed with it.

## Fresh schedules

These ran while the fallback and the rates on TCP were being changed, on the newest state of each.

| schedules | fail | what |
| --- | --- | --- |
| 200 with `-one-on-tcp -votes -trusted` | 1 | A voter refuses three casts in the 2.5 s after its connections have died (`8200023vrltk`). |
| 120 with `-one-on-tcp -full-size` | 2 | `8300083fk`, below. One relay exceeds the mean (`8300088fk`). |
| 200 with `-one-on-tcp -addresses -hardship -streamed` | 0 | |
| 24 with `-one-on-tcp -wide -full-size` | 0 | |
| 150 with `-firewalls -full-size` | 3 | Few relays (`8400043fu`). Full uplinks (`8400105fu`). A wiped node behind NAT knows only a bootstrap node, which cannot name its callers (`8400134fu`). |
| 100 with `-firewalls -one-on-tcp -votes -trusted -addresses` | 0 | |

None gave a wrong answer. Nor did 60 schedules of `FeaturesMeet`, with firewalls added, panic or pile up data.
An earlier seed, `122fk`, did deny a block: a node's connections died twice within 10 s, and the pause after its first call held up the second. That is fixed.

| tried | result | patch |
| --- | --- | --- |
| In `8300083fk` a producer's uplink is full of spare stripes, so catch-up takes 17 s. One lane for catch-up and pushes, on the guess that the host's order starved it. | 15.9 s. The guess was wrong. | |
| Its spare stripes go on for a slow member that never tells it Done, since neither is reachable. That member tells all peers. | It halves them for the blocks of which the member hears, and the seed takes 16.3 s. It would move most seeds. | `done-to-a-producer-behind-nat` |
| For `holder-without-udp`, four times as many silent contacts are called by TCP, and three times as often. | The same three of seven schedules fail. They wait for trusted nodes, or for a peer that can be dialed. | `seek-more-by-tcp` |
| A first trial of TCP always ends after 45 s. | Congestion that ends by itself is no longer taken for TCP's doing. But a node whose UDP is policed then goes back to it, and lacks blocks at the end of its test. | `first-tcp-trial-is-always-short` |

`relays-on-tcp` has no attempt. Its remedy is to relay over TCP.

## A fault of the model

`231k` failed because five SYNs in a row were lost, and after other changes eleven, over 15 s on a link with 0.5% loss. The lab counts a run of losses in packets,
and those were the link's only ones. For segments, a run now ends when the link has idled for 0.1 s, at the same mean loss. This changed the lab and not the product:
a node that does lose its SYNs for 10 s is cut off for as long.

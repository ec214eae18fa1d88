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

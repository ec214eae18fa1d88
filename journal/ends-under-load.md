# Uploads, readers and the command at the relay's rate

Models measured all of this. [two-ends](two-ends.md#the-ways-in-and-out) has the rates of each way in and out.

## Uploads wait in turn

A body of 32 MiB needs two thirds of the memory for uploads free at the moment of its request. Among overlapping uploads of 8 MiB that moment never came.
Six may now wait, for up to 6 s. Smaller ones pass the first only into half of its size, so they neither delay it nor are shut out by it. In the test it gets its room within 2 s.
Under a lasting overload those six add their own time to a block's delay. That was not measured with real nodes.

## An event is encoded once

`go test ./bench/publish -bench Readers`: 200 streams replay 1,000 blocks, three times. The process, with its clients, took 13.0, 12.2 and 12.1 s of CPU before, and 10.1, 10.5 and 10.7 after, in turn on a busy machine.
What remains for each reader is its follower (39%), the lineage of its position (17%) and its cursor (9%). Streams at one position would have to share those.

## The command stays slow for small blocks

A process that only starts and fails takes 8.5 ms of CPU, as in `977975b4`. Half is the kernel's, and packages initialise for 4 ms, of which none has over 0.3. So eight cores could publish 120 MB/s of 128 KB at most, and a relay carries 130.
Only one process for many blocks would help. That needs an order among requests that are in flight together, which HTTP's publish does not have, and was not built.

## CPU for a megabyte: no change

`bench/throughput`, three runs in turn with `977975b4`, on a host that held processors back in all but one run of each. Those two give the same ratios as before.

| | medians | the undisturbed runs | aim |
| --- | --- | --- | --- |
| producer, 128 KB; 1.5 MB | 0.75; 0.81 | **0.92; 0.87** | 0.7 |
| leaf, 128 KB | 0.60 | **0.74** | 0.7 |

With header version 2 the parity is 30% of a producer's profile: 9% to code it, 15% to hash it and 6% for its fresh memory. The header's root needs the first two, and 0.7 needs a fifth gone. Version 3 is the way there.
A leaf's profile has hashing at a third, system calls at a sixth, and nothing else over 7%.

The benchmark's firewall hid the leaves from UDP alone, so with the TCP transport they could be called past the relay. It now drops those calls too.

# What twice the capacity costs

Offered twice its capacity for ten minutes, a network had delivered [73% of its best short run](collector-and-index.md#sixteen-nodes). The aim is 90%. Models measured all of this.
**About half of that loss was the measurement's,** and the window lost nothing.

## The yardstick moved

The long run and the short ones were minutes apart on a busy machine. With one build and one load, sixteen nodes delivered 223 to 323 blocks a second from minute to minute, and 495 in a run shortly before.
Runs of 20 s that were offered 400, 500 and 900 delivered 339, 315 and 328. So the best of a few short runs tells more of the machine than of the network.

`bench/overload -beside` now runs new networks on the same cores, one after the other, with callers that wait for their answers. Those are full and have no history, so their rate is the capacity at that moment.

## The result

`-nodes 8 -producers 512 -size 200 -offer 700 -beside 160 -duration 10m`, with both networks on three cores and the generator on a fourth. The capacity was 270 to 400 a second. One run each, and every stream was checked.

| | share of the capacity | in single comparisons of 35 s | from the first stream to the last, at most | unready; votes lost |
| --- | --- | --- | --- | --- |
| `dfdd41a6` | 87.5% | 75 to 100% | 1.8 s | never; none |
| `9db42db7` | 104%, or **95%** without its last two comparisons | 84 to 104%, then 132 and 153% | 2.0 s | never; none |

Those two are not explained. A test suite ran on the same cores at low priority, and a run that was given up had two like them while a compiler shared the generator's core. The other five of that run had 83 to 102%.
So the margin over 90% is no larger than the noise of one run.

## Where the rest goes

Both networks were profiled at once for 25 s, and scaled by their time for signatures. This is the further cost of a block in the overloaded one, in per cent. The scale is good to about four points.

| | `dfdd41a6`, minute 7 | `dd5778eb`, minute 6 | what changed |
| --- | --- | --- | --- |
| HTTP, mostly the refused calls | 10 | 5 | A publish with a request ID was parsed twice, and called the event loop twice. |
| the collector | 4 | under 0.5 | [The index is packed.](packed-index.md) |
| searching a key's history | 1.7 | 0.5 | The same. |
| other work on the event loop | 7 | 1.5 | Each retry of confirmations looked at the keys that had no pending block too. |
| all | 25 | 6 | |

The changes were not run one by one. What is left is the price of answering a call: a read, a write and a wake-up. A caller that obeys `Retry-After` does not pay it.

## Other shapes

Blocks a second that reached every node, with one run each. The simulated ones last 25 to 40 s, and their callers wait for 6 s at most. No accepted block was missed.

| limit | blocks | producers | offered about the capacity | offered twice that | slowest once accepted |
| --- | --- | --- | --- | --- | --- |
| links, simulated | 1.5 MB | 4 | 6.8 | 6.7 | 3.1 s |
| | 1.5 MB | 1 | 5.2 | 5.2 | 1.3 s |
| | 100 KB | 4 | 80.3 | 78.2 | 1.9 s |
| | 100 KB | 1 | 80.5 | 80.6 | 0.4 s |
| processors, simulated | 2 KB | 1 | 268 | 267 | 0.2 s |
| | 2 KB | 6 | 283, and 333 of 410 | 400 of 560, and 418 of 820 | 0.3 s |
| processors, real, beside each other | 1.5 MB | 1 | 45.5 | 46.3, of 80 | 0.6 s |

The links' rows are from before these changes, which do not touch them. The simulator charges nothing for a refusal.

## What is left

Sixteen nodes on the three cores, offered four times their capacity for ten minutes, delivered 272 a second. The node that also cast the votes was briefly unready once, with a lag of a second or more. In one minute the p99 from the call was 10.3 s.
That was with the packed index alone, and is not traced.

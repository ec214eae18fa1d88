# An uplink on TCP is found from what is delivered

A producer on TCP [overrated its uplink](bugs/producer-on-tcp-overfills-its-uplink.md) 1.4 times, and a dozen rules on the slope of its probes' delay had failed. A model built and measured all of this.
[The protocol page](../docs/protocol/tcp.md#rates) has the result.

## Method

Real nodes ran in network namespaces, with the kernel's BBR. The kernel has no netem, so the node under test is behind a pair of TUN devices. A small program carries its packets between them:
through a link of the given rate with a queue of 100 ms, with 40 ms of delay and 0.5% loss in each direction. The other nodes are near each other, on unshaped links: six, or three and two sentries.
No rate is configured. A block comes every 3 s for 45 s, and one copy takes two thirds of the link. A push needs 1.3 copies, so a producer has about a tenth to spare, and one slow block delays the next ten.
Up to eight networks shared four cores. Runs of one build differ by 2 s, so only large effects show.

## Options

Each figure is the median and the slowest block of one run, in seconds, at 25 Mbit/s. "Near" is the acceptance script: 50 Mbit/s with no delay. Each row builds on the one before.

| the estimate | near | a producer | one behind two sentries |
| --- | --- | --- | --- |
| On UDP | | 2.7, 2.9 | |
| With `up_mbit` | | 2.8, 3.1 | |
| The slope of 16 probes' delay | up to 17 | 6.6, 10.6 | 6.0, 7.9 |
| A multiple of what was delivered, with the delay against `Peer.RTT` | 5.4, 12.5 | 9.0, 12.8 | 6.6, 10.7 |
| The delay against the connection's own least round trip | 6.0, 8.5 | 6.4, 9.1, with a slip in its first value | 3.7, 4.8 |
| A step that shrinks with each cut | 4.3, 5.0 | 4.8, 5.3 | 5.8, 6.9 |
| Never under 90% of the mean of four rounds | 2.8, 3.9 | 3.2, 4.6 | 3.3, 4.8 |
| In place of that, the mean since the queue began | 2.6, 3.0 | 3.3, 4.1 | 4.1, 4.7 |
| A quick return to what was lately delivered, and a cut only if three in four probes are late (kept) | | 3.2, 3.8 and 4.8, 6.7 | 3.7, 5.1 |
| In place of that return, a small step only once the same rate is found again (`tcp-caution-by-sameness`) | 3.5, 4.2 | 5.6, 6.6 and 5.4, 7.2 | 4.2, 5.3 and 3.2, 4.6 |

- **The host could have counted the bytes that its connections take.** That leaves out what the kernel and the path hold, and needs a second channel from the host. Probes show both, and every release answers them.
- **An overflow looks like a slow link.** TCP delivers nothing in order while it repairs, and then three times the link's rate. A cut by one round went to 15 of 25 Mbit/s.
  The mean of four rounds could hold the burst without the stall, and took the simulated link for 50. A mean that begins before the queue cannot.
- **`Peer.RTT` can be too low as well.** In one run it fell to almost nothing, probably by one false sample, and the rate sank to a third. The base now comes from the probes alone.
- **One connection should not cut the rate.** Under 7% loss it stalls and bursts, and a rate at its mean leaves it idle after each stall. A block of the schedule `118fk` then took 12 s, against 7.
  A faster recovery did not help that, and overfilled a fallen link. Behind one sentry, three pairs of real runs were the same with cuts and without.

## Two thirds of a link

The same method, after all of this round's changes to TCP, one run each. All 15 blocks were published, and no node was unready.

| on TCP, at 25 Mbit/s | median, s | slowest, s |
| --- | --- | --- |
| a member | 2.7 | 4.0 |
| a validator with two sentries | 3.1 | 4.1 |
| a producer | 3.3 | 4.3 |
| a producer behind two sentries | 2.8 | 3.6 |

Eight runs just before these each had two or three publishes refused and a block missing. The machine's disk was all but full then, which is the likely cause.
Earlier builds also ran at 7 and 60 Mbit/s, where no block of any role took over 10 s. A producer there at times published one block less than was offered. CUBIC was not tried again.

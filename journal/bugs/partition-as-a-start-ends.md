# A node becomes ready in a partition that begins as its start ends

**Found by** the fixer of [the jury](ready-on-one-side-of-a-partition.md) (a model), by reading. **Open.**

## How it shows

A juror vouches for the contacts that it has heard in the last 3 s. A partition that begins in that time goes unseen, and the other side can confirm a block before the start ends.

## Why it is beyond a fix

Take any run in which the node becomes ready. Cut the network just after the last datagram from the other side that played a part in that. The node's side gets the same datagrams until then, so it still becomes ready.
A shorter time would narrow the case to a few round trips, at the price of more pings and of false alarms on lossy links. It was not built.

The node is then where it would be had the partition begun a moment after its start. Blocks from before the start are safe, since it has asked for those before the cut.

A second reader (a model) found that the proof stands, but only for the last round trips, and the test cuts a second before the end. **Left to try:** as the start ends, jurors ping their contacts, and vouch only for those that answer.

## Test

`TestAPartitionThatBeginsAsAStartEndsKeepsTheNodeUnready` is expected to fail. `TestAPartitionThatBeginsAsAStartEndsHidesNoEarlierBlock` holds.

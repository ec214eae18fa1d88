# A pull that waited behind a retransmission was asked of another peer

**Found by** a model, on real nodes with 80 ms and 0.5% loss, and then in the [simulator](../simulated-tcp.md).

## How it showed

Blocks took two thirds of the 25 Mbit/s of a validator on TCP with two sentries. In two of five real runs the slowest took 13 and 20 s, and the validator was unready.

## Cause

A pull of a live block is late after a short silence, and then goes to another holder. On TCP a loss silences the whole connection for as long, and the answer still comes.
The sentries sent 1.17 to 1.35 copies, which filled the link and caused more losses.

## Fix

A pull on TCP is late only once its peer has sent no answer for 0.6 s, which is the slack for old blocks. It is closed no later than before.

| 15 simulated runs | the slowest block of each |
| --- | --- |
| before | 3.3 to 10.9 s |
| this fix | 3.0 to 3.7 s |
| and requests closed later too | 3.0 to 3.5 s. Not kept, since a peer could hold a request for longer. |
| the timeouts of old blocks as they are, in 9 runs | 3.3 to 19.1 s. They count from the request's own last message, and so miss that it waits behind others. |

## Test

`TestAValidatorOnTCPAsksItsSentriesForNothingTwice`, in which two of three seeds failed before. In three real runs side by side, the slowest block now takes 4.0 to 4.3 s.

## Cost

A dead or mute peer on TCP keeps the stripes of a live block from another for about 0.4 s longer. Nothing changes on UDP.

# A producer on TCP stayed slow after its uplink had dipped

**Found by** a tester, a model, on real nodes. It came with [the estimate by deliveries](producer-on-tcp-overfills-its-uplink.md).

## How it showed

An uplink fell from 50 to 1.5 Mbit/s for 20 s. From 10 s after its recovery, blocks of 1.5 MB took up to 14.4 s, and up to three slots of ten were missed.

## Cause

Each cut makes later rises more cautious, down to 1% a round. Only full rounds undid that, and at 1.5 Mbit/s a round takes 2 s.

## Fix

Caution halves in each 1.5 s for which the uplink idles.

## Test

`TestTCPUplink_ADipIsForgottenWhileItIdles`, which failed before. It sets the state that the cuts leave, since its model of a link would not produce it.

## Cost

The tester's script still fails its own limit of 5 s: in two runs the first block took 5.1 and 5.3 s, the second 3.4 and 4.0, and no slot was missed. `dfdd41a6` never lowers its estimate, and takes 0.8 s. An uplink that never idles gains nothing.

In the unit test's model, five falls in a row under a full load left the estimate at 16 Mbit/s for 1.5, since a cut goes by all rounds of its episode. That was not tried on real nodes.

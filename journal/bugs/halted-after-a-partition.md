# A chain stayed halted after a partition

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

After a cut of 70 s, no CometBFT peer was across it, and the chain never went on.

## Cause

Votes are cast once, catch-up asked only peers, and a node with all its peers never looked for others.

## Fix

After a request in vain, half of the requests go to a random provider of the catch-up service. A node also swaps its oldest outbound peer about once a minute, which lets transactions and evidence cross too.

## Test

`TestAStalledNodeAsksBeyondItsPeers` and `TestANodeWithAllItsPeersSwapsOne`, which failed before. In the tester's case the chain goes on 8 s after the heal.

## Other options, and wrong guesses

The first version never asked anybody from a node with no peer, since no request had been in vain. The test found that. Casting votes again would not bring the other side a commit that it missed.

## Cost

A search for providers with every other request of a stalled node, and a mempool's bytes for each swap.

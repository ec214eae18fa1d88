# Neighbours on one private subnet made a quorum

**Found by** an earlier round, which stated it as a limit; judged a bug by the reviewer of the record (a model).

## How it showed

A node of a public network restarted while it could reach only three ready peers at one address of 100.64.0.0/10, or on its own LAN. It got ready. The promise asks for three distinct subnets.

## Cause

Each peer at a private address counted as a subnet of its own, so that a network can run on one LAN.

## Fix

That now holds only while the node knows of no public address among its peers, its memory and its bootstrap list. Otherwise private addresses count by /24 or /48 like any other.

## Test

`TestNeighboursOnOnePrivateSubnetAreNoQuorumOfAPublicNetwork`. Shown in virtual time only.

## Other options, and wrong guesses

The limits on sessions and the shares of the upload budget still spare private addresses. The budget's total is capped whoever asks, and that is what is promised.

## Cost

A network that is mostly on one LAN and has one public node now needs three subnets, or most of the nodes that it remembers.

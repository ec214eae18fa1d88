# Nodes that joined together never got a removed producer's history

**Found by** the tester of the core (a model).

## How it showed

Three nodes held the history, and four joined and were given the key as a former one. All four excluded its blocks, and then outvoted the holders for every later joiner.

## Cause

A peer that had never heard of the key counted as saying that it had no blocks.

## Fix

On a node that knows nothing of the key, only the peers that hold some of it vote, if they are as many as confirm a block. Every contact is asked first.

## Test

`TestNodesThatJoinTogetherGetARemovedProducersHistory`.

## Other options, and wrong guesses

Giving each joiner a fresh hour for witnesses would let a removed key's accomplices extend its history on every new node, for good.

## Cost

If no honest contact remembers the key at all, `confirmations` accomplices decide its history on a new node.

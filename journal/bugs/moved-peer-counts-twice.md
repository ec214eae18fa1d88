# A peer at another node's old address counted twice

**Found by** the tester of the operator's tools (a model).

## How it showed

Five nodes were down. Two came back, one of them at the address that a third had had. They got ready, a confirmed block read 404, and its number was signed again.

## Cause

The majority counted remembered entries, and a peer matched an entry by key or by address. An entry at the node's own new address left the total. The memory also dropped a node as soon as another had its address.

## Fix

An entry with a key is matched by key alone, in the quorum and when the memory is revised. Only the entries of the `peers` file go by address. Both the majority and the ready peers are counted by distinct keys.

## Test

`TestANodeAtAnotherNodesAddressCountsOnce` and `TestANodeIsNotForgottenBecauseAnotherHasItsAddress`.

## Other options, and wrong guesses

The `peers` file has no keys. A node that has lost its store and has also moved to an address in that file still takes that entry for itself.

## Cost

A node that comes back with a new key no longer answers for its old one, which stays in its peers' totals for an hour of running.

# A node that is restored from before its first peer is ready at once

**Found by** the tester of the operator's tools (a model).

## How it showed

With `confirmations = 0`, the only bootstrap node was restored from a backup made while it was alone. It was ready in 0.15 s, and signed a number again that its two running peers held.

## Cause

A node that has a store, remembers nobody and has no other bootstrap address takes itself for a network of one. Its peers had not called yet.

## Fix

A node that finds itself in the bootstrap list now listens for 3 s before it takes itself for alone. Its running peers call within that time. On real processes, restores after 0, 7 and 40 s went on with the next number each time, where the first had repeated one.
The cost is 3 s on each restart of a network of one that lists itself. `TestANetworkOfOneWaitsLongestForCallersOnAnEmptyDisk` used to demand under a second.

It does not help if the peers are down or cut off too, or if the node's own list does not name it. Until a peer calls, the node cannot tell this from the restart of a network of one, which the promises let get ready with nobody. Waiting 5 s for callers was [the first form of an earlier fix](empty-bootstrap-ready-early.md), and failed the acceptance case `torn-tails`. That case restores such a copy, so telling a copy from the original does not help either.

## Test

`TestANodeThatIsRestoredFromBeforeItsFirstPeerWaitsForCallers` failed before.

## What is left

A node that nobody calls still cannot tell, and signs. While its peers retain the number, [both blocks are delivered](../every-version.md). After that they would have to take blocks of any old number, with which one key could keep its history alive for ever, so the block stays where it is, and the status has the note `block_stranded`. `TestANumberThatARestoredNodeSignsBeforeItsPeerCalls` shows both. With the default `confirmations` such a node waits for a peer.

## Attempts to break that

A reviewer (a model) found no way to keep the number from repeating. Stranding is a chosen bound, not a necessity: peers could take a few old numbers for each key.
The note lasts only while the block is in the window, so an operator without the alert can miss it. The second trigger, a lost disk, had no test, and is now a case of the same one.

## A first node with no bootstrap list

Its peers may list it all the same, so it now listens for 3 s too. The second case of `TestANodeThatIsRestoredFromBeforeItsFirstPeerWaitsForCallers` failed before. Each restart of such a node takes 3 s until it has had a peer.

**Open:** `TestARestoredFirstNodeThatNobodyCallsIsNotReady` is expected to fail. A snapshot of the disk, restored while the peers are cut off, gives the node the same bytes and the same silence as a plain restart of a network of one. That must get ready by itself.

A second reader (a model) could not break this proof.

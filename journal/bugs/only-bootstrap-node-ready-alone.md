# The only bootstrap node was ready without the peer that it remembered

**Found by** the audit, seed 7301, in the trial `n2c0b1`.

## How it showed

In a network of two with `confirmations = 0`, the only bootstrap node woke behind a cut, and was ready within 6 s. Its peer had not answered.
It is no race. With two processes of `92772d5`, such a node was restored from a backup while its peer was frozen. It got ready, and signed number 2 again.

## Cause

`Quorum` asked whether the node needs nobody before it asked whether it remembers anybody. The promise names that exception under "if it remembers none", and both checkers read it so.
The protocol's page had it as a rule of its own. [A review](../checker-review-2.md) saw the difference and left it. The audit sees it only if the peers stay out of reach for the whole 5 s wait.

The first guesses were wrong: an answer from the socket's buffer, a forgotten peer, and a freeze that took effect late.

## Fix

The exception holds only for a node that remembers nobody. The other choice was to loosen the audit, which would have excused a number signed twice by a node that knew whom to ask.

The cost is that such a node now needs `force-ready` if it starts when half of the nodes that it remembers are gone, as every other node does. A network of one is not affected.
A node that is [restored from before its first peer](restore-before-first-peer.md) still cannot tell.

## Test

`TestTheOnlyBootstrapNodeNeedsThePeerThatItRemembersWithNoConfirmationsToo` fails without the fix, after a restart and after a sleep. With the fix the two processes refuse the publish, and go on at number 3 once the peer is back.

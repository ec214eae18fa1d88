# A removed key in Config.Signers was its own witness

**Found by** the tester of the Go API (a model).

## How it showed

With `confirmations = 1`, its node published after all others had removed the key, and they delivered the blocks.

## Cause

The producer's node was told by its node key, which a signer does not share.

## Fix

A head has a flag that says that its sender signs with that key. Of such witnesses the first is the producer's own node, and does not count. A standby does.

## Test

`TestTheNodeThatSignsForARemovedKeyIsNoWitness`.

## Other options, and wrong guesses

Asking for one more witness would lose every block that was confirmed by just enough replicas and whose producer is gone.

A node that is changed to hide the flag counts as an accomplice, as it could before by running under another key.

## Cost

A spare flag bit. Any peer can see for which producers a node signs; at its start it told them already.

# A late relayed receipt made a false confirmation

**Found by** the tester of that fix, a model, on real processes.

## How it showed

A producer behind NAT got 200 with three confirmations, where two other machines had saved the block. All nodes were honest. No release had this.

## Cause

A contact that could not save paused for 5 s with a replica's receipt in hand. That replica came back with a new key meanwhile. Nothing tied a receipt to its round, so both keys counted.

## Fix

[Stand-ins](full-contacts-strand-a-nat-producer.md) were undone, since a pending publish is the lesser bug. They have since come back, with rounds that no late receipt can enter.

## Test

`TestALateRelayedReceiptDoesNotCountAMachineTwice`.

## Other options, and wrong guesses

To remember the keys that were displaced at their addresses misses a replica that is no contact.

## Cost

Until then such a producer stayed pending while too few of its contacts could save, as in `f7e2ce67`.

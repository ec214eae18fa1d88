# A node that nobody remembered counted itself, and a number was confirmed twice

**Found by** a tester (a model), as a regression of the fix for [majority-without-proof-deadlock](majority-without-proof-deadlock.md).

## How it showed

A producer behind a NAT that filters by address was restored from a backup, beside the stale half of the network. It got ready, and number 1 was confirmed again.

## Cause

Such a NAT lets the dial-back from a new port in. The node counted itself as soon as that came, during its start, before any check could fail and with no entry in its memory.

## Fix

A node counts itself only by the entry that it wrote while running. That dial-back makes the entry only once a check has ended and left the node Undecided, which is when the others remember it too.

## Test

`TestProofThatComesDuringAStartDoesNotCount`, `TestADialBackFromANewPortIsNoProofUntilTheCheckHasEnded`, and the tester's script on real processes.

## Other options, and wrong guesses

We knew that such NATs pass the dial-back, and wrongly took that to matter only in networks with no strangers. A start after an outage has none either.

In a network that never has strangers the bug is still open: `TestAHomeWhoseNATFiltersByAddressHasNoProofInANetworkWithoutStrangers` is expected to fail.
A fix counted that dial-back only at an untranslated address. It was undone, since testers (models) showed that two of three cloud machines then stayed unready after an outage.
While a node sends to every other host, it gets the same datagrams behind such a NAT as behind a one-to-one NAT that filters nothing, so no rule is right for both.
The others remember and count such a home, so majorities still meet. `TestANodeBehindOneToOneNATHasProofInANetworkWithoutStrangers` holds the cloud.

## Cost

A reachable node that went down before it had proof needs one answer more at its next start.

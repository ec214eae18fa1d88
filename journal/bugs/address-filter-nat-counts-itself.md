# A node that nobody remembered counted itself, and a number was confirmed twice

**Found by** a tester (a model), as a regression of the fix for [majority-without-proof-deadlock](majority-without-proof-deadlock.md).

## How it showed

A producer behind a NAT that filters by address was restored from a backup, beside the stale half of the network. It got ready, and number 1 was confirmed again.

## Cause

Such a NAT lets the dial-back from a new port in. The node counted itself as soon as that came, during its start, before any check could fail and with no entry in its memory.

## Fix

A node counts itself only by the entry that it wrote while running. That dial-back makes the entry only once a check has ended and left the node Undecided, which is when the others remember it too.

In a network that never has strangers no check can fail. There the dial-back now counts only if its sender sees the node at its socket's own IP address, which no NAT allows.

## Test

`TestProofThatComesDuringAStartDoesNotCount`, `TestADialBackFromANewPortIsNoProofUntilTheCheckHasEnded`, `TestAHomeWhoseNATFiltersByAddressHasNoProofInANetworkWithoutStrangers`, and the tester's script on real processes.

## Other options, and wrong guesses

We knew that such NATs pass the dial-back, and wrongly took that to matter only in networks with no strangers. A start after an outage has none either.

That last test had a home whose address was not translated. It now has one that is, and the old case is still open:
`TestAHostWhoseFirewallFiltersByAddressHasNoProofInANetworkWithoutStrangers` is expected to fail. While it sends to every other host, such a host gets exactly the datagrams that an open one gets.
Taking no such dial-back as proof would bring back [majority-without-proof-deadlock](majority-without-proof-deadlock.md) for every network of three. The others remember that host, so majorities still meet.

## Cost

A reachable node that went down before it had proof needs one answer more at its next start. So does one behind a forwarded port or a cloud's one-to-one NAT that no stranger has reached,
unless it is a bootstrap node or has `advertise`. The same goes for a node that listens on all addresses on a system other than Linux.
`TestANodeBehindOneToOneNATHasProofInANetworkWithoutStrangers` shows that cost, and is expected to fail.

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

## A network that never has strangers: beyond a fix

Take two runs of a network so small that a node has a session with every other host.

1. The node is a home whose NAT filters by address alone.
2. It is a cloud's machine behind one-to-one NAT, whose firewall opens its one port to everybody.

The two differ only in what happens to a datagram from a host that the node has not sent to, and there is no such host. A second socket gets no unasked datagram in either.
Falling silent until the mapping ends does not help: the node does not know how long that takes, and cuts itself off meanwhile. So any rule gives both the same answer.

We tried both answers. With "does not count", two of three cloud machines stayed unready after an outage. So both count.
That loses nothing: the others cannot tell either, so they remember and count the home, and majorities still meet. The home does start with one answer fewer than it would otherwise need.
If it then signs a number again, streams hand over both versions.

`TestAHomeWhoseNATFiltersByAddressCountsLikeACloudMachine` holds that the two runs send datagrams of the same sizes at the same times, and that the peer remembers the node in both.

## Cost

A reachable node that went down before it had proof needs one answer more at its next start.

## Attempts to break the argument

A reviewer (a model) found no way. A dial-back from a peer's second address, or an answer from the router, would tell the runs apart, but neither need exist.
Counting only a node that has `advertise` is safe, and leaves cloud machines without it unready after an outage. The test compares the two runs for one minute only.

`TestAHomeWhoseNATFiltersByAddressDoesNotCountItself` shows what is left, and is expected to fail.

## A gap in the argument

The fixer of starts (a model) found that a second socket can tell those two runs apart. It sends to a peer, which answers from another port. The home's NAT lets that in, and a firewall that opens one port does not.

So take a third run, in which the same home has its node's port forwarded by hand. That node is reachable, and must count itself. Its other sockets behave as in run 1, and its own port differs only for strangers, of which there are none.
Runs 1 and 3 cannot be told apart, so the conclusion stands. The probe was not built, since it would leave such homes unready after an outage.

A second reader (a model) could not tell runs 1 and 3 apart either.
